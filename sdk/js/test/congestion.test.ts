import { expect, test } from "vitest";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

/** Has some bridges fall silent after beats that come so late. Returns when the client first dials, and moves. */
function afterLateBeat(lateness: number | number[], silent: string[], sending = false, hinted = false) {
  return inVirtualTime(0, async () => {
    const stage = Object.assign(new Stage(), { hasMap: true });
    await stage.start();
    await sleep(6000);
    for (const lateMs of [lateness].flat())
      stage.tell("A", { case: "beat", value: { timeMs: BigInt(Date.now() - lateMs) } });
    if (hinted) await sleep(20).then(() => stage.hint("B", "A"));
    for (const bridge of silent) stage.change(bridge, "unreachable", 0);
    Object.assign(stage, { sending, events: [] });
    const began = performance.now();
    await sleep(15_000);
    const first = (pattern: RegExp) => (stage.events.find(({ text }) => pattern.test(text))?.at ?? Infinity) - began;
    return { dialMs: first(/^dial/), moveMs: first(/^links [BC]/) };
  });
}

test("a client whose own link has a queue adds no handshake to it for some seconds", async () => {
  const { dialMs, moveMs } = await afterLateBeat(800, ["A", "B"]);
  expect(dialMs).toBeGreaterThan(9000);
  expect(moveMs).toBeLessThan(10_500);
});

test("a late word delays neither a sender, nor a move to a standby that answers promptly", async () => {
  expect(await afterLateBeat(800, ["A", "B"], true)).toEqual(await afterLateBeat(0, ["A", "B"], true));
  expect(await afterLateBeat(800, ["A"])).toEqual(await afterLateBeat(0, ["A"]));
});

test("a late word does not delay a move that another seat calls for", async () => {
  expect((await afterLateBeat(800, ["A"], false, true)).moveMs).toBeLessThan(500);
});

test.each([
  [300, 4400],
  [800, 9000],
])("a sender behind a queue of %i ms that stands adds no handshake to it", async (lateMs, borneMs) => {
  const { dialMs, moveMs } = await afterLateBeat([lateMs, lateMs], ["A", "B"], true);
  expect(dialMs).toBeGreaterThan(borneMs);
  expect(moveMs).toBeLessThan(borneMs + 1500);
});

test("a queue that stands delays no move from a failed bridge", async () => {
  expect(await afterLateBeat([800, 800], ["A"], true)).toEqual(await afterLateBeat(0, ["A"], true));
  expect((await afterLateBeat([800, 800], ["A"], true, true)).moveMs).toBeLessThan(500);
});
