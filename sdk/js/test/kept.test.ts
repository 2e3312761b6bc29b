import { expect, onTestFinished, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Network } from "./support/network.js";
import { incompressible, listen, say } from "./support/talk.js";

test("a catch-up that is cut short leaves the messages before the cursor stored", async () => {
  const network = await Network.start({ shards: 1 });
  onTestFinished(() => network.stop());
  const options = { storage: new MemoryStorage(), keep: 2 };
  const [writer, before] = [await network.client("ada"), await network.client("bob", options)];
  await say(writer, "talk", ["one", "two"]);
  listen(before, "talk", { start: "beginning" });
  await expect.poll(() => before.stored("talk")).toHaveLength(2);
  await before.close();
  await say(writer, "talk", incompressible(100, 20_000).payloads);

  const after = await network.client("bob", options);
  let reached = 0;
  const subscription = after.subscribe("talk", (event) => {
    if (event.kind !== "messages") return;
    reached = event.messages.at(-1)?.seq ?? 0;
    void subscription.close();
  });
  await expect.poll(() => reached).toBeGreaterThan(0);
  await after.close();
  expect(reached).toBeLessThan(100);
  const stored = await (await network.client("bob", options)).stored("talk", 2);
  expect(stored.map(({ seq }) => seq)).toEqual([reached - 1, reached]);
});
