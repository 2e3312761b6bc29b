import type { Link } from "./link.js";

type Dial = Pick<Link, "dialledAt" | "proved"> & Partial<Pick<Link, "hungUp">>;

/** How long a door keeps a WebSocket in line, at least, before it hangs up. */
const LINE_MS = 8000;
/** A dial that fails later may have met a dead seat at the end of a cut, since TCP repeats a SYN after 11 s. */
const LATEST_MS = 10_900;
/** Longer than a living door keeps a dial. */
export const TURN_MS = LINE_MS + 1500;
const LONGEST_PAUSE_MS = 10_000;

/**
 * A dial that waits at a crowded door looks like one that is lost in a cut, and only new dials find a cut's end. But a
 * crowd's dials can fill the bridges' hosts, so that nobody gets in. A door therefore hangs up, which shows that there is
 * no cut. The client then makes one dial at a time (journal/the-collapse.md).
 */
export class Turnaway {
  private since = 0;
  private pauseEnds = 0;
  private until = -Infinity;
  private forPost = false;

  constructor(private readonly random: () => number) {}

  /** Takes a dial that has ended. */
  note(dial: Dial, now: number, forPost: boolean): void {
    const waitedMs = now - dial.dialledAt;
    if (!dial.hungUp || dial.proved || waitedMs < LINE_MS || waitedMs > LATEST_MS) return;
    if (now >= this.until) this.since = now;
    // The longer a crowd lasts, the larger it is. A pause of up to half its time so far keeps its dials from growing with it.
    this.pauseEnds = now + this.random() * Math.min((now - this.since) / 2, LONGEST_PAUSE_MS);
    this.until = this.pauseEnds + 2 * TURN_MS;
    this.forPost = forPost;
  }

  /** Whether a dial must not start beside these. A new post has a quicker line, and so starts afresh. */
  bars(now: number, dials: readonly Dial[], forPost: boolean): boolean {
    if (now >= this.until || (forPost && !this.forPost)) return false;
    return now < this.pauseEnds || dials.some((dial) => now < dial.dialledAt + TURN_MS);
  }

  /** Whether a dial is to stay until a door would have hung up. */
  keeps(dial: Dial): boolean {
    return dial.dialledAt < this.until;
  }

  forget(): void {
    this.until = -Infinity;
  }
}
