import { expect, onTestFinished, test } from "vitest";
import { Network } from "./support/network.js";
import { sleep } from "./support/one-fault.js";
import { listen, numbered, say } from "./support/talk.js";

test("a handler that is steadily slow does not hold back a channel with a longer backlog", async () => {
  const network = await Network.start();
  onTestFinished(() => network.stop());
  const writer = await network.client("writer");
  const [slowCount, quickCount] = [40, 44];
  // Each is a page of its own.
  await say(writer, "slow", numbered("x".repeat(131_000), slowCount));
  await say(writer, "quick", numbered("x".repeat(131_000), quickCount));
  const reader = await network.client("reader");
  const seqs: number[] = [];
  let pauseMs = 800;
  reader.subscribe(
    "slow",
    async (event) => {
      if (event.kind !== "messages") return;
      await sleep(pauseMs);
      seqs.push(...event.messages.map(({ seq }) => seq));
    },
    { start: "beginning" },
  );
  const quick = listen(reader, "quick", { start: "beginning" });
  await expect.poll(() => quick.texts.length === quickCount || seqs.length >= slowCount / 2).toBe(true);
  expect(quick.texts).toHaveLength(quickCount);
  pauseMs = 0;
  await expect.poll(() => seqs).toEqual(Array.from({ length: slowCount }, (_, i) => i + 1));
});
