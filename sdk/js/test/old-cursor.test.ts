import { expect, onTestFinished, test } from "vitest";
import { Archive } from "../src/archive.js";
import { MemoryStorage } from "../src/index.js";
import { under } from "../src/storage.js";
import { Writer } from "../src/writer.js";
import { Network } from "./support/network.js";
import { listen, say } from "./support/talk.js";

test("a cursor that was stored without its time gets it from the first bridge that it meets", async () => {
  const network = await Network.start();
  onTestFinished(() => network.stop());
  const storage = new MemoryStorage();
  const [receipt] = await say(await network.client("talker"), "club", ["old"]);
  for (const forgetTime of [true, false]) {
    const client = await network.client("phone", { storage });
    await listen(client, "club").ready;
    await client.close();
    if (forgetTime) await storage.write([{ clear: under("time/") }]);
  }
  expect(await new Archive(new Writer(storage), 10).place("club")).toMatchObject({ seq: 1, time: receipt?.time });
});
