import { expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { under } from "../src/storage/storage.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, say } from "./support/talk.js";

test("a channel that is forgotten leaves nothing in the storage, and is then new to the device", () =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    const keys = async () => (await storage.last(under(""), Infinity)).map(([key]) => key);
    const client = await model.client("phone", { storage });
    await listen(client, "kept").ready;
    const before = await keys();
    let handled = 0;
    await client.subscribe("left ✓", (event) => event.kind === "messages" && sleep(++handled * 100)).ready;
    await say(client, "left ✓", ["one"]);
    await until(() => handled > 0);
    expect(await client.storedChannels()).toEqual(["kept", "left ✓"]);

    // Its handler is still running, and will then store the cursor.
    await client.forget("left ✓");
    expect([await keys(), await client.storedChannels()]).toEqual([before, ["kept"]]);

    for (let round = 0; round < 2; round++) {
      const heard = listen(client, "left ✓", { start: "beginning" });
      await until(() => heard.texts.length > 0);
      expect(heard.texts).toEqual(["one"]);
      void client.forget("left ✓");
    }
  }));
