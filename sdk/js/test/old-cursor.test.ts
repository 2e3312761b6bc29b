import { expect, onTestFinished, test } from "vitest";
import { Archive } from "../src/device/archive.js";
import { Writer } from "../src/device/writer.js";
import { MemoryStorage } from "../src/index.js";
import { under } from "../src/storage/storage.js";
import { Network } from "./support/network.js";
import { listen, say } from "./support/talk.js";

test("a cursor that was stored without its time is reset once, and then has one", async () => {
  const network = await Network.start();
  onTestFinished(() => network.stop());
  const storage = new MemoryStorage();
  const [receipt] = await say(await network.client("talker"), "club", ["old"]);
  const runs = [];
  for (const forgetTime of [true, false, false]) {
    const client = await network.client("phone", { storage });
    const heard = listen(client, "club");
    await expect.poll(() => heard.others.at(-1)?.kind).toBe("caught-up");
    await client.close();
    runs.push([...heard.others.map(({ kind }) => kind), ...heard.texts]);
    if (forgetTime) await storage.write([{ clear: under("time/") }]);
  }
  expect(runs).toEqual([["caught-up"], ["reset", "caught-up", "old"], ["caught-up"]]);
  expect(await new Archive(new Writer(storage), 10).place("club")).toMatchObject({ seq: 1, time: receipt?.time });
});
