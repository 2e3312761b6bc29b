import { create } from "@bufbuild/protobuf";
import { afterEach, beforeAll, beforeEach, expect, test, vi } from "vitest";
import { Upload } from "../src/connection/upload.js";
import { Writer } from "../src/device/writer.js";
import { AckSchema, Code } from "../src/gen/wire_pb.js";
import { MemoryStorage } from "../src/index.js";
import type { Outgoing } from "../src/protocol/frames.js";
import { Salts } from "../src/protocol/salts.js";
import { loadSha256 } from "../src/protocol/sha256.js";
import { Outbox } from "../src/sending/outbox.js";

const DAY_MS = 86_400_000;
const MONTH_MS = 30 * DAY_MS;

beforeAll(loadSha256);
beforeEach(() => void vi.useFakeTimers({ toFake: ["performance", "setTimeout"] }));
afterEach(() => void vi.useRealTimers());

/** An outbox whose link looks open and never answers. The device's clock has moved a month since the last beat. */
class Device {
  steadyOffsetMs = 0;
  clockOffsetMs = MONTH_MS;
  attempts = 0;
  lastSend?: { attempt?: bigint; doubtedMs?: bigint; content?: { level?: number } };
  /** What a read of the channel shows. */
  hasExpired = async (_: string, __: number) => false;
  retentionMs = Infinity;
  welcomed = true;
  hasMap = true;
  private readonly storage = new MemoryStorage();
  outbox = this.open();

  async restart(): Promise<void> {
    this.outbox.close();
    this.outbox = this.open();
    await this.outbox.restore();
  }

  async pass(seconds: number): Promise<void> {
    for (let tick = 0; tick < seconds * 10; tick++) {
      this.outbox.tick(performance.now());
      await vi.advanceTimersByTimeAsync(100);
    }
  }

  private open(): Outbox {
    const send = (frame: Outgoing) => {
      if (frame.case === "send") [this.attempts, this.lastSend] = [this.attempts + 1, frame.value];
    };
    const link = { welcomed: true, upload: new Upload(), rttMs: 2, toldOffsetMs: 0, send };
    const primary = () => (this.welcomed ? link : undefined);
    const map = () =>
      this.hasMap ? { home: () => 0, epochOf: () => 0, retentionMs: () => this.retentionMs } : undefined;
    const uplink = {
      get primary() {
        return primary();
      },
      get map() {
        return map();
      },
      steadyMs: (now: number) => now + this.steadyOffsetMs,
      networkMs: () => performance.now() + this.clockOffsetMs,
      grants: {},
      queueMs: () => 0,
    };
    const signer = {
      identity: { sign: async () => new Uint8Array(), salts: new Salts(new Uint8Array(32)) },
      network: { bytes: new Uint8Array(32) },
    };
    const hasExpired = (channel: string, sinceMs: number) => this.hasExpired(channel, sinceMs);
    return new Outbox(uplink as never, new Writer(this.storage), signer as never, () => {}, undefined, hasExpired);
  }
}

test.for([
  { cause: "a sleep", networkMs: MONTH_MS, restarts: true },
  { cause: "a sleep", networkMs: MONTH_MS, restarts: false },
  { cause: "a step of the clock", networkMs: 0, restarts: false },
])("a write made just after $cause is sent once a beat has come (restart: $restarts)", async (history) => {
  const device = new Device();
  await device.outbox.addWrite("club", "mood", new Uint8Array(1), {});
  await device.pass(1);
  if (history.restarts) await device.restart();
  [device.steadyOffsetMs, device.clockOffsetMs, device.attempts] = [history.networkMs, history.networkMs, 0];
  await device.pass(10);
  expect(device.attempts).toBeGreaterThan(0);
  expect(device.outbox.posts).toHaveLength(1);
});

test.for([
  { cause: "a sleep", before: false, networkMs: 65_000, restarts: false },
  { cause: "a sleep", before: false, networkMs: 65_000, restarts: true },
  { cause: "a step of the clock", before: false, networkMs: 0, restarts: false },
  { cause: "a step of the clock", before: true, networkMs: 0, restarts: false },
])("$cause does not age a new post (made before: $before, restart: $restarts)", async (history) => {
  const device = new Device();
  [device.retentionMs, device.clockOffsetMs] = [60_000, history.before ? 0 : 65_000];
  await device.outbox.add("dm/a", "good morning");
  await device.pass(1);
  device.clockOffsetMs = 65_000;
  await device.pass(1);
  if (history.restarts) await device.restart();
  [device.steadyOffsetMs, device.clockOffsetMs, device.attempts] = [history.networkMs, history.networkMs, 0];
  await device.pass(5);
  expect([device.attempts > 0, device.lastSend?.doubtedMs, device.outbox.posts.length]).toEqual([true, 0n, 1]);
});

test.for([
  { left: true, restarts: true, awayMs: 3_600_000, repeats: false },
  { left: true, restarts: false, awayMs: 3_600_000, repeats: false },
  { left: true, restarts: true, awayMs: 3_000_000, repeats: true },
  { left: false, restarts: true, awayMs: MONTH_MS, repeats: true },
  { left: false, restarts: false, awayMs: MONTH_MS, repeats: true },
])("a post is sent unless it may have expired (left: $left, restart: $restarts, away: $awayMs)", async (history) => {
  const device = new Device();
  [device.clockOffsetMs, device.retentionMs, device.welcomed] = [0, 3_600_000, history.left];
  await device.outbox.add("dm/a", "pay 100");
  await device.pass(1);
  if (history.restarts) await device.restart();
  const [post] = device.outbox.posts;
  [device.steadyOffsetMs, device.clockOffsetMs] = [history.awayMs, history.awayMs];
  [device.attempts, device.welcomed] = [0, true];
  await device.pass(10);
  expect(device.attempts > 0).toBe(history.repeats);
  const failure = { state: "failed", maybeSaved: true, error: { code: "cancelled" } };
  expect(post).toMatchObject(history.repeats ? { maybeSaved: false } : failure);
});

test.for([
  { hasMap: false, leaves: false },
  { hasMap: true, leaves: false },
  { hasMap: false, leaves: true },
])(
  "an offline post under an unknown retention is sent unless it has left (map: $hasMap, left: $leaves)",
  async (history) => {
    const device = new Device();
    [device.clockOffsetMs, device.welcomed, device.hasMap] = [0, false, history.hasMap];
    await device.outbox.add("dm/a", "hello");
    [device.hasMap, device.retentionMs, device.welcomed] = [true, 3_600_000, history.leaves];
    await device.pass(1);
    await device.restart();
    [device.steadyOffsetMs, device.clockOffsetMs, device.attempts, device.welcomed] = [DAY_MS, DAY_MS, 0, true];
    await device.pass(10);
    expect([device.attempts > 0, device.outbox.posts.length]).toEqual(history.leaves ? [false, 0] : [true, 1]);
  },
);

test.for([
  { pausedMs: 3_000_000, restarts: false, repeats: true },
  { pausedMs: 3_600_000, restarts: false, repeats: false },
  { pausedMs: 3_600_000, restarts: true, repeats: false },
])("a tab's repeated post ages from its call (pause: $pausedMs, restart: $restarts)", async (history) => {
  const device = new Device();
  [device.steadyOffsetMs, device.retentionMs, device.welcomed] = [MONTH_MS, 3_600_000, false];
  const tabCall = { calledAt: Date.now() - history.pausedMs, late: true, repeated: true };
  await device.outbox.add("dm/a", "pay 100", { tabCall });
  if (history.restarts) await device.restart();
  const [post] = device.outbox.posts;
  device.welcomed = true;
  await device.pass(1);
  expect([Number(device.lastSend?.doubtedMs) > 0, post?.maybeSaved]).toEqual([history.repeats, !history.repeats]);
});

test("posts that only waited behind others are sent after the retention", async () => {
  const device = new Device();
  [device.clockOffsetMs, device.retentionMs] = [0, 3_600_000];
  for (let i = 0; i < 20; i++) await device.outbox.add("dm/a", new Uint8Array(100_000));
  await device.pass(1);
  const waiting = device.outbox.posts.filter(({ state }) => state === "queued").map(({ key }) => key);
  expect(waiting.length).toBeGreaterThan(0);
  await device.restart();
  [device.steadyOffsetMs, device.clockOffsetMs] = [DAY_MS, DAY_MS];
  await device.pass(10);
  expect(device.outbox.posts.map(({ key }) => key)).toEqual(waiting);
});

test.for([false, true])(
  "a home can fail a post that a lifted retention has outlived (restart: %s)",
  async (restarts) => {
    const device = new Device();
    [device.steadyOffsetMs, device.clockOffsetMs] = [MONTH_MS, MONTH_MS];
    const madeMs = performance.now() + MONTH_MS;
    await device.outbox.add("dm/a", "pay 100");
    await device.pass(1);
    expect(device.lastSend?.doubtedMs).toBe(0n);
    [device.steadyOffsetMs, device.clockOffsetMs] = [MONTH_MS + DAY_MS, MONTH_MS + DAY_MS];
    if (restarts) await device.restart();
    const [post] = device.outbox.posts;
    await device.pass(10);
    expect(Math.abs(Number(device.lastSend?.doubtedMs) - madeMs)).toBeLessThan(2000);
    const problem = { code: Code.INVALID, outlived: true };
    device.outbox.takeAck(create(AckSchema, { attempt: device.lastSend?.attempt, problem }));
    await device.pass(1);
    expect(post).toMatchObject({ state: "failed", maybeSaved: true, error: { code: "cancelled" } });
  },
);

test("an offline post that has left is not repeated under a retention that came later", async () => {
  const device = new Device();
  [device.clockOffsetMs, device.welcomed] = [0, false];
  await device.outbox.add("dm/a", "pay 100");
  device.welcomed = true;
  await device.pass(1);
  await device.restart();
  [device.steadyOffsetMs, device.clockOffsetMs, device.retentionMs, device.attempts] = [DAY_MS, DAY_MS, 3_600_000, 0];
  await device.pass(10);
  expect(device.attempts).toBe(0);
});

test.for([true, false])("a read stands in for a bridge of 0.9.0 (the post has expired: %s)", async (expired) => {
  const device = new Device();
  [device.steadyOffsetMs, device.clockOffsetMs] = [MONTH_MS, MONTH_MS];
  const madeMs = performance.now() + MONTH_MS;
  device.hasExpired = async (_, sinceMs) => expired && sinceMs <= madeMs;
  const post = await device.outbox.add("dm/a", "pay 100");
  await device.pass(1);
  [device.steadyOffsetMs, device.clockOffsetMs, device.lastSend] = [MONTH_MS + DAY_MS, MONTH_MS + DAY_MS, undefined];
  let taken = false;
  for (let round = 0; round < 50 && !taken; round++) {
    await device.pass(0.1);
    const send = device.lastSend as Device["lastSend"];
    taken = !!send && (send.content?.level ?? 0) <= 2;
    const problem = { code: Code.UNAVAILABLE, detail: "the send needs a feature level above 2", retryMs: 1000 };
    device.outbox.takeAck(create(AckSchema, { attempt: send?.attempt, problem }));
  }
  expect([taken, post.maybeSaved]).toEqual([!expired, expired]);
});

test("a restored post that has only been refused outlasts a short retention", async () => {
  const device = new Device();
  [device.clockOffsetMs, device.retentionMs, device.welcomed] = [0, 60_000, false];
  await device.outbox.add("dm/a", "hello");
  await device.restart();
  device.welcomed = true;
  while (!device.lastSend) await device.pass(0.1);
  const problem = { code: Code.OVERLOADED, retryMs: 30_000 };
  device.outbox.takeAck(create(AckSchema, { attempt: device.lastSend.attempt, term: 1n, problem }));
  await device.pass(25);
  expect(device.outbox.posts.map(({ state }) => state)).toEqual(["waiting"]);
});

/** Returns the times at which a home saves a post, if none of its answers arrives. */
async function savedTimes(retentionMs: number, history: { restarts?: boolean; firstComesMs?: number } = {}) {
  const device = new Device();
  [device.steadyOffsetMs, device.clockOffsetMs, device.retentionMs] = [MONTH_MS, MONTH_MS, retentionMs];
  const [began, saved] = [performance.now(), [] as number[]];
  const judge = ({ doubtedMs = 0n }: NonNullable<Device["lastSend"]>) => {
    const cutoff = performance.now() - retentionMs;
    const outlived = doubtedMs > 0n && cutoff + MONTH_MS > Number(doubtedMs) - 15_000;
    if (!outlived && !saved.some((time) => began + time >= cutoff)) saved.push(performance.now() - began);
  };
  await device.outbox.add("dm/a", "pay 100");
  while (!device.lastSend) await device.pass(0.1);
  let [first, last]: Device["lastSend"][] = [device.lastSend, device.lastSend];
  if (history.restarts) await device.restart();
  for (; performance.now() - began < 20_000; await device.pass(0.1)) {
    if (first && performance.now() - began >= (history.firstComesMs ?? 0)) first = void judge(first);
    if (device.lastSend !== last) judge(device.lastSend);
    last = device.lastSend;
  }
  return saved;
}

test.for([1000, 5000, 10_000, 14_000])("a retention of %i ms has no post saved twice", async (retentionMs) => {
  for (const history of [{}, { restarts: true }, { firstComesMs: 14_900 }])
    expect(await savedTimes(retentionMs, history), JSON.stringify(history)).toHaveLength(1);
});

test("a repeat is saved under a short retention, if the first attempt is lost", async () => {
  expect(await savedTimes(10_000, { firstComesMs: Infinity })).toHaveLength(1);
});

test.for([true, false])("a young post that may have expired waits for its first attempt (saved: %s)", async (saved) => {
  const device = new Device();
  [device.steadyOffsetMs, device.clockOffsetMs, device.retentionMs] = [MONTH_MS, MONTH_MS, 2000];
  const post = await device.outbox.add("dm/a", "pay 100");
  while (device.attempts < 2) await device.pass(0.1);
  expect([Number(device.lastSend?.doubtedMs) > 0, device.lastSend?.content?.level]).toEqual([true, undefined]);
  const problem = { code: Code.INVALID, outlived: true };
  device.outbox.takeAck(create(AckSchema, { attempt: device.lastSend?.attempt, term: 1n, problem }));
  await device.pass(1);
  if (saved) device.outbox.takeAck(create(AckSchema, { attempt: 1n, term: 1n, id: new Uint8Array(26) }));
  await device.pass(16);
  expect(post).toMatchObject(saved ? { state: "saved" } : { state: "failed", maybeSaved: true });
});
