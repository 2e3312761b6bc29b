import { asError, ShardlineError } from "../errors.js";
import type { Rejected, Ban as WireBan } from "../gen/wire_pb.js";
import { Backoff } from "../util/backoff.js";
import { Deferred } from "../util/deferred.js";
import { type Grant, MAX_GRANT_BYTES, parse } from "./grant.js";
import { StandIns } from "./stand-ins.js";

const FETCH_TIMEOUT_MS = 15_000;
/** An issuer that hands out a cached grant is not asked again in a loop. */
const LEAST_GAP_MS = 500;
/** A call that is this old may have been lost, so neither a new link nor a network that is back waits for it. */
const HUNG_MS = 1000;
const LONGEST_GAP_MS = 20_000;
/** A grant counts as over this much early, so that its end is never taken for a lack of rights. */
const MARGIN_MS = 500;
/** Long enough for a backend that dates its grants by a clock to give a later `iat`. */
const DATE_STEP_MS = 1100;
/** Bridges let a clock be five minutes ahead. One that is further behind a revocation than twice that is not waited for. */
const FURTHEST_BEHIND_MS = 600_000;
/** A revocation that is forgotten is news again, which puts its denial off. So there is room for all of a client's channels. */
const REMEMBERED_REVOCATIONS = 4096;

/** A revocation of the backend's latest grant. */
export interface Ban {
  readonly token: string;
  /** It holds in all channels. */
  readonly whole: boolean;
  readonly detail: string;
  /** The calls of the backend that had begun when a bridge last told of a new revocation. */
  readonly afterCall: number;
}

/** One of the backend's answers. */
export interface Answer {
  readonly call: number;
  /** The grant's `iat`, and when the backend first gave that date. */
  readonly issuedMs: number;
  readonly firstAt: number;
  /** The date has stood still for longer than a clock's would. */
  readonly still: boolean;
}

/** The dates of the grants that a revocation voids, and the calls that had begun when a bridge told of it. */
interface Revocation {
  readonly throughMs: number;
  readonly exact: boolean;
  /** Empty if it holds in all. */
  readonly channel: string;
  /** It holds in all that begin with that. */
  readonly prefix: boolean;
  readonly untilMs: number;
  readonly afterCall: number;
}

const holdsIn = ({ channel, prefix }: Revocation, name: string) =>
  prefix || channel === "" ? name.startsWith(channel) : name === channel;

function reaches({ throughMs, exact }: Revocation, issuedMs: number): boolean {
  return exact ? issuedMs === throughMs : issuedMs <= throughMs;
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
  /** Is told of each new grant. */
  watcher?: (token: string) => void;
  private revocations: Revocation[] = [];
  /** A denial waits for a grant from a later call than this. */
  private demandedAfter = -1;
  /** While the latest call is open. */
  private waiting?: { since: number; over: Deferred<void> };
  private hurried = false;
  /** The end of the backend's latest grant, until that has come. A backend that caches it has no other before. */
  private awaitedEndMs = Infinity;
  /** The last grant that a bridge has turned down on a link that stays open. */
  private rejected?: Grant;
  private readonly earlier = new StandIns();
  private readonly backoff = new Backoff(LONGEST_GAP_MS);

  constructor(
    private readonly ask: () => string | Promise<string>,
    private readonly networkMs: () => number,
    private readonly renewed: (grant: Grant) => void,
  ) {}

  /** Why no dial can succeed until the application gives another grant. */
  get lack(): Error | undefined {
    return this.usable ? undefined : this.error;
  }

  /** `lack` as readers are told of it. They lose nothing by waiting, so it is no denial. */
  get stall(): ShardlineError | undefined {
    const { lack } = this;
    return lack && new ShardlineError("unavailable", `${lack.message}; waiting for a new grant`);
  }

  /** Starts a renewal if one is due. */
  tick(now: number): void {
    if (this.networkMs() >= this.awaitedEndMs) {
      this.awaitedEndMs = Infinity;
      this.backoff.reset();
    }
    const free = !this.waiting || (this.hurried && now - this.waiting.since > HUNG_MS);
    if (this.due && free && now >= this.nextCallAt()) void this.fetch();
  }

  private nextCallAt(): number {
    const { answer } = this;
    const soonest = this.endedAt + LEAST_GAP_MS;
    if (answer?.call === this.ended && this.premature(answer)) return Math.max(soonest, answer.firstAt + DATE_STEP_MS);
    // A banned user's backend may fail for good, and a post must not wait out the backoff for its denial.
    return this.ban && this.calls <= this.demandedAfter ? soonest : this.backoff.notBefore;
  }

  /** By this device's clock, which may be wrong. So it is a reason to wait or to ask again, never to give a grant up. */
  seemsOver(grant: Grant | undefined): boolean {
    return !grant || this.networkMs() + MARGIN_MS >= grant.expiresMs;
  }

  /**
   * Whether a grant is void only because it was asked for too soon. A backend that goes on granting gives void grants
   * too, until its clock has passed the revocation. Only one whose date stands still after the news has said no.
   */
  premature(answer: Answer | undefined): boolean {
    if (!answer) return false;
    return this.revocations.some((revocation) => {
      const catchingUp = !answer.still && revocation.throughMs - answer.issuedMs <= FURTHEST_BEHIND_MS;
      return reaches(revocation, answer.issuedMs) && (catchingUp || answer.call <= revocation.afterCall);
    });
  }

  /** The tokens that a Hello shows, given the result of `forLink`. */
  forHello(grant: Grant): string[] {
    const others = this.standIns(MAX_GRANT_BYTES - grant.token.length).filter((other) => other !== grant);
    return [...others, grant].map(({ token }) => token);
  }

  private standIns(room: number): Grant[] {
    return this.earlier.within(room, (grant) => this.seemsOver(grant));
  }

  private get usable(): Grant | undefined {
    return this.current ?? this.standIns(MAX_GRANT_BYTES).at(-1);
  }

  /** The grant for a new link. It may seem over, and the bridge decides. */
  async forLink(): Promise<Grant> {
    if (this.current && this.seemsOver(this.current)) await this.waiting?.over.within(HUNG_MS);
    if (!this.usable) await this.waiting?.over.promise;
    const { usable } = this;
    if (!usable) throw this.error ?? new ShardlineError("denied", "there is no grant");
    return usable;
  }

  /** Asks the application now. A request that is under way may be older than the reason for this one. */
  async refresh(): Promise<void> {
    const error = await this.fetch();
    if (error) throw error;
  }

  /** Takes the grant that this device's last client had, unless the application has given one already. */
  inherit(token: string): void {
    this.take(0, performance.now(), parse(token));
  }

  /** Whether an answer is still the latest, and a call after both it and another call has failed. */
  hasOnlyFailedSince(answer: Answer, call: number): boolean {
    return answer === this.answer && this.ended > Math.max(answer.call, call);
  }

  /** Has the application asked again, until a later call than this one has given a grant. */
  demand(afterCall: number): void {
    this.demandedAfter = Math.max(this.demandedAfter, afterCall);
  }

  /** A bridge has denied the link that rested on a grant. */
  discard(grant: Grant, reason: Error): void {
    grant.verdict = "void";
    if (grant === this.current) [this.error, this.current] = [reason, undefined];
  }

  /** A bridge has read a grant, and would have turned it down by now. */
  noteRead(grant: Grant): void {
    grant.verdict ??= "accepted";
    if (grant !== this.current || grant.verdict === "void") return;
    this.earlier.needed = false;
    if (this.ban?.whole) this.ban = undefined;
  }

  /** A bridge does not honour a grant, named by its end. Returns whether that is the current one. */
  reject({ grant: tag, withdrawn, revoked, partly, ban, problem }: Rejected): boolean {
    const revocation = ban && this.remember(ban);
    const grant = this.current?.token.endsWith(tag) ? this.current : this.earlier.tagged(tag);
    if (grant && !partly) grant.verdict = "void";
    if (!this.current || grant !== this.current) return false;
    if (!partly && (revoked || withdrawn)) this.earlier.clear();
    else if (!partly) this.earlier.needed = true;
    this.rejected = this.current;
    if (revoked && (!this.ban || (!this.ban.whole && !partly))) {
      const afterCall = revocation?.afterCall ?? this.calls;
      this.ban = { token: this.current.token, whole: !partly, detail: problem?.detail ?? "", afterCall };
    }
    return true;
  }

  /** Whether a bridge has said, in a denial or before it, that a grant is revoked in a channel. */
  isRevoked(grant: Grant, channel: string, named: WireBan | undefined): boolean {
    if (named && reaches(this.remember(named), grant.issuedMs)) return true;
    return this.revocations.some(
      (one) => reaches(one, grant.issuedMs) && holdsIn(one, channel) && this.networkMs() < one.untilMs,
    );
  }

  private remember({ exact, channel, prefix, ...dates }: WireBan): Revocation {
    const [throughMs, untilMs] = [Number(dates.throughMs), Number(dates.untilMs) || Infinity];
    const known = this.revocations.find(
      (other) =>
        other.throughMs === throughMs && other.exact === exact && other.channel === channel && other.prefix === prefix,
    );
    if (known) return known;
    const revocation = { throughMs, exact, channel, prefix, untilMs, afterCall: this.calls };
    this.revocations = [revocation, ...this.revocations].slice(0, REMEMBERED_REVOCATIONS);
    if (this.ban) this.ban = { ...this.ban, afterCall: this.calls };
    return revocation;
  }

  /** A bridge has taken the grant. */
  forgetFailures(): void {
    this.rejected = undefined;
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
    const { issuedMs } = grant;
    const firstAt = this.answer?.issuedMs === issuedMs ? this.answer.firstAt : performance.now();
    this.answer = { call, issuedMs, firstAt, still: askedAt >= firstAt + DATE_STEP_MS };
    this.awaitedEndMs = this.networkMs() < grant.expiresMs ? grant.expiresMs : Infinity;
    if (grant.token !== this.ban?.token) this.ban = undefined;
    if (grant.token !== last?.token) {
      this.earlier.replace(last, grant);
      this.current = grant;
      this.renewed(grant);
      this.watcher?.(grant.token);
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
