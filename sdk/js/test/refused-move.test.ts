import { expect, test } from "vitest";
import { Code } from "../src/gen/wire_pb.js";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

test.each([0, 1, 2, 3])("a client whose move is refused gets past a frozen third seat (seed %i)", (seed) =>
  inVirtualTime(seed, async () => {
    const stage = Object.assign(new Stage(), { hasMap: true });
    await stage.start();
    await sleep(8000);
    stage.change("C", "frozen", 0);
    stage.handOver("A", "B");
    while (!stage.events.some(({ text }) => text.startsWith("links B"))) await sleep(1);
    const movedAt = performance.now();
    stage.events = [];
    stage.tell("B", { case: "goodbye", value: { code: Code.OVERLOADED } });
    await sleep(5000);
    const back = stage.events.find(({ text }) => text.startsWith("links A"));
    expect((back?.at ?? Infinity) - movedAt).toBeLessThan(1500);
  }),
);
