/** When a wait began, and for how long the link had been busy by then. */
export interface WaitStart {
  readonly at: number;
  readonly busyMs: number;
}

/** WebSocket messages of which all but the last end inside a frame. */
interface Burst {
  readonly firstAt: number;
  readonly firstBytes: number;
  /** The silence before its first message, during some of which that was crossing. */
  readonly gapMs: number;
  laterBytes: number;
}

/**
 * Tells how much of a wait for an answer the link has spent on bringing other things. A page begins the wait anew,
 * since it shows that the bridge serves reads. Any other large frame excuses only the time that it took to cross,
 * since a bridge that hears nothing still pushes live messages. But the answer may queue for as long as the last of
 * those has, behind small frames and hitches too. It does no IO.
 */
export class Download {
  private busyMs = 0;
  private burst?: Burst;
  private busyAt = -Infinity;
  private paged: WaitStart = { at: -Infinity, busyMs: 0 };
  /** The least by which this device's time has exceeded a beat's. */
  private transitMs = Infinity;
  private queuedMs = 0;

  /** Takes a message that has come `gapMs` after the one before it. */
  arrived(now: number, gapMs: number, bytes: number, midFrame: boolean): void {
    const { burst } = this;
    if (burst || midFrame) this.busyAt = now;
    if (!burst) {
      if (midFrame) this.burst = { firstAt: now, firstBytes: bytes, gapMs, laterBytes: 0 };
      return;
    }
    this.busyMs += gapMs;
    burst.laterBytes += bytes;
    if (midFrame) return;
    this.busyMs += Math.min(((now - burst.firstAt) * burst.firstBytes) / burst.laterBytes, burst.gapMs);
    this.burst = undefined;
  }

  pageArrived(now: number): void {
    this.paged = this.waitFrom(now);
  }

  beatArrived(now: number, networkMs: number): void {
    this.transitMs = Math.min(this.transitMs, now - networkMs);
  }

  liveArrived(now: number, savedMs: number): void {
    this.queuedMs = now - savedMs - this.transitMs;
  }

  waitFrom(at: number): WaitStart {
    return { at, busyMs: this.busyMs };
  }

  /** Until when a wait is excused, if at all. All the gap before a burst counts, until its end shows its pace. */
  excusedUntil(start: WaitStart): number {
    const { at, busyMs } = this.paged.at > start.at ? this.paged : start;
    const excusedMs = Math.max(this.busyMs - busyMs + (this.burst?.gapMs ?? 0), this.queuedMs);
    return Math.max(Math.min(at + excusedMs, this.busyAt), this.paged.at);
  }
}
