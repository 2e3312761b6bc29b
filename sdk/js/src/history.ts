import type { Appeal, Review } from "./appeal.js";
import { Backoff } from "./backoff.js";
import { equal, view } from "./bytes.js";
import type { Message, Run } from "./chain.js";
import { Deferred } from "./deferred.js";
import { fromProblem, ShardlineError } from "./errors.js";
import type { Span } from "./gen/wire_pb.js";
import { type Cursor, firstIdAt, formatId, parseId, seqAt, toCursor } from "./id.js";
import { checkCount, checkKind, checkName, MAX_CHANNELS } from "./limits.js";
import type { Query, Reader, Reads } from "./reads.js";
import type { Uplink } from "./uplink.js";

const MAX_LIMIT = 10_000;
/** A request fails when it has made no progress for this long. */
const PATIENCE_MS = 12_000;
/** Nothing else watches a standby closely, so a request that it does not answer goes back to the primary. */
const STANDBY_PATIENCE_MS = 1000;
/** Longer than an election. From then on a request's homes count as a subscribed channel's do. */
const LATE_MS = 1400;

export interface HistoryOptions {
  /** A message ID, which is left out, or a time, which is included. */
  after?: string | Date;
  /** A message ID or a time. Both are left out. */
  before?: string | Date;
  /** 50 by default, and 10,000 at most. */
  limit?: number;
  /** Which end of the range the limit keeps. The default, "newest", pages backward. */
  from?: "newest" | "oldest";
}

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

function toQuery(channel: string, { after, before, limit = 50, from = "newest" }: HistoryOptions): Query {
  checkName("channel name", channel);
  checkCount("the limit", limit, MAX_LIMIT);
  checkKind("from", ["newest", "oldest"].includes(from), '"newest" or "oldest"');
  checkKind("after and before", ![after, before].some((at) => typeof at === "number"), "message IDs or Dates");
  const bound = (at?: string | Date) => (typeof at === "string" ? parseId(at) : at && firstIdAt(at));
  return { channel, afterId: bound(after), beforeId: bound(before), limit: BigInt(limit), newest: from === "newest" };
}

/** Gathers one span's pages, and checks that they form a chain that covers it. */
class Gathering {
  private readonly messages: Message[] = [];
  private seq: number;
  private hash?: Uint8Array;

  constructor(
    private readonly channel: string,
    private readonly span: Span,
  ) {
    this.seq = Number(span.after?.seq ?? 0);
  }

  add(run: Run): void {
    const fits = run.after <= this.seq && this.seq <= run.through;
    if (!fits || (this.hash && !equal(this.hash, run.hashAt(this.seq)))) throw new Error("a page is off the chain");
    for (const message of run.messagesSince(this.seq)) {
      if (message.seq <= this.span.through) this.messages.push(message);
    }
    this.seq = run.through;
    this.hash = run.hashAt(run.through);
  }

  get complete(): boolean {
    return this.seq >= this.span.through;
  }

  page(): HistoryPage {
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
}

/** One call of `history`. It starts over on another link if its own is lost. */
class Request implements Reader {
  readonly urgent = true;
  readonly answer = new Deferred<HistoryPage[]>();
  readonly backoff = new Backoff();
  state: "waiting" | "reading" | "done" = "waiting";
  progressAt = performance.now();
  /** A bridge that cannot answer may be alone in that. */
  tryStandby = false;
  error?: ShardlineError;
  /** When the present read is given up, if it has no spans by then. */
  spansDue = Infinity;
  review: Review = (problem) => problem;
  private gatherings?: Gathering[];

  constructor(
    readonly queries: Query[],
    private readonly reads: Reads,
    readonly appeal: Appeal,
  ) {}

  get deadline(): number {
    return this.progressAt + PATIENCE_MS;
  }

  spans(spans: Span[]): void {
    this.spansDue = Infinity;
    const problems = spans.flatMap(({ problem }) => (problem ? [fromProblem(this.review(problem))] : []));
    const problem = problems.find(({ transient }) => !transient) ?? problems[0];
    if (problem) this.reads.cancel(this, problem);
    else this.gatherings = spans.map((span, i) => new Gathering(this.queries[i]?.channel ?? "", span));
  }

  page(query: number, run: Run): undefined {
    this.gatherings?.[query]?.add(run);
    this.progressAt = performance.now();
  }

  end(error?: ShardlineError): void {
    const { gatherings } = this;
    this.gatherings = undefined;
    if (this.state === "done") return;
    if (!error && gatherings?.every(({ complete }) => complete)) {
      this.state = "done";
      this.answer.resolve(gatherings.map((gathering) => gathering.page()));
      return;
    }
    this.state = "waiting";
    this.error = error ?? new ShardlineError("unavailable", "the answer was cut short");
    // One failure is most likely an election, and the standby may be the bridge that caused it.
    this.tryStandby = !this.tryStandby && (this.backoff.failures > 0 || this.error.code === "overloaded");
    this.backoff.fail(performance.now(), this.error.retryAfterMs);
    if (!this.error.transient || this.backoff.notBefore > this.deadline) this.fail(this.error);
  }

  fail(error: ShardlineError): void {
    this.state = "done";
    this.reads.cancel(this, error);
    this.answer.reject(error);
  }
}

/** The history requests that have no answer yet. */
export class History {
  private requests: Request[] = [];

  constructor(
    private readonly reads: Reads,
    private readonly newAppeal: () => Appeal,
  ) {}

  async ask(channels: readonly string[], options: HistoryOptions): Promise<HistoryPage[]> {
    checkCount("the number of channels", channels.length, MAX_CHANNELS);
    const queries = channels.map((channel) => toQuery(channel, options));
    if (queries.length === 0) return [];
    const request = new Request(queries, this.reads, this.newAppeal());
    this.requests.push(request);
    return request.answer.promise;
  }

  tick(now: number, { primary, standby, error }: Pick<Uplink, "primary" | "standby" | "error">): void {
    for (const request of this.requests) {
      if (request.state !== "done" && now > request.deadline) {
        const cause = (error ?? request.error)?.message ?? "the bridge gave no answer";
        request.fail(new ShardlineError("unavailable", `no history for 12 s: ${cause}`));
      }
      if (request.state === "reading" && now > request.spansDue) {
        this.reads.cancel(request, new ShardlineError("unavailable", "the standby gave no answer"));
      }
      const link = request.tryStandby && standby?.welcomed ? standby : primary;
      if (link && request.state === "waiting" && now >= request.backoff.notBefore && this.reads.hasRoom(true)) {
        request.state = "reading";
        request.review = request.appeal.attempt();
        request.spansDue = link === standby ? now + STANDBY_PATIENCE_MS + 3 * link.rttMs : Infinity;
        this.reads.start(link, request);
      }
    }
    this.requests = this.requests.filter(({ state }) => state !== "done");
  }

  lateChannels(now: number): string[] {
    const late = this.requests.filter(({ progressAt }) => now - progressAt > LATE_MS);
    return late.flatMap(({ queries }) => queries.map(({ channel }) => channel));
  }

  /** The standby has taken over, so the last bridge's failures say nothing about the next try. */
  hasten(): void {
    for (const request of this.requests) {
      request.backoff.reset();
      request.tryStandby = false;
    }
  }

  failAll(error: ShardlineError): void {
    for (const request of this.requests) request.fail(error);
  }
}
