import type { Ack } from "../gen/wire_pb.js";

/** To the bridge, the leader and its quorum. */
export const ACK_ROUND_TRIPS = 3;
export const MAX_WINDOW_BYTES = 2 << 20;
/** A first flight is small, since a crowd's may all come at once. A far client's is larger, since it widens more slowly. */
const FIRST_FLIGHT_BYTES = 8 << 10;
const FAR_FIRST_FLIGHT_BYTES = 160 << 10;
/** The longest round trip that is allowed for. */
export const FARTHEST_MS = 300;
/** Leaves a sender a few posts in a queue that may be all others' doing. */
export const LEAST_FLIGHT_BYTES = 6 << 10;
/** The most that the way between bridges adds, however near a client is to its own. */
const FAR_BRIDGES_MS = 600;
/** A leader's first word takes less than this, besides the path, unless the attempt has queued on its way. */
const PROMPT_MS = 400;
/** Between these lies the silence that counts as loss. */
const LEAST_PATIENCE_MS = 300;
const LONGEST_PATIENCE_MS = 1500;
/** Takes the longest's place once a word has outlasted that, and so shown a silence that was a queue. */
export const QUEUE_PATIENCE_MS = 3000;
/** How long a window or a slow word counts. */
const MEMORY_MS = 5000;
/** A bridge tells of a slow upload from its second packet on, which takes 16 kbit/s this long. */
const FIRST_SIGN_MS = 1500;
/** A copy of a larger post would take such a link many seconds. */
const COSTLY_BYTES = 64 << 10;

/** What a post counts for in every window. */
export const bytesOf = ({ payload }: { payload: Uint8Array }) => payload.length + 512;

/** From when it counts that nothing has been heard of an attempt. */
export const silentFrom = (
  { at, slot }: { at: number; slot: { post: { payload: Uint8Array } } },
  uploadingUntil: number,
) => (bytesOf(slot.post) > COSTLY_BYTES && uploadingUntil <= at ? at + FIRST_SIGN_MS : at);

/**
 * How much a home is sent at once. The leader's window bounds its own queue. It cannot see those on
 * the way to it, such as a slow link's or a starved bridge's, so the sender bounds them.
 */
export class Pace {
  /** The sender's own bound, once there has been a link. */
  limit = 0;
  private granted = 0;
  grantedUntil = 0;
  /** The least that a first word has taken, and the most lately. */
  private quickestMs = FAR_BRIDGES_MS;
  private slowestMs = 0;
  private slowestUntil = 0;
  /** The last attempt of which a leader has spoken. */
  private reached = 0;

  start(rttMs: number): void {
    this.limit ||= Math.max(FIRST_FLIGHT_BYTES, (FAR_FIRST_FLIGHT_BYTES * Math.min(rttMs, FARTHEST_MS)) / FARTHEST_MS);
  }

  /** For posts that have waited for a link. A crowd's may have come back with them. */
  expectCrowd(now: number): void {
    [this.slowestMs, this.slowestUntil] = [LONGEST_PATIENCE_MS / 2, now + MEMORY_MS];
  }

  /** Takes a leader's word, which came after a wait beyond the path's own time. */
  note(
    now: number,
    { number, ahead, slot }: { number: number; ahead: number; slot?: { patient?: boolean } },
    { window, held }: Ack,
    waitedMs: number,
  ): void {
    [this.granted, this.grantedUntil] = [window, window > 0 ? now + MEMORY_MS : 0];
    // A patient write has been kept on purpose.
    if (number <= this.reached || slot?.patient) return;
    this.reached = number;
    if (waitedMs >= this.slowestMs || now >= this.slowestUntil) {
      [this.slowestMs, this.slowestUntil] = [waitedMs, now + MEMORY_MS];
    }
    this.quickestMs = Math.max(Math.min(this.quickestMs, waitedMs), 0);
    // So many bytes took that long, so these would be prompt. Words from a slow home are few, so they count for more.
    const promptMs = this.quickestMs + PROMPT_MS;
    const fitting = Math.floor((ahead * promptMs) / Math.max(waitedMs, promptMs / (held ? 3 : 2)));
    if (waitedMs <= promptMs) this.limit = Math.min(Math.max(this.limit, fitting), MAX_WINDOW_BYTES);
    // In a queue that outlasts all patience, a crowd's least flights would keep it that long for ever.
    else this.limit = Math.min(this.limit, waitedMs > QUEUE_PATIENCE_MS ? 1 : Math.max(fitting, LEAST_FLIGHT_BYTES));
  }

  /** The bytes in flight at which no further attempt is made. */
  window(now: number): number {
    return now < this.grantedUntil ? Math.min(this.limit, this.granted) : this.limit;
  }

  patienceMs(now: number): number {
    const slowestMs = now < this.slowestUntil ? this.slowestMs : 0;
    if (slowestMs > LONGEST_PATIENCE_MS) return QUEUE_PATIENCE_MS;
    return Math.min(Math.max(2 * slowestMs, LEAST_PATIENCE_MS), LONGEST_PATIENCE_MS);
  }
}
