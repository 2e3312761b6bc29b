/** The longest that Chromium holds a WebSocket back, and the least once it does so in earnest. */
export const LONGEST_HOLD_MS = 5000;
export const LEAST_HOLD_MS = 1000;
/** The failures for each success from which a hold can last over half a second. Three more give the longest. */
const FAILURES = 13;
/** Chromium forgets a dial after two to four minutes. */
const FAILURE_MEMORY_MS = 240_000;
const SUCCESS_MEMORY_MS = 120_000;

/**
 * Chromium doubles its delay of a page's WebSockets with each that has failed, and does not tell the page.
 * This keeps the same count, to know when an unanswered dial may not have left yet.
 */
export class Throttle {
  private dials: { answered: boolean; until: number }[] = [];

  note(answered: boolean, now: number): void {
    this.dials = this.dials.filter(({ until }) => now < until);
    this.dials.push({ answered, until: now + (answered ? SUCCESS_MEMORY_MS : FAILURE_MEMORY_MS) });
  }

  /** Whether a dial may be held back, beside so many that are open. */
  holds(now: number, open: number): boolean {
    const known = this.dials.filter(({ until }) => now < until);
    const successes = known.filter(({ answered }) => answered).length;
    return open + (known.length - successes) / (successes + 1) >= FAILURES;
  }
}
