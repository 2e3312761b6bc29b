const FIRST_MS = 250;
/** The longest wait before a bridge is asked again, as in the Go peer. A longer one would break the 5 s promise. */
export const RETRY_MS = 1000;

/** Paces retries: full jitter, on top of any hint from the bridge. */
export class Backoff {
  failures = 0;
  notBefore = 0;

  constructor(
    private readonly longestMs = RETRY_MS,
    private readonly random: () => number = Math.random,
  ) {}

  fail(now: number, hintMs = 0): void {
    const spread = Math.min(FIRST_MS * 2 ** this.failures++, this.longestMs);
    this.heed(now, hintMs + this.random() * spread);
  }

  /** For a hint that the bridge has scattered itself, or that names the sender's turn. */
  heed(now: number, hintMs: number): void {
    this.notBefore = Math.max(this.notBefore, now + hintMs);
  }

  reset(): void {
    this.failures = 0;
    this.notBefore = 0;
  }
}
