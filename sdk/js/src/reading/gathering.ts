import type { ShardlineError } from "../errors.js";
import type { Span } from "../gen/wire_pb.js";
import type { Message, Run } from "../protocol/chain.js";
import { type Cursor, cursorFrame, toCursor, withEnds } from "../protocol/cursor.js";
import { formatId, seqAt } from "../protocol/id.js";
import { equal, view } from "../util/bytes.js";
import type { Query } from "./reads.js";

export interface HistoryPage {
  readonly channel: string;
  /** Oldest first, with none missing. */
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

const stampOf = (id: Uint8Array) => view(id).getBigUint64(0);

/** One channel's answer to a query. It checks that the pages form a chain that covers the span. It does no IO. */
export class Gathering {
  /** Why the last read had no span for it. */
  problem?: ShardlineError;
  private span?: Span;
  private messages: Message[] = [];
  private hash?: Uint8Array;
  /** The first and the last record that the span's pages have brought, of any kind. */
  private first?: { id: Uint8Array };
  private last?: Cursor;
  /** Set once a span has been cut by a limit that counted skipped records: what it gave, and the query for the rest. */
  private earlier?: { span: Span; messages: Message[]; rest: Query };

  constructor(private readonly asked: Query) {}

  get channel(): string {
    return this.asked.channel;
  }

  get complete(): boolean {
    return this.span !== undefined && this.seq >= this.span.through;
  }

  /** Its last read went well, and it has more to ask. */
  get goesOn(): boolean {
    return !!this.earlier && !this.span && !this.problem;
  }

  private get seq(): number {
    return this.last?.seq ?? Number(this.span?.after?.seq ?? 0);
  }

  /** Once pages have come, it asks for the rest of the same span. */
  query(): Query {
    const { last } = this;
    if (!last || !this.span) return this.earlier?.rest ?? this.asked;
    return {
      channel: this.channel,
      after: cursorFrame(withEnds(last, this.span.ends)),
      beforeSeq: this.span.through + 1n,
    };
  }

  takeSpan(span: Span): void {
    const first = this.span;
    if (this.earlier && (span.resetTo || span.epoch !== this.earlier.span.epoch)) return void this.startOver();
    if (!this.last) {
      this.span = span;
      this.hash = undefined;
      return;
    }
    const goesOn = !span.resetTo && span.epoch === first?.epoch && Number(span.after?.seq) === this.seq;
    if (goesOn && span.through === first?.through) return;
    // A force or retention has come between. The next read starts over.
    this.startOver();
  }

  add(run: Run): void {
    const { span, seq } = this;
    if (!span || this.complete) return;
    const fits = run.after <= seq && seq <= run.through;
    if (!fits || (this.hash && !equal(this.hash, run.hashAt(seq)))) throw new Error("a page is off the chain");
    const last = run.cursorAt(Math.min(run.through, Number(span.through)));
    // It has resumed after a rollback, and new messages have taken the seqs that were left of its span.
    if (last && stampOf(last.id) > stampOf(span.headId)) return void this.startOver();
    for (const message of run.messagesSince(seq)) {
      if (message.seq <= span.through) this.messages.push(withEnds(message, span.ends));
    }
    this.hash = run.hashAt(run.through);
    this.first ??= run.cursorAt(seq + 1);
    this.last = last ?? this.last;
    if (this.complete && span.more) this.fillLimit(span);
  }

  private fillLimit(span: Span): void {
    const [{ asked }, messages] = [this, this.gathered()];
    const limit = (asked.limit ?? 0n) - BigInt(messages.length);
    if (limit <= 0n || !this.first || !this.last) return;
    const bound = asked.newest ? { beforeId: this.first.id } : { after: cursorFrame(this.last), afterId: undefined };
    // A reset has been told by the first span.
    const start = span.resetTo && { after: span.resetTo, afterId: undefined };
    const rest = { ...(this.earlier?.rest ?? asked), ...start, ...bound, limit } as Query;
    const earlier = { span: this.earlier?.span ?? span, messages, rest };
    this.startOver();
    this.earlier = earlier;
  }

  private gathered(): Message[] {
    if (!this.earlier) return this.messages;
    return this.asked.newest
      ? [...this.messages, ...this.earlier.messages]
      : [...this.earlier.messages, ...this.messages];
  }

  /** Only once it is complete. */
  page(): HistoryPage | undefined {
    if (!this.span || !this.complete) return undefined;
    const { headId, completeUntilMs, expiredThrough, resetTo } = this.earlier?.span ?? this.span;
    return {
      channel: this.channel,
      messages: this.gathered(),
      more: this.span.more,
      head: headId.length > 0 ? { seq: seqAt(view(headId), 0), id: formatId(headId) } : { seq: 0 },
      completeUntil: Number(completeUntilMs),
      expiredThrough: Math.max(Number(expiredThrough), Number(this.span.expiredThrough)),
      reset: resetTo && toCursor(resetTo),
    };
  }

  private startOver(): void {
    this.span = this.first = this.last = this.earlier = undefined;
    this.messages = [];
  }
}
