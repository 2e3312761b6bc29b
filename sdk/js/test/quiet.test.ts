import { expect, test } from "vitest";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

async function idle(): Promise<Stage> {
  const stage = new Stage();
  stage.change("A", "quiet", 0);
  await stage.start();
  await sleep(20_000);
  [stage.events, stage.frameTimes] = [[], []];
  return stage;
}

test("an idle client has under 1,000 bursts of packets an hour", () =>
  inVirtualTime(1, async () => {
    const { frameTimes, events } = await idle();
    await sleep(360_000);
    const bursts = frameTimes.filter((at, i) => at - (frameTimes[i - 1] ?? 0) > 100).length;
    expect(bursts).toBeGreaterThan(90);
    expect(bursts).toBeLessThan(100);
    expect(events).toEqual([]);
  }));

test.each([["A"], ["A", "B"]])("it is served again within 5 s if its paths break just after a beat: %s", (...broken) =>
  inVirtualTime(1, async () => {
    const stage = await idle();
    while (stage.frameTimes.length === 0) await sleep(10);
    for (const bridge of broken) stage.change(bridge, "frozen", 0);
    await sleep(4800);
    expect(stage.events.at(-1)?.text).toBe(`links ${"ABC"[broken.length]} -`);
  }),
);

test("a frame that is no beat does not put off the next, which a watched head may be waiting for", () =>
  inVirtualTime(1, async () => {
    const stage = await idle();
    while (stage.frameTimes.length === 0) await sleep(10);
    await sleep(1500);
    stage.tell("A", { case: "readEnd", value: {} });
    await sleep(50);
    stage.change("A", "frozen", 0);
    await sleep(3250);
    expect(stage.events.at(-1)?.text).toBe("links B -");
  }));

test.each([40, 60, 100, 200])("with both paths broken, it can read from the third seat in 5 s at %i ms", (rttMs) =>
  inVirtualTime(1, async () => {
    const stage = new Stage(rttMs);
    const links = () =>
      stage.events
        .filter(({ text }) => text.startsWith("links"))
        .at(-1)
        ?.text.split(" ") ?? [];
    stage.change("A", "quiet", 0);
    await stage.start();
    await sleep(16_000);
    stage.frameTimes = [];
    while (stage.frameTimes.length === 0) await sleep(10);
    const broken = links().slice(1);
    expect(broken).not.toContain("-");
    for (const bridge of broken) stage.change(bridge, "frozen", 0);
    await sleep(5000 - rttMs);
    expect([...broken, "-"]).not.toContain(links()[1]);
  }),
);
