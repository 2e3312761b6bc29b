/** Two dials may follow a first at once, and then one in each `DIAL_MS`. */
const DIAL_MS = 10_000;
const FULL_MS = 2 * DIAL_MS;
/** This many times the primary's slack is what a ping costs. So pings to bridges at ease are free. */
const PING_PRICE = 4;
/** One beat. */
export const LONGEST_SLACK_MS = 1600;

/**
 * What a client may spend on finding a better bridge than its primary, counted in the time that it takes to refill.
 * The later a primary says that it is, the less may be used while it still speaks. The rest is kept for when it
 * falls silent. It does no IO.
 */
export class Budget {
  private refilledAt = -Infinity;
  /** Keeps clients that have spent it together from going on together. */
  private scatterMs = 0;

  constructor(private readonly random: () => number = Math.random) {}

  allowsDial(now: number, slackMs: number): boolean {
    return now >= this.usableAt(slackMs) + this.scatterMs;
  }

  allowsPing(now: number, slackMs: number): boolean {
    return slackMs === 0 || this.allowsDial(now, slackMs);
  }

  payForDial(now: number): void {
    this.spend(now, DIAL_MS, 0);
  }

  payForPings(now: number, pings: number, slackMs: number): void {
    if (slackMs > 0) this.spend(now, pings * PING_PRICE * slackMs, slackMs);
  }

  private usableAt(slackMs: number): number {
    return this.refilledAt - FULL_MS * (1 - slackMs / LONGEST_SLACK_MS);
  }

  private spend(now: number, priceMs: number, slackMs: number): void {
    this.refilledAt = Math.max(this.refilledAt, now) + priceMs;
    this.scatterMs = this.random() * Math.min(Math.max(this.usableAt(slackMs) - now, 0), DIAL_MS);
  }
}
