import { create } from "@bufbuild/protobuf";
import { Code, type Problem, ProblemSchema } from "../gen/wire_pb.js";
import type { Grants } from "./grants.js";

/** Turns a denial that is not final into a problem that is retried, and leaves every other as it is. */
export type Review = (problem: Problem) => Problem;

/**
 * A denial says only that the bridge had no grant for it. It is final once the backend has had its say:
 * the request must have left under a grant that was asked for after the app made it, or after its last success,
 * and that grant must not have run out, or be void only because it was asked for too soon after a revocation.
 */
export class Appeal {
  /** Only a later call of the backend settles it. Unset from a success until the next denial. */
  private afterCall?: number;

  constructor(private readonly grants: Grants) {
    this.afterCall = grants.calls;
  }

  /** Call it as a request leaves, and pass that request's problems through the result. */
  attempt(): Review {
    const { answered: shown, current: grant, answer } = this.grants;
    return (problem) => {
      if (problem.code !== Code.DENIED) return problem;
      this.afterCall ??= this.grants.calls;
      if (shown > this.afterCall && !this.grants.seemsOver(grant) && !this.grants.premature(answer)) return problem;
      this.grants.demand(Math.max(this.afterCall, shown));
      return create(ProblemSchema, { code: Code.UNAVAILABLE, detail: `${problem.detail}; waiting for a new grant` });
    };
  }

  /**
   * Whether the backend has been asked since both the request and the news of a ban, and has given no other grant.
   * That is how many a backend says no. Until then it has the backend asked.
   */
  banStands(): boolean {
    const { ban, ended, answered, answer } = this.grants;
    if (!ban) return false;
    const premature = this.grants.premature(answer);
    const afterCall = Math.max(this.afterCall ?? 0, ban.afterCall, premature ? answered : 0);
    if (ended <= afterCall) this.grants.demand(afterCall);
    return ended > afterCall;
  }

  succeeded(): void {
    this.afterCall = undefined;
  }
}
