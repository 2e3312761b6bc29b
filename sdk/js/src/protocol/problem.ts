import { type ErrorCode, ShardlineError } from "../errors.js";
import { Code, type Problem } from "../gen/wire_pb.js";
import { formatId } from "./id.js";

const codes: Partial<Record<Code, ErrorCode>> = {
  [Code.INVALID]: "invalid",
  [Code.DENIED]: "denied",
  [Code.KEY_REUSED]: "key_reused",
  [Code.INCOMPATIBLE]: "incompatible",
  [Code.OVERLOADED]: "overloaded",
  [Code.DISK_FULL]: "overloaded",
};

export function fromProblem(problem: Problem): ShardlineError {
  if (problem.deleted.length > 0)
    return new ShardlineError("key_deleted", problem.detail, 0, formatId(problem.deleted));
  if (problem.superseded) return new ShardlineError("superseded", problem.detail);
  if (problem.outlived) return new ShardlineError("cancelled", problem.detail);
  return new ShardlineError(codes[problem.code] ?? "unavailable", problem.detail, problem.retryMs);
}
