import { expect, test } from "vitest";
import { Sweep } from "../../../web/src/sweep.js";
import type { ChannelEvent, Head } from "../src/index.js";

const head = (epoch: number, seq: number, time: number, posts: number) => ({ epoch, seq, time, posts }) as Head;

test.each([
  ["a force has given a deletion a seq that the device has stored", head(1, 4, 900, 2), false],
  ["a rollback has done so", head(0, 4, 900, 2), false],
  ["a force has lost one deletion, and another has followed", head(1, 7, 900, 6), false],
  ["a rollback has done so, and the watch was reset", head(0, 7, 900, 6), true],
  ["a rollback has taken the clocks back too", head(0, 4, 400, 2), true],
])("a closed room catches up once if %s", (_, next, reset) => {
  const runs: ((event: ChannelEvent) => void)[] = [];
  const sweep = new Sweep(
    (afterEach) => {
      runs.push(afterEach);
      return { ready: Promise.resolve(), close: () => undefined };
    },
    () => undefined,
  );
  const stored = head(0, 5, 500, 4);
  sweep.runIfDue(stored, stored);
  expect(runs).toHaveLength(0);
  if (reset) sweep.forget();
  sweep.runIfDue(next, stored);
  runs[0]?.({ kind: "caught-up" } as ChannelEvent);
  sweep.runIfDue(next, stored);
  expect(runs).toHaveLength(1);
});
