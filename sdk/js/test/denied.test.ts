import { afterAll, expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import type { Change } from "../src/storage/storage.js";
import { Network } from "./support/network.js";
import { say } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());

test("a post that was reported denied is not saved after a power cut", async () => {
  // `durable` has what Storage promises to keep: all up to the last synced write.
  const durable = new MemoryStorage();
  const unsynced: Change[] = [];
  class Device extends MemoryStorage {
    override async write(changes: readonly Change[], sync: boolean) {
      await super.write(changes, sync);
      unsynced.push(...changes);
      if (sync) await durable.write(unsynced.splice(0), true);
    }
  }
  const grant = (identity: string) => network.grant("ann", identity, { prefix: "open/" });
  const before = await network.client("ann", { storage: new Device(), grant });
  const post = await before.send("closed/club", "denied");
  await expect(post.saved).rejects.toMatchObject({ code: "denied" });
  expect(post.maybeSaved).toBe(false);
  await before.close();

  await say(await network.client("ann", { storage: durable }), "closed/club", ["next"]);
  expect(await network.texts("closed/club")).toEqual(["next"]);
});
