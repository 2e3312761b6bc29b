import { decodeJwt } from "jose";
import { Backoff } from "./backoff.js";
import { asError, ShardlineError } from "./errors.js";
import { checkKind } from "./limits.js";

const FETCH_TIMEOUT_MS = 15_000;
/** An issuer that hands out a cached grant is not asked again in a loop. */
const LEAST_GAP_MS = 500;
const LONGEST_GAP_MS = 20_000;
/** A grant counts as over this much early, so that its end is never taken for a lack of rights. */
const MARGIN_MS = 500;

interface Grant {
  token: string;
  renewAtMs: number;
  expiresMs: number;
}

/** Keeps a current grant, renewing it halfway through its life. Times in a grant are network time. */
export class Grants {
  /** Why the last request to the application failed, or its grant was given up. */
  error?: Error;
  private grant?: Grant;
  private fetching?: Promise<void>;
  private readonly backoff = new Backoff(LONGEST_GAP_MS);

  constructor(
    private readonly ask: () => string | Promise<string>,
    private readonly renewed: (token: string) => void,
  ) {}

  /** Why no dial can succeed until the application gives another grant. */
  get lack(): Error | undefined {
    return this.grant ? undefined : this.error;
  }

  /** Starts a renewal if one is due. */
  tick(networkMs: number): void {
    const due = !this.grant || networkMs >= this.grant.renewAtMs;
    if (due && performance.now() >= this.backoff.notBefore) this.fetching ??= this.fetch();
  }

  /** The grant for a new link. It may look expired by this device's clock, and the bridge decides. */
  async token(networkMs: number): Promise<string> {
    if (!this.grant || this.lapsed(networkMs)) await this.fetching;
    if (!this.grant) throw this.error ?? new ShardlineError("denied", "there is no grant");
    return this.grant.token;
  }

  /** Asks the application now. A request that is under way may be older than the reason for this one. */
  async refresh(): Promise<void> {
    await this.fetching;
    this.fetching ??= this.fetch();
    await this.fetching;
    if (this.error) throw this.error;
  }

  lapsed(networkMs: number): boolean {
    return !this.grant || networkMs + MARGIN_MS >= this.grant.expiresMs;
  }

  /** A bridge turned the grant down. */
  discard(reason: Error): void {
    this.error = reason;
    this.grant = undefined;
  }

  /** The grant is over. An issuer that caches it is asked again once the margin has passed. */
  expire(): Error {
    const reason = this.error ?? new ShardlineError("denied", "the grant has expired");
    if (this.grant) {
      this.backoff.reset();
      this.backoff.fail(performance.now(), MARGIN_MS);
    }
    this.discard(reason);
    return reason;
  }

  /** A bridge has taken the grant, or the device's network is back. */
  forgetFailures(): void {
    this.backoff.reset();
  }

  private async fetch(): Promise<void> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const late = new Promise<never>((_, reject) => {
      timer = setTimeout(() => reject(new Error("it gave no answer in 15 s")), FETCH_TIMEOUT_MS);
    });
    try {
      const answer = await Promise.race([Promise.resolve().then(this.ask), late]);
      checkKind("its result", typeof answer === "string", "the JWT as a string");
      const token = answer.trim();
      const { iat, exp } = decodeJwt(token);
      if (iat === undefined || exp === undefined) throw new Error("the grant lacks an iat or exp claim");
      const isNew = token !== this.grant?.token;
      // What replaces a refused grant may be refused too, so only a renewal clears the backoff.
      if (isNew && this.grant) this.backoff.reset();
      this.grant = { token, renewAtMs: ((iat + exp) / 2) * 1000, expiresMs: exp * 1000 };
      this.error = undefined;
      if (isNew) this.renewed(token);
    } catch (thrown) {
      this.error = new ShardlineError("denied", `the grant callback failed: ${asError(thrown).message}`);
    }
    clearTimeout(timer);
    this.backoff.fail(performance.now(), LEAST_GAP_MS);
    this.fetching = undefined;
  }
}
