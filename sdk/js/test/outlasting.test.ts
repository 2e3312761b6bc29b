import { expect, test } from "vitest";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

const ALL = ["A", "B", "C", "seed"];
const SEEDS = [0, 1, 2, 3];

async function timeToAttach(stage: Stage): Promise<number> {
  const began = performance.now();
  const fresh = () => stage.events.some(({ at, text }) => at >= began && /^links [ABC]/.test(text));
  while (!fresh() && performance.now() < began + 30_000) await sleep(20);
  return performance.now() - began;
}

test.each(["dead", "unreachable"])("a client without a grant asks for one when its network is back: %s", async (is) => {
  for (const seed of SEEDS) {
    const tookMs = await inVirtualTime(seed, async () => {
      const stage = Object.assign(new Stage(), { hasMap: true, backendDown: true });
      for (const bridge of ALL) stage.change(bridge, is, 0);
      await stage.start();
      await sleep(45_000 + 1300 * seed);
      for (const bridge of ALL) stage.change(bridge, "well", 0);
      stage.backendDown = false;
      return timeToAttach(stage);
    });
    // The stage repeats no SYN, so a dial that has left in the cut runs out first.
    expect(tookMs).toBeLessThan(is === "dead" ? 3000 : 6500);
  }
});

test("while only its backend is down, a client visits a bridge twice a minute", async () => {
  const dials = await inVirtualTime(0, async () => {
    const stage = Object.assign(new Stage(), { hasMap: true, backendDown: true });
    await stage.start();
    await sleep(65_000);
    return stage.events.filter(({ text }) => text === "dial seed").length;
  });
  expect(dials).toBe(3);
});

test.each(["dead", "frozen"])("a client whose address changes beside a %s seat is back in time", async (is) => {
  for (const seed of SEEDS) {
    const tookMs = await inVirtualTime(seed, async () => {
      const stage = Object.assign(new Stage(), { hasMap: true });
      await stage.start();
      await sleep(6000);
      for (const bridge of ALL) stage.change(bridge, "unreachable", 0);
      await sleep(3000 + 700 * seed);
      for (const bridge of ALL) stage.change(bridge, bridge === "C" ? is : "well", 0);
      const began = performance.now();
      const lost = [stage.uplink?.primary, stage.uplink?.standby];
      while (!stage.uplink?.primary?.welcomed || lost.includes(stage.uplink.primary)) await sleep(20);
      return performance.now() - began;
    });
    expect(tookMs).toBeLessThanOrEqual(3060);
  }
});
