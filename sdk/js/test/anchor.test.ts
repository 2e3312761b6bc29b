import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import type { Link } from "../src/connection/link.js";
import { Watchdog } from "../src/connection/watchdog.js";
import { Archive } from "../src/device/archive.js";
import { Writer } from "../src/device/writer.js";
import { ShardlineError } from "../src/errors.js";
import { Code, type Read, SpansSchema } from "../src/gen/wire_pb.js";
import type { NetworkMap } from "../src/protocol/netmap.js";
import { Reads } from "../src/reading/reads.js";
import { Subscriptions } from "../src/reading/subscriptions.js";
import { MemoryStorage } from "../src/storage/memory.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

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
    knowsTime: true,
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

test("a start that is fixed in a lapse after a sleep is neither ahead nor as old as the sleep", () =>
  inVirtualTime(0, async () => {
    const [asked, events] = [[] as Read[], [] as string[]];
    const send: Link["send"] = (frame) => {
      if (frame.case === "read") asked.push(frame.value as Read);
    };
    let sleptMs = 3_600_000;
    const uplink = {
      primary: undefined as Link | undefined,
      map: { epochOf: () => 0 } as unknown as NetworkMap,
      grants: { stall: new ShardlineError("unavailable", "the backend is down") } as never,
      knowsTime: true,
      steadyMs: () => Date.now() - sleptMs,
      watchdog: new Watchdog(),
    };
    const archive = new Archive(new Writer(new MemoryStorage()), 10);
    const subscriptions = new Subscriptions(uplink, new Reads(), archive, { wake() {}, progress() {} });
    const pass = async (ticks: number) => {
      for (let i = 0; i < ticks; i++, await sleep(1000)) subscriptions.tick(performance.now());
    };
    const calledMs = Date.now();
    subscriptions.add("club", ({ kind }) => void events.push(kind), {});
    await pass(30);
    expect(events).toEqual(["stalled"]);
    uplink.primary = { welcomed: false, send } as Link;
    await pass(1);
    [uplink.primary.welcomed, sleptMs] = [true, 0];
    await pass(1);
    const earlyMs = calledMs - Buffer.from(asked[0]?.queries[0]?.beforeId ?? []).readUIntBE(0, 6);
    expect([earlyMs >= 0, earlyMs <= 15_000]).toEqual([true, true]);
  }));
