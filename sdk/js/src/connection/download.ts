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
 * since a bridge that hears nothing still pushes live messages. It does no IO.
 */
export class Download {
  private busyMs = 0;
  private burst?: Burst;
  private busyAt = -Infinity;
  private paged: WaitStart = { at: -Infinity, busyMs: 0 };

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

  waitFrom(at: number): WaitStart {
    return { at, busyMs: this.busyMs };
  }

  /** Until when a wait is excused, if at all. All the gap before a burst counts, until its end shows its pace. */
  excusedUntil(start: WaitStart): number {
    const { at, busyMs } = this.paged.at > start.at ? this.paged : start;
    const excusedMs = this.busyMs - busyMs + (this.burst?.gapMs ?? 0);
    return Math.max(Math.min(at + excusedMs, this.busyAt), this.paged.at);
  }
}
