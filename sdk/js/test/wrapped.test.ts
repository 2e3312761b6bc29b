// Frameworks hand an application's objects back as proxies or copies. No call may tell those from the originals.
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { reactive } from "@vue/reactivity";
import { describe, expect, test } from "vitest";
import { Client, MemoryStorage, type Post, type SocketClass } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { Model } from "./model/model.js";
import { sleep } from "./support/one-fault.js";
import { listen, numbered, say } from "./support/talk.js";

type Wrap = <T extends object>(value: T) => T;

const isOrdinary = (value: unknown): value is object => Object.prototype.toString.call(value) === "[object Object]";

/** As Valtio does: every object that it can reach is replaced with a proxy, inside the original. */
function proxyInPlace<T extends object>(value: T, seen = new Set<object>()): T {
  seen.add(value);
  for (const key of Reflect.ownKeys(value)) {
    const inner = Object.getOwnPropertyDescriptor(value, key)?.value;
    if (isOrdinary(inner) && !seen.has(inner)) Reflect.set(value, key, proxyInPlace(inner, seen));
  }
  return new Proxy(value, {});
}

const vue: Wrap = (value) => reactive(value) as typeof value;
const WRAPPERS: [string, Wrap][] = [
  ["Vue's proxy", vue],
  ["a proxy made in place", (value) => proxyInPlace(value)],
  ["a copy", (value) => Object.assign(Object.create(Object.getPrototypeOf(value)), value)],
];
const POST_WRAPPERS: [string, Wrap][] = [
  ...WRAPPERS,
  ["a spread", (value) => ({ ...value })],
  ["the JSON", (value) => JSON.parse(JSON.stringify(value))],
];

test.each(POST_WRAPPERS)("%s of a post cancels it, and not its rival for the key", (_, wrap) =>
  Model.play({}, async (model) => {
    const client = await model.client("user");
    const heard = listen(client, "club", { start: "beginning" });
    client.disconnect();
    await client.send("club", "meant", { key: "k" });
    const regretted = [await client.send("club", "mean", { key: "k" }), await client.send("club", "hasty")];
    const answers = Promise.all(regretted.map((post) => client.cancel(wrap(post))));
    client.connect();
    expect(await answers).toEqual(["cancelled", "cancelled"]);
    await sleep(5000);
    expect(heard.texts).toEqual(["meant"]);
  }),
);

describe.each(WRAPPERS)("%s", (_, wrap) => {
  test("of a post that has been saved since is answered so", () =>
    Model.play({}, async (model) => {
      const client = await model.client("user");
      const post = wrap(await client.send("club", "quick"));
      await post.saved;
      expect(await client.cancel(post)).toBe("saved");
    }));

  test("of the client sends, cancels, subscribes, reads and fails over", () =>
    Model.play({}, async (model) => {
      const client = wrap(await model.client("user"));
      model.post("club", "seen", "missed");
      const [seen] = (await client.history("club")).messages;
      const heard = listen(client, "club", wrap({ after: seen }));
      client.disconnect();
      await client.send("club", "hasty");
      const answer = client.cancel(client.outbox[0] as Post);
      client.connect();
      expect(await answer).toBe("cancelled");
      await say(client, "club", numbered("line", 3));
      await model.fail(client.status.bridge, "frozen");
      await say(client, "club", numbered("line", 3, 3));
      await sleep(5000);
      expect(heard.texts).toEqual(["missed", ...numbered("line", 6)]);
      expect(client.outbox).toEqual([]);
    }));

  test("of a subscription closes it", () =>
    Model.play({}, async (model) => {
      const client = await model.client("user");
      const kinds: string[] = [];
      const subscription = client.subscribe("club", ({ kind }) => kinds.push(kind));
      await sleep(1000);
      wrap(subscription).close();
      const successor = listen(client, "club");
      subscription.close();
      model.post("club", "later");
      await sleep(1000);
      expect([kinds, successor.texts]).toEqual([["caught-up"], ["later"]]);
    }));

  test("of a storage that is in use is locked", async ({ onTestFinished }) => {
    const dir = await mkdtemp(join(tmpdir(), "shardline-js-"));
    onTestFinished(() => rm(dir, { recursive: true }));
    const storage = await FileStorage.open(dir);
    const options = { network: "A".repeat(43), bridges: ["wss://bridge.invalid"], user: "user" };
    const grant = () => new Promise<string>(() => {});
    const WebSocket = class {
      close() {}
    } as unknown as SocketClass;
    const client = await Client.open({ ...options, grant, WebSocket, storage: wrap(storage) });
    await expect(Client.open({ ...options, grant, WebSocket, storage })).rejects.toMatchObject({ code: "locked" });
    await client.send("club", "kept");
    await client.close();
  });
});

test("Vue's proxy of an application's own storage that is in use is locked", () =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    await model.client("user", { storage });
    await expect(model.client("user", { storage: vue(storage) })).rejects.toMatchObject({ code: "locked" });
  }));

test("a post from before a restart cancels its successor, and one that the outbox lacks is refused", () =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    model.hold({ up: true });
    const first = await model.client("user", { storage });
    const post = await first.send("club", "hasty");
    await first.close();
    const second = await model.client("user", { storage });
    expect(await second.cancel(post)).toBe("maybe-saved");
    expect(second.outbox).toEqual([]);
    await expect(second.cancel(post)).rejects.toMatchObject({ code: "invalid" });
  }));

test("options count as they were at the call, though the application's state moves on", () =>
  Model.play({}, async (model) => {
    const client = await model.client("user");
    for (const channel of ["club", "square"]) model.post(channel, ...numbered("line", 3));
    const [after, start] = [{ seq: 0, epoch: 0 }, { last: 2 }];
    const heard = [listen(client, "club", { after }), listen(client, "square", { start })];
    Object.assign(after, { seq: 3, time: model.networkMs });
    start.last = 0;
    await sleep(1000);
    expect(heard.map(({ texts }) => texts)).toEqual([numbered("line", 3), numbered("line", 2, 1)]);
  }));
