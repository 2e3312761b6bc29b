const LEAST_PATIENCE_MS = 300;
/** How long a slow answer is remembered. */
const MEMORY_MS = 3000;
/** An answer this late, besides the round trips, has stood in a queue. Bridges begin to refuse at 700 ms. */
const QUEUED_MS = 400;
/** To the bridge, the leader and its quorum. */
const ACK_ROUND_TRIPS = 3;
/** The longest for which the promises hold. Bridges can be that far apart, however near the client is to its own. */
const FAR_RTT_MS = 300;
/** About ten posts a second. */
const CLEAR_BYTES_PER_MS = 20;
/** What any post costs a bridge, mostly for its signature, in bytes of payload. */
const POST_BYTES = 1 << 10;
const FIRST_WINDOW_BYTES = 8 << 10;
const LARGEST_WINDOW_BYTES = 1 << 20;
/** Slow disks widen the window this many times at most. */
const MAX_STRETCH = 32;
/** The rest of an answer's way counts as at least this, or quick disks would widen it too. */
const LEAST_ANSWER_MS = 25;
/** What quick hedges may take of a phone's link and of the bridges, and how much of that at once. */
const HEDGE_BYTES_PER_MS = 32;
const HEDGE_BURST_MS = 1000;
/** How long a backlog takes the place of quick hedges, from the client's return. */
const BACKLOG_MS = 5000;

export const weightOf = (payload: Uint8Array) => POST_BYTES + payload.length;

/** The least window while no queue shows. A far client needs several posts in flight, and regrows them slowly. */
const clearWindow = (rttMs: number) => CLEAR_BYTES_PER_MS * ACK_ROUND_TRIPS * Math.min(rttMs, FAR_RTT_MS);

/**
 * How much all of an outbox's channels may have in flight, and how long they wait before a hedge.
 * Without it their attempts and hedges lengthen the queue that caused the hedges. It does no IO.
 */
export class Pace {
  /** The weight of the posts in flight. */
  flying = 0;
  /** The weight of those behind all scouts. Stalled channels are not in `flying`, so these have the limit apart. */
  following = 0;
  private window = FIRST_WINDOW_BYTES;
  /**
   * How many times longer than the rest of their way the answers have lately spent on a home's slow disks.
   * The window widens by as much, which keeps the rate that it would give with quick ones.
   */
  private stretch = 1;
  private stretchedUntil = 0;
  private quickestMs?: number;
  /** Beyond the time that the path takes. */
  private slowestMs = 0;
  private forgetAt = 0;
  /** When the allowance for quick hedges is whole again. */
  private hedgesPaidAt = 0;

  /** The weight that may be in flight. */
  get limit(): number {
    return this.window * this.stretch;
  }

  /** What the limit would be if the next answer told of the slowest disks. */
  get stretchedLimit(): number {
    return Math.max(this.limit, FIRST_WINDOW_BYTES * MAX_STRETCH);
  }

  get hasRoom(): boolean {
    return this.flying < this.limit;
  }

  /** How long an answer takes with no queue. */
  pathMs(rttMs: number): number {
    return Math.max(ACK_ROUND_TRIPS * rttMs, Math.min(this.quickestMs ?? 0, rttMs + 2 * FAR_RTT_MS));
  }

  /** How much longer than `pathMs` to wait for an answer. */
  patienceMs(now: number): number {
    return Math.max(now < this.forgetAt ? 2 * this.slowestMs : 0, LEAST_PATIENCE_MS);
  }

  /** Whether answers have lately stood in a queue. */
  slow(now: number): boolean {
    return this.patienceMs(now) >= 2 * QUEUED_MS;
  }

  /** Pays for a quick hedge, unless the allowance is spent or the silence may be a queue. */
  affordHedge(weight: number, now: number): boolean {
    const paidAt = Math.max(this.hedgesPaidAt, now) + weight / HEDGE_BYTES_PER_MS;
    if (paidAt > now + HEDGE_BURST_MS || this.slow(now)) return false;
    this.hedgesPaidAt = paidAt;
    return true;
  }

  /** Posts wait for a link. They may come back with a crowd's, and are late already, so they get no quick hedges or stretch. */
  offline(now: number): void {
    this.stretch = 1;
    this.hedgesPaidAt = now + BACKLOG_MS;
  }

  /** A channel's home has fallen silent, which may be one shard's fault and no queue at all. */
  stalled(rttMs: number): void {
    this.window = Math.max(this.window / 2, Math.min(this.window, clearWindow(rttMs)), 1);
  }

  /** A channel has been turned away. */
  setBack(): void {
    this.window = Math.max(this.window / 2, 1);
  }

  /**
   * The window doubles in a round trip of prompt answers, if it is used, and halves in one of late answers.
   * `savingMs` is the part of the wait that was spent in the home's log.
   */
  saved(weight: number, waitedMs: number, savingMs: number, now: number, rttMs: number): void {
    this.quickestMs = Math.min(this.quickestMs ?? waitedMs, waitedMs);
    const queuedMs = waitedMs - this.pathMs(rttMs);
    const prompt = queuedMs - savingMs < QUEUED_MS;
    const stretch = Math.min(waitedMs / Math.max(waitedMs - savingMs, LEAST_ANSWER_MS), MAX_STRETCH);
    if (stretch >= this.stretch || !prompt || now >= this.stretchedUntil) {
      [this.stretch, this.stretchedUntil] = [Math.max(stretch, 1), now + MEMORY_MS];
    }
    const change = prompt ? weight : -weight / 2;
    const most = Math.min(FIRST_WINDOW_BYTES + (2 * this.flying) / this.stretch, LARGEST_WINDOW_BYTES / this.stretch);
    // The queue may be all others' doing, so late answers alone leave a few posts in flight, as in the Go peer.
    const least = Math.max(prompt ? clearWindow(rttMs) : 0, Math.min(this.window + weight, FIRST_WINDOW_BYTES));
    this.window = Math.max(Math.min(this.window + change, most), least);
    if (2 * queuedMs < 0.75 * this.patienceMs(now)) return;
    this.slowestMs = queuedMs;
    this.forgetAt = now + MEMORY_MS;
  }
}
