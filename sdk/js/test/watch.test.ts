import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { Link } from "../src/connection/link.js";
import type { Client, WatchEvent } from "../src/index.js";
import { fromUtf8 } from "../src/util/bytes.js";
import { Deferred } from "../src/util/deferred.js";
import { Network } from "./support/network.js";
import { listen, numbered, say } from "./support/talk.js";

let network: Network;
let author: Client;

beforeAll(async () => {
  network = await Network.start({ peers: 0 });
  author = await network.client("author");
});
afterAll(() => network.stop());

function describe(event: WatchEvent): string {
  if (event.kind !== "head") return event.kind === "ended" ? event.error.code : event.kind;
  const { posts, seq, preview } = event.head;
  return `${posts} of ${seq}${preview ? `, ${preview.user}: ${fromUtf8(preview.payload)}` : ""}`;
}

function sidebar(client: Client, channels: string[], preview = true) {
  const events: WatchEvent[] = [];
  const watch = client.watch(channels, (event) => events.push(event), { preview });
  const told = (name: string) => events.filter(({ channel }) => channel === name).map(describe);
  return { ...watch, events, told, row: (name: string) => expect.poll(() => told(name).at(-1)) };
}

test("a watch counts posts, previews the newest until it is deleted, and leads into a subscription", async () => {
  const reader = await network.client("reader");
  const first = sidebar(reader, ["club"]);
  await first.ready;
  const saved = await say(author, "club", numbered("line", 3));
  const plain = sidebar(reader, ["club"], false);
  await plain.ready;
  expect([first.told("club")[0], plain.told("club")]).toEqual(["0 of 0", ["3 of 3"]]);
  await author.delete("club", saved[0]?.id ?? "");
  await first.row("club").toBe("3 of 4, author: line 2");
  await author.delete("club", saved[2]?.id ?? "");
  await first.row("club").toBe("3 of 5");

  const last = first.events.at(-1);
  first.close();
  await say(author, "club", ["later"]);
  const opened = listen(reader, "club", { after: last?.kind === "head" ? last.head : undefined });
  await plain.row("club").toBe("4 of 6");
  await expect.poll(() => opened.texts).toEqual(["later"]);
  expect(first.events.at(-1)).toBe(last);
  expect(() => first.add("club")).toThrow("closed");
});

test("a channel that is added while the bridge is deaf gets its head from the standby", async () => {
  const reader = await network.client("unheard");
  const send = Link.prototype.send;
  let deaf: Link | undefined;
  const seen = sidebar(reader, ["first"]);
  await seen.ready;
  await expect.poll(() => reader.status.standby).toBeDefined();
  const spy = vi.spyOn(Link.prototype, "send").mockImplementation(function (this: Link, frame) {
    if (frame.case === "watch") deaf ??= this;
    if (this !== deaf) send.call(this, frame);
  });
  onTestFinished(() => spy.mockRestore());
  seen.add("added");
  // The bridge itself drops a silent peer only after half a minute.
  await expect.poll(() => seen.told("added"), { timeout: 15_000 }).toEqual(["0 of 0"]);
});

test("each watch gets previews of its own size, with their posts' IDs", async () => {
  const reader = await network.client("thrifty");
  const previewIn = async (previewBytes: number) => {
    const events: WatchEvent[] = [];
    await reader.watch("short", (event) => events.push(event), { previewBytes }).ready;
    const preview = events[0]?.kind === "head" ? events[0].head.preview : undefined;
    return preview && [preview.id, fromUtf8(preview.payload), preview.truncated];
  };
  const [first, newest] = await say(author, "short", ["first", "aééé"]);
  expect(await previewIn(4)).toEqual([newest?.id, "aé", true]);
  await (await author.delete("short", first?.id ?? "")).saved;
  expect(await previewIn(7)).toEqual([newest?.id, "aééé", false]);
  expect(await previewIn(6)).toEqual([newest?.id, "aéé", true]);
  await expect(previewIn(161)).rejects.toThrow("160");
});

test("the most channels cost no signature check, and an answer never goes to the wrong one", async () => {
  const reader = await network.client("wide");
  await say(author, "busy", ["hello"]);
  await expect.poll(() => reader.status.standby).toBeDefined();
  const checks = vi.spyOn(crypto.subtle, "verify");
  const all = sidebar(reader, numbered("room", 1999));
  await all.ready;
  for (let wait = 0; wait < 30; wait++) {
    all.add("busy");
    await sleep(wait);
    all.remove("busy");
    const quiet = sidebar(reader, ["quiet"]);
    await quiet.ready;
    expect(() => all.add(["one more"])).toThrow("2001");
    quiet.close();
    expect(quiet.told("quiet")).toEqual(["0 of 0"]);
  }
  expect(all.events.filter(({ channel }) => channel !== "busy").map(describe)).toEqual(Array(1999).fill("0 of 0"));
  expect(checks).not.toHaveBeenCalled();
  await reader.history("busy");
  expect(checks).toHaveBeenCalled();
  checks.mockRestore();
  expect(() => all.add([""])).toThrow("0 bytes");
});

test("adding a channel that the watch has asks for nothing, since each request voids the news on its way", async () => {
  const seen = sidebar(await network.client("redrawer"), ["steady"]);
  await seen.ready;
  const sent = vi.spyOn(Link.prototype, "send");
  seen.add(["steady", "new"]);
  await seen.row("new").toBe("0 of 0");
  const asked = sent.mock.calls.flatMap(([frame]) => (frame?.case === "watch" ? (frame.value.interests ?? []) : []));
  sent.mockRestore();
  expect(asked.map(({ channel }) => channel)).toEqual(["new"]);
});

test("a slow handler gets only the latest head", async () => {
  const [reader, free, told] = [await network.client("slow"), new Deferred<void>(), [] as string[]];
  reader.watch("square", (event) => told.push(describe(event)) && free.promise);
  const quick = sidebar(reader, ["square"], false);
  await quick.ready;
  for (const posts of [1, 2]) {
    await say(author, "square", ["hello"]);
    await quick.row("square").toBe(`${posts} of ${posts}`);
  }
  free.resolve();
  await expect.poll(() => told).toEqual(["0 of 0", "2 of 2"]);
});

test("a channel needs the right to read, and an erasure takes a preview away", async () => {
  let prefix = "open";
  const grant = (identity: string) => network.grant("ada", identity, { prefix });
  const [reader, leaver] = [await network.client("ada", { grant }), await network.client("leaver")];
  await Promise.all([say(author, "closed", ["secret"]), say(leaver, "open b", ["regretted"])]);
  const seen = sidebar(reader, ["closed", "open a", "open b"]);
  await seen.row("closed").toBe("denied");
  await seen.row("open b").toBe("1 of 1, leaver: regretted");
  prefix = "open b";
  await network.command("revoke", "ada", "--channel=open a");
  await say(author, "open a", ["secret"]);
  await network.command("erase", "leaver", "--yes");
  await seen.row("open a").toBe("denied");
  await seen.row("open b").toBe("1 of 2");
  expect(seen.events.map(describe).join()).not.toContain("secret");
});

test("counts hold through a failover and an absence, and a channel says when it stalls", async () => {
  const reader = await network.client("traveller");
  const seen = sidebar(reader, ["road"], false);
  await expect.poll(() => reader.status.standby).toBeDefined();
  const lost = reader.status.bridge;
  await seen.ready;
  await network.kill(lost);
  await say(author, "road", ["one"]);
  await seen.row("road").toBe("1 of 1");
  reader.background();
  await say(author, "road", ["two"]);
  reader.foreground();
  await seen.row("road").toBe("2 of 2");

  const other = network.bridges.find(({ name }) => name !== lost && name !== reader.status.bridge)?.name;
  await network.freeze(other);
  await seen
    .row("road")
    .toBe("stalled")
    .finally(() => network.signal(other, "SIGCONT"));
  await expect.poll(() => seen.told("road").slice(-3)).toEqual(["stalled", "resumed", "2 of 2"]);
});
