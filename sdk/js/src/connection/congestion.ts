/** A word that is later than this, beyond what its bridge has announced, has waited on the way. */
const QUEUE_MS = 400;
/** This and a round trip are enough if the word before was as late. One lost packet does not explain that. */
const STANDING_QUEUE_MS = QUEUE_MS / 2;
/** TCP must repeat what a full queue drops, so a silence there lasts many times the queue's length. */
const SILENCE_IN_QUEUES = 15;
export const LONGEST_SILENCE_MS = 10_000;

/**
 * Notices that the device's own link is full, since the last word of any bridge came late. A silence then says little
 * of a bridge, while a move repeats what is on its way, and a handshake costs the link as much as several posts.
 * One prompt word ends that, such as a standby's answer. It does no IO (journal/patient-dials.md).
 */
export class Congestion {
  /** The least by which this device's time has exceeded each bridge's. */
  private readonly transitMs = new Map<string, number>();
  /** The bridges whose last word was late. */
  readonly late = new Set<string>();
  /** Whether the last two words have both shown a queue. */
  stands = false;
  private queueMs = 0;
  private until = -Infinity;

  /**
   * Takes a bridge's word of the time. The answer to a ping has a round trip, which corrects a clock that has moved,
   * though only to within that time.
   */
  heard(bridge: string, word: { timeMs: bigint; slackMs: number; echo: bigint }, rttMs: number, now: number): void {
    const transitMs = now - Number(word.timeMs);
    const roundTripMs = word.echo > 0n ? now - Number(word.echo) : Infinity;
    const knownMs = this.transitMs.get(bridge) ?? Math.min(...this.transitMs.values());
    const leastMs = Math.max(Math.min(knownMs, transitMs), transitMs - roundTripMs);
    this.transitMs.set(bridge, leastMs);
    const queueMs = transitMs - leastMs - word.slackMs;
    this.stands = Math.min(queueMs, this.queueMs) >= Math.min(STANDING_QUEUE_MS + rttMs, QUEUE_MS);
    this.queueMs = queueMs;
    const late = queueMs >= QUEUE_MS || this.stands;
    if (late) this.late.add(bridge);
    else this.late.delete(bridge);
    this.until = late ? now + Math.min(SILENCE_IN_QUEUES * queueMs, LONGEST_SILENCE_MS) : -Infinity;
  }

  /** The queue that stands, or 0. */
  standingMs(now: number): number {
    return this.stands && this.holds(now) ? this.queueMs : 0;
  }

  holds(now: number): boolean {
    return now < this.until;
  }

  /** The device's network has changed. */
  forget(): void {
    this.transitMs.clear();
    this.late.clear();
    [this.stands, this.queueMs, this.until] = [false, 0, -Infinity];
  }
}
