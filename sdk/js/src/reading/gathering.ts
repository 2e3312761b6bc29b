import type { ShardlineError } from "../errors.js";
import type { Span } from "../gen/wire_pb.js";
import type { Message, Run } from "../protocol/chain.js";
import { type Cursor, cursorFrame, toCursor } from "../protocol/cursor.js";
import { epochAt, formatId, rehome, seqAt, shardAt } from "../protocol/id.js";
import type { NetworkMap } from "../protocol/netmap.js";
import { equal, view } from "../util/bytes.js";
import type { Query } from "./reads.js";

export interface HistoryPage {
  readonly channel: string;
  /** Oldest first, with no gap. */
  readonly messages: Message[];
  /** The limit left some of the range out. */
  readonly more: boolean;
  /** The channel's newest message. */
  readonly head: { readonly seq: number; readonly id?: string };
  /** No message beyond the head will have an earlier time than this. */
  readonly completeUntil: number;
  /** The last seq of the range that retention has removed, or 0. */
  readonly expiredThrough: number;
  /** Set if the shard has lost the message that `after` names. Forget what came after this cursor. */
  readonly reset?: Cursor;
}

/** One channel's answer to a query. It checks that the pages form a chain that covers the span. It does no IO. */
export class Gathering {
  /** Why the last read had no span for it. */
  problem?: ShardlineError;
  private span?: Span;
  private messages: Message[] = [];
  private hash?: Uint8Array;

  constructor(private asked: Query) {}

  get channel(): string {
    return this.asked.channel;
  }

  get complete(): boolean {
    return this.span !== undefined && this.seq >= this.span.through;
  }

  private get seq(): number {
    return this.messages.at(-1)?.seq ?? Number(this.span?.after?.seq ?? 0);
  }

  /** Once pages have come, it asks for the rest of the same span. */
  query(): Query {
    const last = this.messages.at(-1);
    if (!last || !this.span) return this.asked;
    return { channel: this.channel, after: cursorFrame(last), beforeSeq: this.span.through + 1n };
  }

  takeSpan(span: Span): void {
    const first = this.span;
    if (this.messages.length === 0) {
      this.span = span;
      this.hash = undefined;
      return;
    }
    const goesOn = !span.resetTo && span.epoch === first?.epoch && Number(span.after?.seq) === this.seq;
    if (goesOn && span.through === first?.through) return;
    // A force or retention has come between. The next read starts over.
    this.startOver();
  }

  /** Whether its home has lost the ID that it is after, one of its own, with no force. */
  showsRollback(map: NetworkMap): boolean {
    const id = this.asked.afterId && view(this.asked.afterId);
    return (
      !!id && !!this.span?.resetTo && shardAt(id, 0) === map.home(this.channel) && epochAt(id, 0) === this.span.epoch
    );
  }

  /** A home takes another's ID for a mere time. This has it asked about the ID as one of its own. */
  adoptId(map: NetworkMap): void {
    const [{ afterId }, home] = [this.asked, map.home(this.channel)];
    if (!afterId || shardAt(view(afterId), 0) === home) return;
    this.asked = { ...this.asked, afterId: rehome(afterId, home, map.epochOf(this.channel)) };
    this.startOver();
  }

  add(run: Run): void {
    const { span, seq } = this;
    if (!span || this.complete) return;
    const fits = run.after <= seq && seq <= run.through;
    if (!fits || (this.hash && !equal(this.hash, run.hashAt(seq)))) throw new Error("a page is off the chain");
    for (const message of run.messagesSince(seq)) {
      if (message.seq <= span.through) this.messages.push(message);
    }
    this.hash = run.hashAt(run.through);
  }

  /** Only once it is complete. */
  page(): HistoryPage | undefined {
    if (!this.span || !this.complete) return undefined;
    const { headId, more, completeUntilMs, expiredThrough, resetTo } = this.span;
    return {
      channel: this.channel,
      messages: this.messages,
      more,
      head: headId.length > 0 ? { seq: seqAt(view(headId), 0), id: formatId(headId) } : { seq: 0 },
      completeUntil: Number(completeUntilMs),
      expiredThrough: Number(expiredThrough),
      reset: resetTo && toCursor(resetTo),
    };
  }

  private startOver(): void {
    this.span = undefined;
    this.messages = [];
  }
}
