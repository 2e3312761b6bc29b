/** A ping follows this many bytes. */
const PROBE_BYTES = 32 << 10;
/** What may wait for a link whose pace is not known. */
const LEAST_BYTES = 160 << 10;
/** Beyond that, what it has carried in this long. */
const QUEUE_MS = 1000;
/** How long after a bridge's last word of its progress an upload counts as going on, and speaks for the next. */
const SLOW_MS = 1000;
const MEMORY_MS = 60_000;
/** Those words pause while the link's buffer fills, since their acknowledgments wait in it. */
const LONGEST_PAUSE_MS = 5000;
/** Keeps one hitch from making every post look slow. */
const SLOWEST_BYTES_PER_MS = 4;

/**
 * Tells how much of what was written to a link has yet to cross it. A socket takes any amount, and what it
 * says of its buffer leaves out the system's. But a bridge answers each ping as it reads it. It does no IO.
 */
export class Upload {
  private written = 0;
  private probed = 0;
  private arrived = 0;
  private answeredAt = 0;
  private slow = { at: -Infinity, bytesPerMs: Infinity, through: 0 };
  private readonly pings: { stamp: number; written: number }[] = [];
  private readonly carried: { at: number; bytes: number }[] = [];

  /** Returns whether a ping is to follow. */
  wrote(bytes: number): boolean {
    this.written += bytes;
    return this.written - this.probed >= PROBE_BYTES;
  }

  pinged(stamp: number): void {
    this.probed = this.written;
    this.pings.push({ stamp, written: this.written });
  }

  /** Several pings may have one stamp. */
  answered(stamp: number, now: number): void {
    while ((this.pings[0]?.stamp ?? Infinity) < stamp) this.pings.shift();
    const written = this.pings.shift()?.written ?? this.arrived;
    this.forget(now);
    this.carried.push({ at: now, bytes: written - this.arrived });
    [this.arrived, this.answeredAt] = [written, now];
  }

  /** The bridge says that a frame is slow to arrive. */
  progressed(bytesPerSecond: number, now: number): void {
    this.slow = { at: now, bytesPerMs: Math.max(bytesPerSecond / 1000, SLOWEST_BYTES_PER_MS), through: this.probed };
  }

  /** Until when a large frame counts as still on its way. The answer to the ping behind it ends the doubt. */
  get slowUntil(): number {
    const { at, bytesPerMs, through } = this.slow;
    return at + Math.min(Math.max((through - this.arrived) / bytesPerMs, SLOW_MS), LONGEST_PAUSE_MS);
  }

  /**
   * The bytes that may still be written. It is negative if too many wait. Those that a home has `paced` are
   * left out, unless the upload is slow: a pace takes the upload's time off each wait, and so would only widen.
   */
  room(now: number, paced = 0): number {
    const waiting = this.written - this.arrived;
    if (now < this.slowUntil) return Math.max(this.slow.bytesPerMs * QUEUE_MS, PROBE_BYTES) - waiting;
    this.forget(now);
    const lately = this.carried.reduce((sum, { bytes }) => sum + bytes, 0);
    return Math.max(lately, LEAST_BYTES) + paced - waiting;
  }

  /** How long further bytes would take to arrive, or 0 if no upload has lately been slow. */
  crossingMs(now: number, bytes: number): number {
    return now < this.slow.at + MEMORY_MS ? (this.written - this.arrived + bytes) / this.slow.bytesPerMs : 0;
  }

  /** Since when it has been full, and has carried nothing that a ping would show. */
  stuckSince(now: number): number | undefined {
    const asked = this.pings[0];
    return asked && this.room(now) <= 0 ? Math.max(asked.stamp, this.answeredAt) : undefined;
  }

  private forget(now: number): void {
    while (now - (this.carried[0]?.at ?? now) > QUEUE_MS) this.carried.shift();
  }
}
