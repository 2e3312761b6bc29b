import type { Link } from "../connection/link.js";

/** A request that waits has its bridge pinged twice: in case it is deaf, and then in case it has lost the home. */
const PING_AFTER_MS = [500, 1500];

export interface Waiting {
  activeAt: number;
  /** Pings since then. */
  pings: number;
}

export function pingIfLate(waiting: Waiting, link: Link, now: number): void {
  if (now - waiting.activeAt > (PING_AFTER_MS[waiting.pings] ?? Infinity) + 3 * link.rttMs) {
    waiting.pings++;
    if (link.askedAt === undefined) link.ping();
  }
}

/**
 * Lasts until a bridge shows that it has had the watch requests that need an answer.
 * Its beats prove nothing, since it may be heard and yet be deaf.
 */
export class RequestWait {
  /** The serial of the last such request. */
  private awaited = 0n;
  private waiting?: Waiting;

  /** Takes the last serial from before the link. */
  constructor(private heard: bigint) {}

  get late(): boolean {
    return (this.waiting?.pings ?? 0) > 0;
  }

  include(serial: bigint, now: number): void {
    this.awaited = serial;
    this.waiting ??= { activeAt: now, pings: 0 };
  }

  hear(serial: bigint, now: number): void {
    if (serial <= this.heard) return;
    [this.heard, this.waiting] = [serial, undefined];
    if (this.awaited > serial) this.include(this.awaited, now);
  }

  /** The requests' channels may have been removed since, and the bridge then owes no answer. */
  tick(now: number, link: Link, isOwedAfter: (heard: bigint) => boolean): void {
    if (this.waiting && !isOwedAfter(this.heard)) this.waiting = undefined;
    if (this.waiting) pingIfLate(this.waiting, link, now);
  }
}
