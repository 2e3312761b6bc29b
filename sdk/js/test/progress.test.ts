import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import type { Link } from "../src/connection/link.js";
import { Watchdog } from "../src/connection/watchdog.js";
import { Archive } from "../src/device/archive.js";
import { Writer } from "../src/device/writer.js";
import { SpansSchema } from "../src/gen/wire_pb.js";
import type { NetworkMap } from "../src/protocol/netmap.js";
import { Reads } from "../src/reading/reads.js";
import { type Progress, Subscriptions } from "../src/reading/subscriptions.js";
import { MemoryStorage } from "../src/storage/memory.js";

const mapOf = (epoch: number) => ({ epochOf: () => epoch }) as unknown as NetworkMap;

test.each(["retention", "a force"])("a catch-up's progress ends when %s takes the rest away", async (cause) => {
  let [asked, progress]: [bigint?, Progress?] = [];
  const send: Link["send"] = (frame) => {
    if (frame.case === "read") asked = frame.value.id;
  };
  const uplink = {
    primary: { welcomed: true, send } as Link,
    map: mapOf(0),
    grants: {} as never,
    knowsTime: true,
    steadyMs: Date.now,
    watchdog: new Watchdog(),
  };
  const reads = new Reads();
  const subscriptions = new Subscriptions(uplink, reads, new Archive(new Writer(new MemoryStorage()), 10), {
    wake() {},
    progress(report) {
      progress = report;
    },
  });
  const answer = async (span: object) => {
    asked = undefined;
    await expect.poll(() => subscriptions.tick(Infinity) ?? asked).toBeDefined();
    reads.takeSpans(create(SpansSchema, { id: asked, spans: [span] }));
    reads.cancelAll("the link was lost");
  };
  subscriptions.add("club", () => {}, { start: "beginning" });
  await answer({ through: 100n });
  expect(progress).toEqual({ done: 0, total: 100 });
  if (cause === "retention") await answer({ after: { seq: 100n }, through: 100n, expiredThrough: 100n });
  else {
    uplink.map = mapOf(1);
    subscriptions.mapChanged(uplink.map);
    await answer({ epoch: 1 });
  }
  await expect.poll(() => progress?.done === progress?.total, { timeout: 5000 }).toBe(true);
});
