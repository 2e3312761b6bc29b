import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import type { Socket } from "../src/connection/link.js";
import { Code, type Send } from "../src/gen/wire_pb.js";
import { type Client, MemoryStorage, type Post } from "../src/index.js";
import { encodeFrame, FrameReader, type Outgoing } from "../src/protocol/frames.js";
import { msSinceSalt, Salts } from "../src/protocol/salts.js";
import { draftKey } from "../src/sending/drafts.js";
import { Entry } from "../src/sending/post.js";
import { Riders } from "../src/sending/riders.js";
import { WriteOrder } from "../src/state/order.js";
import { encodeWrite } from "../src/state/write.js";
import { Deferred } from "../src/util/deferred.js";
import { Network } from "./support/network.js";

let network: Network;
let reader: Client;
beforeAll(async () => {
  network = await Network.start();
  await network.liftLimits();
  reader = await network.client("reader");
});
afterAll(() => network.stop());

const FATES = ["saved", "invalid", "answer lost", "attempt lost"] as const;
type Fate = (typeof FATES)[number];

interface Plan {
  readonly fate: Fate;
  /** Resolves once the loss has happened. */
  readonly met: Deferred<void>;
}

/** A device whose links give each try of a write the fate that was planned for it. */
class Device {
  client!: Client;
  private readonly storage = new MemoryStorage();
  private next: Plan = { fate: "saved", met: new Deferred() };
  /** A try keeps its salt. */
  private readonly plans = new Map<string, Plan>();

  constructor(private readonly user: string) {}

  async restart(): Promise<void> {
    await this.client?.close();
    this.plans.clear();
    const planOf = ({ content }: Send) => {
      const salt = String(content?.salt);
      const plan = this.plans.get(salt) ?? this.next;
      this.plans.set(salt, plan);
      return plan;
    };
    const Lossy = class extends LossySocket {
      constructor(url: string) {
        super(url, planOf);
      }
    };
    this.client = await network.client(this.user, { storage: this.storage, WebSocket: Lossy });
  }

  /** An empty value clears. A try that loses something is cancelled. */
  async write(channel: string, key: string, value: string, fate: Fate = "saved"): Promise<void> {
    const { client } = this;
    const met = new Deferred<void>();
    this.next = { fate, met };
    const write = await (value
      ? client.setState(channel, "mood", value, { key })
      : client.clearState(channel, "mood", { key }));
    if (fate === "saved") await write.saved;
    else if (fate === "invalid") await expect(write.saved).rejects.toMatchObject({ code: "invalid" });
    else expect(await met.promise.then(() => client.cancel(write))).toBe("maybe-saved");
  }
}

class LossySocket implements Socket {
  binaryType = "arraybuffer";
  private readonly real: WebSocket;
  private readonly outgoing = new FrameReader();
  private readonly unanswerable = new Map<bigint, Plan>();
  private deliver = (_: Outgoing) => {};

  constructor(
    url: string,
    private readonly planOf: (send: Send) => Plan,
  ) {
    this.real = new WebSocket(url);
  }

  addEventListener(type: "message" | "close" | "error", listener: (event: { data: unknown }) => void): void {
    if (type !== "message") return void this.real.on(type, listener);
    const incoming = new FrameReader();
    this.deliver = (frame) => listener({ data: encodeFrame(frame).buffer });
    this.real.on("message", (data: Buffer) => {
      for (const frame of incoming.take(new Uint8Array(data))) {
        const isReceipt = frame.case === "ack" && frame.value.id.length > 0;
        const plan = isReceipt ? this.unanswerable.get(frame.value.attempt) : undefined;
        if (plan) plan.met.resolve();
        else this.deliver(frame);
      }
    });
  }

  send(data: Uint8Array): void {
    for (const frame of this.outgoing.take(data)) {
      if (frame.case !== "send" || this.passes(frame.value)) this.real.send(encodeFrame(frame));
    }
  }

  close(): void {
    this.real.terminate();
  }

  private passes(send: Send): boolean {
    const [plan, { attempt, content }] = [this.planOf(send), send];
    // No lost attempt is still on its way, so none need be waited out.
    if (content?.behind?.lapsesMs) content.behind = undefined;
    if (plan.fate === "answer lost") this.unanswerable.set(attempt, plan);
    if (plan.fate === "attempt lost") plan.met.resolve();
    if (plan.fate === "invalid")
      queueMicrotask(() => this.deliver({ case: "ack", value: { attempt, problem: { code: Code.INVALID } } }));
    return plan.fate === "saved" || plan.fate === "answer lost";
  }
}

const sequencesOf = <T>(items: readonly T[], length: number): T[][] =>
  length === 0 ? [[]] : sequencesOf(items, length - 1).flatMap((start) => items.map((item) => [...start, item]));

const moodIn = async (channel: string) => Buffer.from((await reader.state(channel)).entries[0]?.value ?? []).toString();

test.for([{ restarts: false }, { restarts: true }])(
  "every sequence of writes ends with the latest that is saved (restart: $restarts)",
  { timeout: 300_000 },
  async ({ restarts }) => {
    const cases = [1, 2, 3].flatMap((writes) => {
      const orders = sequencesOf([0, 1, 2].slice(0, writes), writes).filter((order) => new Set(order).size === writes);
      return sequencesOf(FATES, writes).flatMap((fates) => orders.map((repeats) => ({ fates, repeats })));
    });
    const entries = cases.map((each, i) => ({
      ...each,
      channel: `${restarts} ${each.fates} ${each.repeats}`,
      values: ["a", "b", "c"].map((value, which) => (which === i % 5 ? "" : value)),
      latest: each.fates.findLastIndex((fate) => fate === "saved" || fate === "answer lost"),
    }));
    const DEVICES = 8;
    const play = async (number: number) => {
      const [device, own] = [new Device(`user ${number}`), entries.filter((_, i) => i % DEVICES === number)];
      await device.restart();
      for (const { channel, fates, values } of own) {
        for (const [which, fate] of fates.entries()) await device.write(channel, `${which}`, values[which] ?? "", fate);
      }
      for (const round of [0, 1, 2]) {
        if (restarts) await device.restart();
        for (const entry of own) {
          const { channel, values, repeats } = entry;
          const which = repeats[round];
          if (which === undefined) continue;
          await device.write(channel, `${which}`, values[which] ?? "");
          entry.latest = Math.max(entry.latest, which);
        }
        const got = await Promise.all(own.map(async ({ channel }) => [channel, await moodIn(channel)]));
        expect(got).toEqual(own.map(({ channel, values, latest }) => [channel, values[latest]]));
      }
    };
    await Promise.all(Array.from({ length: DEVICES }, (_, number) => play(number)));
  },
);

test("a repeat finds the one saved write among more doubtful ones than it can name", { timeout: 300_000 }, async () => {
  const device = new Device("doubter");
  await device.restart();
  for (const channel of ["one saved", "none saved"]) {
    await device.write(channel, "older", "older", "invalid");
    for (let i = 0; i < 130; i++) {
      await device.write(
        channel,
        `${i}`,
        "newer",
        i === 64 && channel === "one saved" ? "answer lost" : "attempt lost",
      );
    }
  }
  for (const channel of ["one saved", "none saved"]) await device.write(channel, "older", "older");
  expect([await moodIn("one saved"), await moodIn("none saved")]).toEqual(["newer", "older"]);
});

test.for([
  { later: "cancelled", want: "first" },
  { later: "saved", want: "second" },
])("a repeat that waits for a later write outlasts a restart, and that is then $later", async ({ later, want }) => {
  const storage = new MemoryStorage();
  const before = await network.client("ada", { storage });
  const write = (value: string) => before.setState(later, "mood", value, { key: value });
  before.disconnect();
  await before.cancel(await write("first"));
  await write("second");
  await write("first");
  await before.close();
  const backend = new Deferred<void>();
  const grant = (identity: string) => backend.promise.then(() => network.grant("ada", identity));
  const after = await network.client("ada", { storage, grant, user: "ada" });
  after.disconnect();
  const [second, repeat] = after.outbox as [Post, Post];
  expect(after.outbox.map(({ key }) => key)).toEqual(["second", "first"]);
  if (later === "cancelled") await after.cancel(second);
  backend.resolve();
  after.connect();
  await repeat.saved;
  expect(await moodIn(later)).toBe(want);
});

test("naming its own user does not change a write's place", async () => {
  const grant = (identity: string) => network.grant("bot", identity, { claims: { act_for: true } });
  const bot = await network.client("bot", { grant });
  bot.disconnect();
  await bot.cancel(await bot.setState("own", "mood", "first", { key: "k" }));
  bot.connect();
  await (await bot.setState("own", "mood", "second", { as: "bot" })).saved;
  for (const as of [undefined, "bot"]) await (await bot.setState("own", "mood", "first", { key: "k", as })).saved;
  expect(await moodIn("own")).toBe("second");

  bot.disconnect();
  const writes: Post[] = [];
  for (let i = 0; i <= 200; i++) writes.push(await bot.setState("own", "mood", `${i}`, i < 200 ? {} : { as: "bot" }));
  bot.connect();
  await Promise.all(writes.map(({ saved }) => saved));
  expect(await moodIn("own")).toBe("200");
});

test("a write that names the client's own user waits until an attempt of one that does not has lapsed", () => {
  vi.useFakeTimers({ toFake: ["performance"] });
  onTestFinished(() => void vi.useRealTimers());
  const order = new WriteOrder(new Riders(), () => "bot");
  const [lost, named, others] = [undefined, "bot", "ada"].map((as, i) => {
    const write = encodeWrite({ name: "mood", shared: false }, `${i}`);
    return new Entry(
      draftKey(i + 1),
      { channel: "club", ...write, keyed: true, as, salt: new Uint8Array(16) },
      {} as never,
    );
  }) as [Entry, Entry, Entry];
  order.begin(lost, false);
  order.attempt(lost);
  order.end(lost, { maybeSaved: true, keyUsed: false });
  for (const entry of [named, others]) order.begin(entry, false);
  vi.advanceTimersByTime(28_000);
  expect([order.holds(named), order.holds(others)]).toEqual([true, false]);
  vi.advanceTimersByTime(2000);
  expect(order.holds(named)).toBe(false);
});

test.for([
  { answer: { ordered: true }, overtakes: [true, true] },
  { answer: { ordered: false }, overtakes: [false, true] },
  { answer: { ordered: true, overtaken: true }, overtakes: [true, true] },
])("the answer $answer overtakes an earlier run's write and this run's: $overtakes", ({ answer, overtakes }) => {
  const order = new WriteOrder(new Riders(), () => "ada");
  let calls = 0;
  const begin = (key: string) => {
    const write = encodeWrite({ name: "mood", shared: false }, key);
    const entry = new Entry(
      draftKey(++calls),
      { channel: "club", ...write, keyed: true, salt: new Uint8Array(16) },
      {} as never,
    );
    order.begin(entry, false);
    order.attempt(entry);
    return entry;
  };
  for (const key of ["first", "earlier run's", "this run's", "last"])
    order.end(begin(key), { maybeSaved: key === "last", keyUsed: false });
  order.lastStored = 2;
  order.end(begin(answer.overtaken ? "first" : "last"), { receipt: {} as never, ...answer });
  expect(["earlier run's", "this run's"].map((key) => !!order.overtakerOf(begin(key)))).toEqual(overtakes);
});

test.for([
  { savedMs: 0, salts: 1 },
  { savedMs: 90_000, salts: 0 },
])(
  "a restored repeat of an old write is named with its own salts ($salts) or any, if saved at $savedMs",
  ({ savedMs, salts }) => {
    const order = new WriteOrder(new Riders(), () => "ada");
    const begin = (call: number, key: string, restored: boolean) => {
      const write = { channel: "club", ...encodeWrite({ name: "mood", shared: false }, key), keyed: true };
      const salt = new Salts(new Uint8Array(32)).for(write, 64_000);
      const entry = new Entry(draftKey(call), { ...write, salt }, {} as never);
      order.begin(entry, restored);
      return entry;
    };
    order.end(begin(1, "new", false), { maybeSaved: false, keyUsed: false });
    const old = begin(2, "old", true);
    old.salt = new Uint8Array(16);
    order.attempt(old);
    order.end(old, { receipt: { time: savedMs } as never, repeat: true, ordered: true });
    const named = order.attempt(begin(3, "new", false))?.later;
    expect(named?.map((write) => write.salts.length)).toEqual([2 * salts]);
  },
);

test("a write's `key` repeats it, from any device", async () => {
  const [laptop, phone] = await Promise.all([network.client("ada"), network.client("ada")]);
  const first = await laptop.setState("keys", "mood", "first");
  await first.saved;
  await (await phone.setState("keys", "mood", "second")).saved;
  const asShownBefore = encodeWrite({ name: "mood", shared: false }, first.key).key;
  for (const key of [first.key, asShownBefore]) {
    for (const device of [laptop, phone]) await (await device.setState("keys", "mood", "first", { key })).saved;
  }
  expect(await moodIn("keys")).toBe("second");
});

test("one send for many users has a salt of its time for each", () => {
  const [salts, nowMs] = [new Salts(new Uint8Array(32)), 64_000_000];
  const saltFor = (as: string) => salts.for({ channel: "club", key: "rsvp", payload: new Uint8Array(1), as }, nowMs);
  const ages = Array.from({ length: 1500 }, (_, user) => msSinceSalt(saltFor(`${user}`), nowMs));
  expect(new Set(ages)).toEqual(new Set([0]));
});
