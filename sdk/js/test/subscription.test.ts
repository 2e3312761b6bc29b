import { expect, test } from "vitest";
import { Archive } from "../src/device/archive.js";
import { Writer } from "../src/device/writer.js";
import { Delivery } from "../src/reading/subscription.js";
import { MemoryStorage } from "../src/storage/memory.js";

test("a handler may wait for its own subscription to be ready", async () => {
  const heard: string[] = [];
  const archive = new Archive(new Writer(new MemoryStorage()), 10);
  const delivery: Delivery = new Delivery(
    "club",
    async (event) => {
      await delivery.ready;
      heard.push(event.kind);
    },
    archive,
    { stored() {}, stalled() {}, ended() {} },
  );
  delivery.caughtUp();
  delivery.placed({ seq: 0, epoch: 0 }, false);
  await expect.poll(() => heard).toEqual(["caught-up"]);
});
