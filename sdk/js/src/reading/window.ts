const FLOOR_BYTES = 256 << 10;
const CEILING_BYTES = 8 << 20;
/** Time for checking and storing a page, beyond the round trips. It also bounds the queue that a read builds. */
const SLACK_MS = 200;

/**
 * A read's credit. What may be in flight is what was consumed in the last two round trips and a
 * little more. That doubles each round trip until the link or the device is the limit, and then
 * follows the limit both ways, so live messages never wait long behind pages.
 */
export class CreditWindow {
  /** Granted and not yet consumed. It goes below zero when a page is larger than what was left. */
  private outstanding: number;
  private recent: { at: number; bytes: number }[] = [];

  constructor(readonly initial = FLOOR_BYTES) {
    this.outstanding = initial;
  }

  consumed(bytes: number, now: number): void {
    this.outstanding -= bytes;
    this.recent.push({ at: now, bytes });
  }

  /** The credit to send now. */
  grant(now: number, rttMs: number): number {
    this.recent = this.recent.filter(({ at }) => now - at < 2 * rttMs + SLACK_MS);
    const target = this.recent.reduce((sum, { bytes }) => sum + bytes, FLOOR_BYTES);
    const credit = Math.min(target, CEILING_BYTES) - this.outstanding;
    // A short read, as after most returns, then costs its bridge no packets for credit.
    if (credit < FLOOR_BYTES / 2) return 0;
    this.outstanding += credit;
    return credit;
  }
}
