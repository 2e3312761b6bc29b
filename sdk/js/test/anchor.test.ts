import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import type { Link } from "../src/connection/link.js";
import { Watchdog } from "../src/connection/watchdog.js";
import { Archive } from "../src/device/archive.js";
import { Writer } from "../src/device/writer.js";
import { Code, type Read, SpansSchema } from "../src/gen/wire_pb.js";
import type { NetworkMap } from "../src/protocol/netmap.js";
import { Reads } from "../src/reading/reads.js";
import { Subscriptions } from "../src/reading/subscriptions.js";
import { MemoryStorage } from "../src/storage/memory.js";

test("a step of the device's clock does not put a stalled subscription's start ahead", async () => {
  const trueMs = 1_700_000_000_000;
  const asked: Read[] = [];
  const send: Link["send"] = (frame) => {
    if (frame.case === "read") asked.push(frame.value as Read);
  };
  const uplink = {
    primary: { welcomed: true, send } as Link,
    map: { epochOf: () => 0 } as unknown as NetworkMap,
    grants: {} as never,
    networkMs: () => trueMs + 3_600_000,
    steadyMs: () => trueMs,
    watchdog: new Watchdog(),
  };
  const reads = new Reads();
  const archive = new Archive(new Writer(new MemoryStorage()), 10);
  const subscriptions = new Subscriptions(uplink, reads, archive, { wake() {}, progress() {} });
  subscriptions.add("club", () => {}, {});
  const failUntilAnchored = () => {
    subscriptions.tick(Infinity);
    const read = asked.at(-1);
    reads.takeSpans(create(SpansSchema, { id: read?.id, spans: [{ problem: { code: Code.UNAVAILABLE } }] }));
    reads.cancelAll("the link was lost");
    return read?.queries[0]?.beforeId;
  };
  await expect.poll(failUntilAnchored, { timeout: 30_000 }).toBeDefined();
  const bound = Buffer.from(asked.at(-1)?.queries[0]?.beforeId ?? []);
  expect(bound.readUIntBE(0, 6)).toBeLessThanOrEqual(trueMs);
});
