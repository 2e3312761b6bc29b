import { expect, test } from "vitest";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

const SEEDS = [0, 1, 2, 3];

/** Has a client that has had its two links come back to changed bridges. */
function comeBack(seed: number, port: Stage["sendersPort"], sending: boolean, conducts: Record<string, string>) {
  return inVirtualTime(seed, async () => {
    const stage = Object.assign(new Stage(), { hasMap: true, sendersPort: port });
    await stage.start();
    await sleep(8000);
    stage.setOnline(false);
    await sleep(500);
    for (const [bridge, is] of Object.entries(conducts)) stage.change(bridge, is, 0);
    Object.assign(stage, { sending, events: [] }).setOnline(true);
    const began = performance.now();
    await sleep(8000);
    const times = (pattern: RegExp) =>
      stage.events.filter(({ text }) => pattern.test(text)).map(({ at }) => at - began);
    return { backMs: times(/^links [ABC]/)[0], shortcuts: times(/^shortcut/).length };
  });
}

const THRONGED = { A: "thronged", B: "thronged", C: "thronged" };

test.each(SEEDS)("a client with a post passes a crowd at once (seed %i)", async (seed) => {
  const { backMs, shortcuts } = await comeBack(seed, "open", true, THRONGED);
  expect(backMs).toBeLessThan(200);
  // The stage answers no post, so the second is for a standby.
  expect(shortcuts).toBe(2);
});

test("no shortcut is dialled without a post, or to a bridge that has named no port", async () => {
  expect(await comeBack(0, "open", false, THRONGED)).toEqual({ backMs: undefined, shortcuts: 0 });
  expect(await comeBack(0, "none", true, THRONGED)).toEqual({ backMs: undefined, shortcuts: 0 });
});

test.each(SEEDS)("a firewall that drops shortcuts delays no other dial (seed %i)", async (seed) => {
  expect((await comeBack(seed, "blocked", true, {})).backMs).toBeLessThan(200);
  expect((await comeBack(seed, "blocked", true, { A: "frozen", C: "frozen" })).backMs).toBeLessThan(1300);
});

test("in an outage, shortcuts are 3 s apart", async () => {
  expect((await comeBack(0, "open", true, { A: "dead", B: "dead", C: "dead" })).shortcuts).toBe(3);
});
