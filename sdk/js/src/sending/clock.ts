import type { Moment } from "./decisions.js";

/** An estimate of one home's time, by which its attempts expire and fall due. */
export class HomeClock {
  /** When the home last told its time, that was `skewMs` ahead of network time, and `clockMs` ahead of `now`. */
  private skewMs = 0;
  private clockMs = Infinity;
  /** The last time that it has told. */
  lastToldMs = 0;

  /** Network time may have made up the skew. Too early a time costs a repeat, and too late a one outlives its sender. */
  at(time: number, { now, networkMs }: Moment<unknown>): number {
    return Math.round(time + Math.min(networkMs - now + this.skewMs, this.clockMs));
  }

  /** Takes a time that the home had between an attempt and now. An estimate that allows it stays: the word may be old. */
  correct(timeMs: number, attemptAt: number, moment: Moment<unknown>): void {
    this.lastToldMs = timeMs || this.lastToldMs;
    if (timeMs === 0 || (timeMs >= this.at(attemptAt, moment) && timeMs <= this.at(moment.now, moment))) return;
    [this.skewMs, this.clockMs] = [timeMs - moment.networkMs, timeMs - moment.now];
  }
}
