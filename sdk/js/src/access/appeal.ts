import { create } from "@bufbuild/protobuf";
import { ShardlineError } from "../errors.js";
import { Code, type Problem, ProblemSchema } from "../gen/wire_pb.js";
import type { Grant, Grants } from "./grants.js";
import { gives, type Right } from "./scope.js";

/** What a request asks of a grant. */
export interface Need {
  readonly channel: string;
  /** Any one of these will do. */
  readonly rights: readonly Right[];
  /** A backend that gives a banned user nothing has not said no. A subscription loses nothing by waiting. */
  readonly outlastsBan?: boolean;
}

/** Turns a denial that is not final into a problem that is retried, and leaves every other as it is. A home denies only what a bridge has let through. */
export type Review = (problem: Problem, byHome?: boolean) => Problem;

/**
 * A denial says only that the bridge had no grant for it. It is final once the backend has had its say:
 * the request must be barred by a grant that was asked for after the app made it, or after its last success,
 * and that grant must not be void only because it was asked for too soon after a revocation.
 */
export class Appeal {
  /** Only a later call of the backend settles it. Unset from a success until the next denial. */
  private afterCall?: number;

  constructor(
    private readonly grants: Grants,
    private readonly need: Need,
  ) {
    this.afterCall = grants.calls;
  }

  /** Call it as a request leaves, and pass that request's problems through the result. */
  attempt(): Review {
    const { grants } = this;
    const { answered: shown, current: grant, answer } = grants;
    return (problem, byHome) => {
      if (problem.code !== Code.DENIED) return problem;
      this.afterCall ??= grants.calls;
      if (grant && (byHome || this.isBarredBy(grant))) {
        if (shown > this.afterCall && !grants.premature(answer)) return problem;
        if (grant.token === grants.ban?.token && this.banStands()) return problem;
      }
      grants.demand(Math.max(this.afterCall, shown));
      return create(ProblemSchema, { code: Code.UNAVAILABLE, detail: `${problem.detail}; waiting for a new grant` });
    };
  }

  /** No bridge admits a user who is banned from all channels, so no attempt would bring the denial. Ask while there is no link. */
  shutOut(): ShardlineError | undefined {
    const { ban } = this.grants;
    return ban?.whole && this.banStands() ? new ShardlineError("denied", ban.detail) : undefined;
  }

  succeeded(): void {
    this.afterCall = undefined;
  }

  /** Any other grant was denied because it had ended or lost its issuer, which says nothing of the user's rights. */
  private isBarredBy(grant: Grant): boolean {
    const { channel, rights } = this.need;
    return !rights.some((right) => gives(grant.claims, right, channel)) || this.grants.isRevoked(grant, channel);
  }

  /**
   * Whether the backend has been asked since both the request and the news of a ban, and has given no other grant.
   * That is how many a backend says no. Until then it has the backend asked.
   */
  private banStands(): boolean {
    const { ban, ended, answered, answer } = this.grants;
    if (!ban || this.need.outlastsBan) return false;
    const premature = this.grants.premature(answer);
    const afterCall = Math.max(this.afterCall ?? 0, ban.afterCall, premature ? answered : 0);
    if (ended <= afterCall) this.grants.demand(afterCall);
    return ended > afterCall;
  }
}
