import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import type { Link } from "../src/connection/link.js";
import { Uplink } from "../src/connection/uplink.js";
import type { Welcome } from "../src/gen/wire_pb.js";
import { type Client, MemoryStorage, type Options, type Post } from "../src/index.js";
import { decodeFrames } from "../src/protocol/frames.js";
import { HomeClock } from "../src/sending/clock.js";
import { Outbox } from "../src/sending/outbox.js";
import { Network } from "./support/network.js";
import { until } from "./support/one-fault.js";
import { say } from "./support/talk.js";

let network: Network;
beforeAll(async () => {
  network = await Network.start({ shards: 1 });
});
afterAll(() => network.stop());

const keyed = async (client: Client, channel: string, text: string) =>
  (await client.send(channel, text, { key: "k" })).saved;

/** Sockets that keep what is sent on them from `hold` until `release`, also past their client's end. */
function slowPath() {
  let held: (() => void)[] | undefined;
  let answered = false;
  const sockets: WebSocket[] = [];
  class Slow extends WebSocket {
    override send(data: Uint8Array) {
      if (held) held.push(() => super.send(data));
      else super.send(data);
    }
    override terminate() {
      if (held) sockets.push(this);
      else super.terminate();
    }
  }
  const hold = () => {
    held = [];
  };
  /** Resolves when an attempt has its answer. */
  const release = async () => {
    for (const socket of sockets) {
      socket.on("message", (data) => {
        const frames = decodeFrames(new Uint8Array(data as ArrayBuffer));
        answered ||= frames.some((frame) => frame.case === "ack" && !frame.value.held);
      });
    }
    for (const send of held?.splice(0) ?? []) send();
    await until(() => answered);
    held = undefined;
    for (const socket of sockets) socket.terminate();
  };
  return { options: { WebSocket: Slow } as unknown as Partial<Options>, hold, release };
}

test("under a deleted message's key only the device's own retry is saved, and a repeated deletion adds nothing", async () => {
  const [phone, laptop] = [await network.client("ada"), await network.client("ada")];
  const { id } = await keyed(phone, "edits", "Monday");
  const deletion = await (await phone.delete("edits", id)).saved;
  expect((await (await laptop.delete("edits", id)).saved).id).toBe(deletion.id);
  expect((await keyed(phone, "edits", "Monday")).id).toBe(id);
  await expect(keyed(phone, "edits", "Friday")).rejects.toMatchObject({ code: "key_deleted", id });
  await expect(keyed(laptop, "edits", "Monday")).rejects.toMatchObject({ code: "key_deleted", id });
});

test.each([-86_400_000, -50_000, 3_600_000])(
  "a deleted post can be repeated although its call was %i ms from its saving",
  async (offMs) => {
    const [client, channel] = [await network.client("fay"), `waits${offMs}`];
    client.disconnect();
    const clock = vi.spyOn(Uplink.prototype, "steadyMs").mockReturnValue(Date.now() + offMs);
    const texts = ["1", "2", "3"];
    const sendAll = () => Promise.all(texts.map((text) => client.send(channel, text, { key: text })));
    const ids = (posts: Post[]) => Promise.all(posts.map(async ({ saved }) => (await saved).id));
    const posts = await sendAll();
    clock.mockRestore();
    client.connect();
    const first = await ids(posts);
    expect(await network.texts(channel)).toEqual(texts);
    for (const id of first) await (await client.delete(channel, id)).saved;
    expect(await ids(await sendAll())).toEqual(first);
  },
);

test("a deletion takes no key from posts", async () => {
  const client = await network.client("gus");
  const { id } = await keyed(client, "notices", "regretted");
  await (await client.send("notices", "removed", { key: `delete ${id}` })).saved;
  expect(await (await client.delete("notices", id)).saved).toMatchObject({ seq: 3 });
});

test("a rival in the outbox does not turn away the payload that its key names", async () => {
  const client = await network.client("bob");
  const { id } = await keyed(client, "rivals", "one");
  const [rival, repeat] = await Promise.allSettled([keyed(client, "rivals", "two"), keyed(client, "rivals", "one")]);
  expect([rival, repeat]).toMatchObject([{ reason: { code: "key_reused" } }, { value: { id } }]);
});

test("a post of a run without a storage is not saved behind the next run's", async () => {
  const path = slowPath();
  const first = await network.client("carol", path.options);
  await say(first, "runs", ["1"]);
  path.hold();
  const late = await first.send("runs", "2");
  await until(() => late.state === "sending");
  await first.close();
  const second = await network.client("carol");
  await say(second, "runs", ["3"]);
  await path.release();
  expect(await network.texts("runs")).toEqual(["1", "3"]);
});

test("nor is it if its run's time was ahead of the home's", async () => {
  const path = slowPath();
  const first = await network.client("carla", path.options);
  await say(first, "ahead", ["1"]);
  path.hold();
  const clock = vi.spyOn(HomeClock.prototype, "at").mockImplementation((time, { now }) => {
    return Math.round(Date.now() + time - now + 12_000);
  });
  const late = await first.send("ahead", "2");
  await until(() => late.state === "sending");
  await first.close();
  clock.mockRestore();
  const second = await network.client("carla");
  await say(second, "ahead", ["3"]);
  await path.release();
  expect(await network.texts("ahead")).toEqual(["1", "3"]);
});

test("a client with a primary takes no time from another bridge's welcome", async () => {
  const uplinks = Uplink.prototype as unknown as { takeWelcome(this: Uplink, link: Link, welcome: Welcome): void };
  const { takeWelcome } = uplinks;
  const aheadMs: number[] = [];
  const spy = vi.spyOn(uplinks, "takeWelcome").mockImplementation(function (this: Uplink, link, welcome) {
    const isOther = this.primary?.welcomed && link !== this.primary;
    takeWelcome.call(this, link, isOther ? { ...welcome, timeMs: welcome.timeMs + 600_000n } : welcome);
    if (isOther) aheadMs.push(this.steadyMs(performance.now()) - Date.now());
  });
  onTestFinished(() => spy.mockRestore());
  await network.client("carol");
  await until(() => aheadMs.length > 0);
  expect(Math.max(...aheadMs)).toBeLessThan(300_000);
});

test("a step of the device's clock puts no attempt's expiry ahead", async () => {
  const client = await network.client("dave");
  await say(client, "steps", ["1"]);
  const attempts = vi.spyOn(Outbox.prototype, "attempt");
  const began = Date.now();
  const clock = vi.spyOn(Date, "now").mockImplementation(() => performance.timeOrigin + performance.now() + 600_000);
  await say(client, "steps", ["2"]);
  const [, terms] = attempts.mock.calls[0] ?? [];
  for (const spy of [attempts, clock]) spy.mockRestore();
  expect(Number(terms?.expiresMs) - began).toBeLessThan(300_000);
});

test("a cancel has its answer although the client closes at once", async () => {
  const client = await network.client("erin", { storage: new MemoryStorage(), user: "erin" });
  client.disconnect();
  const post = await client.send("cancels", "never");
  expect((await Promise.all([client.cancel(post), client.close()]))[0]).toBe("cancelled");
});
