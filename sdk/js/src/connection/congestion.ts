/** A word that is later than this, beyond what its bridge has announced, has waited on the way. */
const QUEUE_MS = 400;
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
  private until = -Infinity;

  /** Takes a bridge's word of the time. The answer to a ping has a round trip, which corrects a clock that has moved. */
  heard(bridge: string, word: { timeMs: bigint; slackMs: number; echo: bigint }, now: number): void {
    const transitMs = now - Number(word.timeMs);
    const roundTripMs = word.echo > 0n ? now - Number(word.echo) : Infinity;
    const knownMs = this.transitMs.get(bridge) ?? Math.min(...this.transitMs.values());
    const leastMs = Math.max(Math.min(knownMs, transitMs), transitMs - roundTripMs);
    this.transitMs.set(bridge, leastMs);
    const queueMs = transitMs - leastMs - word.slackMs;
    if (queueMs < QUEUE_MS) this.late.delete(bridge);
    else this.late.add(bridge);
    this.until = queueMs < QUEUE_MS ? -Infinity : now + Math.min(SILENCE_IN_QUEUES * queueMs, LONGEST_SILENCE_MS);
  }

  holds(now: number): boolean {
    return now < this.until;
  }

  /** The device's network has changed. */
  forget(): void {
    this.transitMs.clear();
    this.late.clear();
    this.until = -Infinity;
  }
}
