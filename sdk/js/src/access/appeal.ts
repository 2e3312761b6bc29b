import { create } from "@bufbuild/protobuf";
import { ShardlineError } from "../errors.js";
import { Code, Lack, type Problem, ProblemSchema } from "../gen/wire_pb.js";
import type { Grant } from "./grant.js";
import type { Answer, Grants } from "./grants.js";
import { gives, type Right } from "./scope.js";

/** What a request asks of a grant. */
export interface Need {
  readonly channel: string;
  /** Any one of these will do. */
  readonly rights: readonly Right[];
  /** The user for whom the request is made, if that is another. */
  readonly as?: string;
  /** A backend that gives a banned user nothing has not said no. A subscription loses nothing by waiting. */
  readonly outlastsBan?: boolean;
}

/** Turns a denial that is not final into a problem that is retried, and leaves every other as it is. A home denies only what a bridge has let through. */
export type Review = (problem: Problem, byHome?: boolean) => Problem;

/**
 * A denial says only what the grants that the bridge was shown allow. It is final once the backend has had its say:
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
    const { answered, current, answer } = grants;
    return (problem, byHome = false) => {
      if (problem.code !== Code.DENIED) return problem;
      this.afterCall ??= grants.calls;
      if (current && answer && this.isFinal(problem, byHome, current, answer)) return problem;
      grants.demand(Math.max(this.afterCall, answered));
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

  /** Judges the denial of an attempt by the grant that it left under, and the answer that had brought that. */
  private isFinal(denial: Problem, byHome: boolean, grant: Grant, answer: Answer): boolean {
    const { grants, afterCall = 0 } = this;
    const { channel, rights } = this.need;
    const revoked = grants.isRevoked(grant, channel, denial.ban);
    if (!revoked && !byHome && this.lackOf(denial, grant) === Lack.GRANT) return false;
    if (answer.call > afterCall && !grants.premature(answer)) return true;
    if (revoked) return grant.token === grants.ban?.token && this.banStands();
    // A deletion of another user's message holds up its channel's posts, so it waits out no outage of the backend.
    const othersMessage = byHome && rights.includes("moderate") && !gives(grant.claims, "moderate", channel);
    return othersMessage && grant.verdict !== "void" && grants.hasOnlyFailedSince(answer, afterCall);
  }

  /**
   * A grant that was bad, had ended or had lost its issuer says nothing of the user's rights.
   * The claims tell only where the bridge does not: it is of 0.9.0, or it has judged another grant.
   */
  private lackOf(denial: Problem, grant: Grant): Lack {
    const { lack, judgedGrant } = denial;
    if (lack === Lack.GRANT || (lack === Lack.RIGHT && grant.token.endsWith(judgedGrant))) return lack;
    return grant.verdict === "void" || this.isNamedBy(grant, denial) ? Lack.GRANT : Lack.RIGHT;
  }

  /** Whether a grant's claims allow the request. The user for whom that is made may have been revoked. */
  private isNamedBy({ claims, issuedMs }: Grant, { userRevokedMs }: Problem): boolean {
    const { as, rights, channel } = this.need;
    const named = rights.some((right) => gives(claims, right, channel, as));
    if (as === undefined) return named;
    const readmitted = Array.isArray(claims.readmit) && claims.readmit.includes(as) && issuedMs > userRevokedMs;
    return named && claims.act_for === true && !rights.includes("moderate") && (userRevokedMs === 0n || readmitted);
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
