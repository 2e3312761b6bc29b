import { expect, test } from "vitest";
import type { Change } from "../src/storage/storage.js";
import { Disk } from "./model/disk.js";
import { Model } from "./model/model.js";
import { sleep } from "./support/one-fault.js";
import { listen, say } from "./support/talk.js";

class SlowDisk extends Disk {
  writeMs = 0;

  override async write(changes: readonly Change[]): Promise<void> {
    if (this.writeMs > 0) await sleep(this.writeMs);
    return super.write(changes);
  }
}

/** Whether a reader gets the post behind a deletion within 5 s, if each write to its storage takes some time. */
async function isOnTime(writeMs: number): Promise<boolean> {
  let onTime = false;
  await Model.play({}, async (model) => {
    const storage = new SlowDisk();
    const [writer, heard] = [await model.client("writer"), listen(await model.client("reader", { storage }), "club")];
    await heard.ready;
    const [receipt] = await say(writer, "club", ["a typo"]);
    await sleep(3000);
    storage.writeMs = writeMs;
    await (await writer.delete("club", receipt?.id ?? "")).saved;
    await say(writer, "club", ["next"]);
    await sleep(5000);
    [onTime, storage.writeMs] = [heard.texts.includes("next"), 0];
  });
  return onTime;
}

test("a deletion holds no channel up", async () => {
  expect(await isOnTime(100)).toBe(true);
});

// A known issue: see journal/bugs/typescript-slow-storage-holds-channel.md.
test.fails("a deletion holds no channel up, though the storage is slow", async () => {
  expect(await isOnTime(6000)).toBe(true);
});
