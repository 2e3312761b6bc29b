import { expect, test } from "vitest";
import { Budget } from "../src/connection/budget.js";

test.each([
  [0, 600, 600],
  [300, 30, 65],
  [1200, 6, 15],
])("with a slack of %i ms a minute of suspicion causes %i to %i pings, and leaves a dial", (slackMs, least, most) => {
  const budget = new Budget(() => 0.5);
  let pings = 0;
  for (let now = 0; now < 60_000; now += 100) {
    if (!budget.allowsPing(now, slackMs)) continue;
    budget.payForPings(now, 1, slackMs);
    pings++;
    expect(budget.allowsDial(now, 0)).toBe(true);
  }
  expect(pings).toBeGreaterThanOrEqual(least);
  expect(pings).toBeLessThanOrEqual(most);
});
