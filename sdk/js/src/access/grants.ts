import { decodeJwt } from "jose";
import { asError, ShardlineError } from "../errors.js";
import type { Rejected } from "../gen/wire_pb.js";
import { checkKind, MAX_FRAME_BYTES } from "../limits.js";
import { Backoff } from "../util/backoff.js";
import { Deferred } from "../util/deferred.js";

const FETCH_TIMEOUT_MS = 15_000;
/** An issuer that hands out a cached grant is not asked again in a loop. */
const LEAST_GAP_MS = 500;
/** A call that is this old may have been lost, so neither a new link nor a network that is back waits for it. */
const HUNG_MS = 1000;
const LONGEST_GAP_MS = 20_000;
/** A grant counts as over this much early, so that its end is never taken for a lack of rights. */
const MARGIN_MS = 500;
/** How long a revocation may void new grants too: the rest of its second, and one for clocks that differ. */
const VOID_MS = 2000;
/** More grants than a request's denial can lag behind. */
const REMEMBERED_TAGS = 16;

/** What a Hello has room for. */
const MAX_GRANT_BYTES = MAX_FRAME_BYTES - 4096;

/** Its times are network time. */
export interface Grant {
  readonly token: string;
  readonly renewAtMs: number;
  readonly expiresMs: number;
}

/** A revocation of the backend's latest grant. */
export interface Ban {
  readonly token: string;
  /** It holds in all channels. */
  readonly whole: boolean;
  readonly detail: string;
  /** The calls of the backend that had begun when a bridge told of it. */
  readonly afterCall: number;
}

/** When the call that brought a grant began, and when the backend first gave that grant. */
interface Answer {
  readonly token: string;
  readonly askedAt: number;
  readonly firstAt: number;
}

function parse(answer: string): Grant {
  checkKind("its result", typeof answer === "string", "the JWT as a string");
  const token = answer.trim();
  if (token.length > MAX_GRANT_BYTES) {
    throw new Error(`the grant is over ${MAX_GRANT_BYTES} bytes: name channels by prefixes or members`);
  }
  const { iat, exp } = decodeJwt(token);
  if (iat === undefined || exp === undefined) throw new Error("the grant lacks an iat or exp claim");
  return { token, renewAtMs: ((iat + exp) / 2) * 1000, expiresMs: exp * 1000 };
}

/** Keeps a current grant, renewing it halfway through its life. */
export class Grants {
  current?: Grant;
  /** Why the last request to the application failed, or its grant was given up. */
  private error?: Error;
  /** The calls of the application so far, and the latest that has given a grant. */
  calls = 0;
  answered = 0;
  /** The latest call that has ended, with or without a grant, and when. */
  ended = 0;
  private endedAt = 0;
  answer?: Answer;
  ban?: Ban;
  /** When the client heard of the revocation that has voided each grant since. */
  private revokedAt = Infinity;
  /** The last call that had begun by then. A later one that brings only another void grant is the backend's no. */
  private revokedAfter = 0;
  /** The ends of the latest grants that bridges have called revoked. */
  private revokedTags: string[] = [];
  /** A denial waits for a grant from a later call than this. */
  private demandedAfter = -1;
  /** While the latest call is open. */
  private waiting?: { since: number; over: Deferred<void> };
  private hurried = false;
  /** The last grant that a bridge has turned down on a link that stays open. */
  private rejected?: Grant;
  private readonly backoff = new Backoff(LONGEST_GAP_MS);

  constructor(
    private readonly ask: () => string | Promise<string>,
    private readonly networkMs: () => number,
    private readonly renewed: (grant: Grant) => void,
  ) {}

  /** Why no dial can succeed until the application gives another grant. */
  get lack(): Error | undefined {
    return this.current ? undefined : this.error;
  }

  /** Starts a renewal if one is due. */
  tick(now: number): void {
    const free = !this.waiting || (this.hurried && now - this.waiting.since > HUNG_MS);
    // A banned user's backend may fail for good, and a post must not wait out the backoff for its denial.
    const pressed = this.ban && this.calls <= this.demandedAfter;
    if (this.due && free && now >= (pressed ? this.endedAt + LEAST_GAP_MS : this.backoff.notBefore)) void this.fetch();
  }

  /** By this device's clock, which may be wrong. So it is a reason to wait or to ask again, never to give a grant up. */
  seemsOver(grant: Grant | undefined): boolean {
    return !grant || this.networkMs() + MARGIN_MS >= grant.expiresMs;
  }

  /**
   * Whether a revoked grant was asked for so soon that a willing backend could give no better.
   * One that has repeated a grant for that long is not dating them by its clock.
   */
  premature(answer: Answer | undefined): boolean {
    if (!answer || !this.revokedTags.some((tag) => answer.token.endsWith(tag))) return false;
    return answer.askedAt < Math.min(this.revokedAt, answer.firstAt) + VOID_MS;
  }

  /** The grant for a new link. It may seem over, and the bridge decides. */
  async forLink(): Promise<Grant> {
    if (this.current && this.seemsOver(this.current)) await this.waiting?.over.within(HUNG_MS);
    if (!this.current) await this.waiting?.over.promise;
    if (!this.current) throw this.error ?? new ShardlineError("denied", "there is no grant");
    return this.current;
  }

  /** Asks the application now. A request that is under way may be older than the reason for this one. */
  async refresh(): Promise<void> {
    const error = await this.fetch();
    if (error) throw error;
  }

  /** Has the application asked again, until a later call than this one has given a grant. */
  demand(afterCall: number): void {
    this.demandedAfter = Math.max(this.demandedAfter, afterCall);
  }

  /** A bridge turned the grant down. */
  discard(reason: Error): void {
    this.error = reason;
    this.current = undefined;
  }

  /** A bridge does not honour a grant, named by its end. Returns whether that is the current one. */
  reject({ grant: tag, revoked, partly, withdrawn, problem }: Rejected): boolean {
    if (revoked && !this.revokedTags.includes(tag)) {
      this.revokedTags = [tag, ...this.revokedTags].slice(0, REMEMBERED_TAGS);
    }
    if (!this.current?.token.endsWith(tag)) return false;
    this.rejected = this.current;
    if (revoked && (!this.ban || (!this.ban.whole && !partly))) {
      if (withdrawn || this.revokedAt === Infinity)
        [this.revokedAt, this.revokedAfter] = [performance.now(), this.calls];
      const afterCall = this.ban ? this.calls : this.revokedAfter;
      this.ban = { token: this.current.token, whole: !partly, detail: problem?.detail ?? "", afterCall };
    }
    return true;
  }

  /** A bridge has taken the grant. */
  forgetFailures(): void {
    this.rejected = undefined;
    if (!this.ban) this.revokedAt = Infinity;
    this.backoff.reset();
  }

  /** The device's network is back. */
  hurry(): void {
    this.hurried = this.waiting !== undefined;
    this.backoff.reset();
  }

  private get due(): boolean {
    const { current } = this;
    if (!current || current === this.rejected) return true;
    return this.networkMs() >= current.renewAtMs || this.answered <= this.demandedAfter;
  }

  /** A call that is given up still counts if it answers, or a backend that is always that slow would never do. */
  private async fetch(): Promise<Error | undefined> {
    const call = ++this.calls;
    const since = performance.now();
    this.waiting = { since, over: this.waiting?.over ?? new Deferred() };
    this.hurried = false;
    const taken = Promise.resolve()
      .then(() => this.ask())
      .then((answer) => this.take(call, since, parse(answer)));
    const late = new Deferred<never>();
    const timer = setTimeout(() => late.reject(new Error("it gave no answer in 15 s")), FETCH_TIMEOUT_MS);
    // In Node the timer would keep a process alive whose client has closed.
    (timer as { unref?(): void }).unref?.();
    try {
      await Promise.race([taken, late.promise]);
      return undefined;
    } catch (thrown) {
      const error = new ShardlineError("denied", `the grant callback failed: ${asError(thrown).message}`);
      if (call === this.calls) this.stopWaiting(call, error);
      return error;
    } finally {
      clearTimeout(timer);
    }
  }

  private take(call: number, askedAt: number, grant: Grant): void {
    if (call < this.answered) return;
    const last = this.current;
    this.answered = call;
    const repeated = grant.token === this.answer?.token ? this.answer : undefined;
    this.answer = { token: grant.token, askedAt, firstAt: repeated?.firstAt ?? performance.now() };
    if (!repeated && !this.ban) this.revokedAt = Infinity;
    if (grant.token !== this.ban?.token) this.ban = undefined;
    if (grant.token !== last?.token) {
      this.current = grant;
      this.renewed(grant);
    }
    // What replaces a refused grant may be refused too, and by a wrong clock every grant is due at once.
    if (last && last !== this.rejected && this.networkMs() < grant.renewAtMs) this.backoff.reset();
    this.stopWaiting(call, undefined);
  }

  private stopWaiting(call: number, error: Error | undefined): void {
    [this.error, this.ended, this.endedAt] = [error, Math.max(this.ended, call), performance.now()];
    this.backoff.fail(this.endedAt, LEAST_GAP_MS);
    this.waiting?.over.resolve();
    this.waiting = undefined;
  }
}
