import { expect, test } from "vitest";
import { Code } from "../src/gen/wire_pb.js";
import { Sending } from "./support/sending.js";

const STEP_MS = 20;

/** Posts once to a home that refuses everything for a minute. */
function postOverBudget() {
  const seen = { refusals: 0, endedAt: Number.POSITIVE_INFINITY };
  const attempts: bigint[] = [];
  const end = () => {
    seen.endedAt = s.now;
  };
  const s: Sending = new Sending({ attempt: (_, terms) => attempts.push(terms.attempt), saved: end, failed: end });
  s.post("c", "k");
  for (; s.now < 60_000; s.now += STEP_MS) {
    s.tick();
    for (const attempt of attempts.splice(0)) {
      seen.refusals++;
      s.ack({ attempt, problem: { code: Code.OVERLOADED, retryMs: 1000 } });
    }
  }
  return seen;
}

test("a home that is over its budget refuses a post's attempts", () => {
  expect(postOverBudget().refusals).toBeGreaterThan(0);
});

// A known issue: see journal/bugs/K23.md.
test.fails("a post ends within 13 s while the network is over its budget", () => {
  expect(postOverBudget().endedAt).toBeLessThanOrEqual(13_000);
});
