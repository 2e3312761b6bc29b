import type { Appeal, Review } from "../access/appeal.js";
import type { WaitStart } from "../connection/download.js";
import type { Link } from "../connection/link.js";
import { LATE_MS } from "../connection/timing.js";
import type { Uplink } from "../connection/uplink.js";
import { asError, ShardlineError } from "../errors.js";
import type { Span } from "../gen/wire_pb.js";
import { checkCount, checkKind, checkName, MAX_CHANNELS } from "../limits.js";
import type { Message, Run } from "../protocol/chain.js";
import { type Bound, type Cursor, checkCursor, cursorFrame } from "../protocol/cursor.js";
import { firstIdAt, nameOneMessage, parseId, seqAt } from "../protocol/id.js";
import { fromProblem } from "../protocol/problem.js";
import { Backoff } from "../util/backoff.js";
import { view } from "../util/bytes.js";
import { Deferred } from "../util/deferred.js";
import { Gathering, type HistoryPage } from "./gathering.js";
import type { Query, Reader, Reads } from "./reads.js";

const MAX_LIMIT = 10_000;
/** A request fails when it has made no progress for this long. */
const PATIENCE_MS = 12_000;
/** Nothing else watches a standby closely, so a request that it does not answer goes back to the primary. */
const STANDBY_PATIENCE_MS = 1000;
/** How long the channels that have answered wait for those that have not, as in the Go peer. */
const STRAGGLERS_MS = 1500;

export interface HistoryOptions {
  /** A message or its ID, which is left out, or a time, which is included. A cursor serves as a message. */
  after?: string | Date | Cursor;
  /** A message, its ID or a time. All are left out. */
  before?: string | Date | Bound;
  /** 50 by default, and 10,000 at most. */
  limit?: number;
  /** Which end of the range the limit keeps. The default, "newest", pages backward. */
  from?: "newest" | "oldest";
}

/** For a bound that is no cursor. */
function idOf(at?: string | Date | null): Uint8Array | undefined {
  if (at === undefined || at === null) return undefined;
  if (typeof at === "string") return parseId(at);
  checkKind("after and before", typeof at.getTime === "function", "message IDs or Dates");
  return firstIdAt(at);
}

/** A seq means something only in its own channel, so for any other a message or a receipt stands for its ID. */
function boundIn<T extends Bound>(channel: string, alone: boolean, at?: string | Date | T): typeof at {
  if (!at || typeof at !== "object" || !("seq" in at) || at.seq === 0) return at;
  if ("channel" in at ? at.channel === channel : alone) return at;
  if ("id" in at && typeof at.id === "string") return at.id;
  throw new ShardlineError("invalid", "a cursor serves only its own channel: for others, pass a message ID or a Date");
}

function toQuery(channel: string, alone: boolean, options: HistoryOptions): Query {
  const { limit = 50, from = "newest" } = options;
  const after = boundIn(channel, alone, options.after);
  const before = boundIn(channel, alone, options.before);
  checkName("channel name", channel);
  checkCount("the limit", limit, MAX_LIMIT);
  checkKind("from", ["newest", "oldest"].includes(from), '"newest" or "oldest"');
  const query: Query = { channel, limit: BigInt(limit), newest: from === "newest" };
  if (after && typeof after === "object" && "seq" in after) {
    checkCursor(after);
    query.after = cursorFrame(after);
  } else query.afterId = idOf(after);
  if (!before || typeof before !== "object" || !("seq" in before)) query.beforeId = idOf(before);
  else if ("id" in before && typeof before.id === "string") query.beforeId = parseId(before.id);
  else {
    checkCount("the seq of before", before.seq);
    checkCount("the time of before", before.time ?? 0);
    query.beforeSeq = BigInt(Math.max(before.seq, 1));
    if (before.time) query.beforeId = firstIdAt(new Date(before.time + 1));
  }
  return query;
}

/** Some channels of a `history` call have answered, and others have not. Its code is that of the first failure. */
export class PartialHistoryError extends ShardlineError {
  constructor(
    /** Whole answers, in the order of the call. */
    readonly pages: HistoryPage[],
    /** Why each other channel has none. Those that cannot succeed later come first. */
    readonly failures: ReadonlyMap<string, ShardlineError>,
  ) {
    const [[channel, first]] = [...failures] as [[string, ShardlineError]];
    const others = failures.size > 1 ? ` and ${failures.size - 1} more channels` : "";
    super(first.code, `no history of ${JSON.stringify(channel)}${others}: ${first.message}`, first.retryAfterMs);
  }
}

/** One call of `history`. After a setback it asks only for what it still lacks. */
class Request implements Reader {
  readonly urgent = true;
  readonly answer = new Deferred<HistoryPage[]>();
  readonly backoff = new Backoff();
  queries: Query[] = [];
  state: "waiting" | "reading" | "done" = "waiting";
  progressAt = performance.now();
  /** A bridge that cannot answer may be alone in that. */
  tryStandby = false;
  error?: ShardlineError;
  /** When the present read is given up, if it has no spans by then. */
  spansDue = Infinity;
  /** Those of the present read. */
  private asked: Gathering[] = [];
  private link?: Link;
  private reviews: (Review | undefined)[] = [];
  /** Since when some channels have had their whole answer, and the rest none, beyond what an election explains. */
  private partialAt?: number;
  /** For how long, by the last spans, a home that gave none may only be electing. */
  private electingMs = 0;
  /** The last sign that it may only be queued. That says nothing of its homes, so it is late all the same. */
  private flowedAt = -Infinity;
  private queued?: { on: Link; since: WaitStart };

  constructor(
    private readonly gatherings: Gathering[],
    private readonly reads: Reads,
    private readonly appeals: ReadonlyMap<string, Appeal>,
  ) {}

  get deadline(): number {
    return this.idleSince + PATIENCE_MS;
  }

  private get idleSince(): number {
    return Math.max(this.progressAt, this.flowedAt);
  }

  get unsettled(): Gathering[] {
    return this.gatherings.filter(({ complete, problem }) => !complete && problem?.transient !== false);
  }

  /** A ban from all channels is the same for each. */
  shutOut(): ShardlineError | undefined {
    const [first] = this.appeals.values();
    return first?.shutOut();
  }

  /** Whether the channels that have answered have waited long enough for the rest. */
  overdue(now: number, rttMs: number): boolean {
    return now > (this.partialAt ?? Infinity) + STRAGGLERS_MS + 4 * rttMs;
  }

  /** On a slow link one page can outlast the patience, and the answer, or a place for the read, may wait for another's. */
  noteFlow(primary?: Link): void {
    const queuedOn = this.state === "reading" ? this.link : this.reads.hasRoom(true) ? undefined : primary;
    if (!queuedOn || this.unsettled.every(({ problem }) => problem)) return;
    if (this.state === "waiting") this.flowedAt = Math.max(this.flowedAt, this.reads.locatedAt);
    if (this.queued?.on !== queuedOn) this.queued = { on: queuedOn, since: queuedOn.download.waitFrom(this.idleSince) };
    this.flowedAt = Math.max(this.flowedAt, queuedOn.excusedUntil(this.queued.since));
  }

  start(link: Link): void {
    [this.link, this.queued] = [link, undefined];
    this.state = "reading";
    this.asked = this.unsettled;
    this.reviews = this.asked.map(({ channel }) => this.appeals.get(channel)?.attempt());
    this.queries = this.asked.map((gathering) => gathering.query());
    try {
      this.reads.start(link, this);
    } catch (thrown) {
      // This runs from a timer, where the app could not catch it.
      this.finish(new ShardlineError("invalid", asError(thrown).message));
    }
  }

  spans(spans: Span[]): void {
    this.spansDue = Infinity;
    this.electingMs = Math.max(0, ...spans.map(({ problem }) => problem?.electingMs ?? 0));
    for (const [i, span] of spans.entries()) {
      const gathering = this.asked[i] as Gathering;
      gathering.problem = span.problem && fromProblem(this.reviews[i]?.(span.problem) ?? span.problem);
      if (span.problem) continue;
      gathering.takeSpan(span);
      this.partialAt = undefined;
    }
  }

  page(query: number, run: Run): undefined {
    this.asked[query]?.add(run);
    this.progressAt = performance.now();
    this.backoff.failures = 0;
  }

  end(error?: ShardlineError): void {
    if (this.state === "done") return;
    const { unsettled } = this;
    if (unsettled.length === 0) return void this.finish();
    const now = performance.now();
    const stragglersOnly = unsettled.every(({ problem }) => problem);
    if (stragglersOnly && this.gatherings.some(({ complete }) => complete)) this.partialAt ??= now + this.electingMs;
    this.state = "waiting";
    if (!error && unsettled.every(({ goesOn }) => goesOn)) return;
    const problem = unsettled.find(({ problem }) => problem)?.problem;
    this.error = error ?? problem ?? new ShardlineError("unavailable", "the answer was cut short");
    // One failure is most likely an election, and the standby may be the bridge that caused it.
    this.tryStandby = !this.tryStandby && (this.backoff.failures > 0 || this.error.code === "overloaded");
    this.backoff.fail(now, this.error.retryAfterMs);
    if (!this.error.transient || this.backoff.notBefore > this.deadline) this.finish(this.error);
  }

  /** `cause` stands for the channels that have no problem of their own, and for the call if none has answered. */
  finish(cause?: ShardlineError): void {
    this.state = "done";
    const silence = cause ?? new ShardlineError("unavailable", "the bridge gave no answer");
    this.reads.cancel(this, silence);
    const pages = this.gatherings.flatMap((gathering) => gathering.page() ?? []);
    const failures = this.gatherings
      .filter(({ complete }) => !complete)
      .map(({ channel, problem }) => [channel, problem ?? silence] as const)
      .sort(([, a], [, b]) => Number(a.transient) - Number(b.transient));
    if (!failures[0]) this.answer.resolve(pages);
    else if (pages.length === 0 || cause?.code === "closed") this.answer.reject(cause ?? failures[0][1]);
    else this.answer.reject(new PartialHistoryError(pages, new Map(failures)));
  }
}

/** The history requests that have no answer yet. */
export class History {
  private requests: Request[] = [];

  constructor(
    private readonly reads: Reads,
    private readonly newAppeal: (channel: string) => Appeal,
  ) {}

  get busy(): boolean {
    return this.requests.some(({ state }) => state !== "done");
  }

  async ask(channels: readonly string[], options: HistoryOptions): Promise<HistoryPage[]> {
    checkCount("the number of channels", channels.length, MAX_CHANNELS);
    return this.gather(channels.map((channel) => toQuery(channel, channels.length === 1, options)));
  }

  async find(channel: string, id: string): Promise<Message | undefined> {
    checkName("channel name", channel);
    checkKind("the ID", typeof id === "string", "a string");
    const messageId = parseId(id);
    const beforeSeq = BigInt(seqAt(view(messageId), 0) + 1);
    const [page] = await this.gather([{ channel, messageId, beforeSeq, newest: true, limit: 1n }]);
    const isWanted = (other?: string) => other !== undefined && nameOneMessage(messageId, parseId(other));
    return page?.messages.find((message) => isWanted(message.id) || isWanted(message.firstId));
  }

  private async gather(queries: Query[]): Promise<HistoryPage[]> {
    if (queries.length === 0) return [];
    const gatherings = queries.map((query) => new Gathering(query));
    const appeals = new Map(queries.map(({ channel }) => [channel, this.newAppeal(channel)]));
    const request = new Request(gatherings, this.reads, appeals);
    this.requests.push(request);
    return request.answer.promise;
  }

  tick(now: number, { primary, standby, error }: Pick<Uplink, "primary" | "standby" | "error">): void {
    for (const request of this.requests) {
      request.noteFlow(primary);
      const denial = request.state !== "done" && !primary?.welcomed && request.shutOut();
      if (denial) request.finish(denial);
      if (request.state !== "done" && now > request.deadline) {
        const cause = (error ?? request.error)?.message ?? "the bridge gave no answer";
        request.finish(new ShardlineError("unavailable", `no history for 12 s: ${cause}`));
      }
      if (request.state !== "done" && request.overdue(now, primary?.rttMs ?? 0)) request.finish();
      if (request.state === "reading" && now > request.spansDue) {
        this.reads.cancel(request, new ShardlineError("unavailable", "the standby gave no answer"));
      }
      const link = request.tryStandby && standby?.welcomed ? standby : primary;
      if (link && request.state === "waiting" && now >= request.backoff.notBefore && this.reads.hasRoom(true)) {
        request.spansDue = link === standby ? now + STANDBY_PATIENCE_MS + 3 * link.rttMs : Infinity;
        request.start(link);
      }
    }
    this.requests = this.requests.filter(({ state }) => state !== "done");
  }

  lateChannels(now: number): string[] {
    const late = this.requests.filter(({ progressAt }) => now - progressAt > LATE_MS);
    return late.flatMap(({ unsettled }) => unsettled.map(({ channel }) => channel));
  }

  /** The standby has taken over, so the last bridge's failures say nothing about the next try. */
  hasten(): void {
    for (const request of this.requests) {
      request.backoff.reset();
      request.tryStandby = false;
    }
  }

  failAll(error: ShardlineError): void {
    for (const request of this.requests) request.finish(error);
  }
}
