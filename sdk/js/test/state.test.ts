import { join } from "node:path";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import type { ChannelState, Client, StateEvent, StateOptions } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { msSinceSalt, Salts } from "../src/protocol/salts.js";
import { decodeDraft, draftsIn, encodeDraft } from "../src/sending/drafts.js";
import { decodeWrite } from "../src/state/write.js";
import { TabClient } from "../src/tabs/tab-client.js";
import { Network } from "./support/network.js";
import { until } from "./support/one-fault.js";

let network: Network;
beforeAll(async () => {
  network = await Network.start();
});
afterAll(() => network.stop());

function request(method: string, path: string, body?: string, key?: string): Promise<Response> {
  const { api, token } = network.node("peer-0");
  const headers = { authorization: `Bearer ${token}`, ...(key && { "idempotency-key": key }) };
  return fetch(`${api}/v1/state${path}`, { method, headers, body });
}

const set = async (by: Client, channel: string, name: string, value: string, options?: StateOptions) =>
  (await by.setState(channel, name, value, options)).saved;

const shown = ({ entries, counts }: ChannelState) => [
  ...counts.map(({ name, count }) => `${name}: ${count}`),
  ...entries.map(({ name, user, value, cleared }) => `${name} of ${user}: ${cleared ? "cleared" : Buffer.from(value)}`),
];

test("one read serves a screen, and its changes follow", async () => {
  const [ada, bob] = await Promise.all([network.client("ada"), network.client("bob")]);
  const { id: about } = await (await ada.send("club", "helo")).saved;
  await set(ada, "club", "edit", "hello", { about });
  await set(ada, "club", "👍", "", { about });
  const filter = { count: true, user: "bob", expand: "edit" };
  const screen = await bob.state("club", { ...filter, about: [about] });
  expect(shown(screen)).toEqual(["edit: 1", "👍: 1", "edit of ada: hello"]);
  expect(screen.entries[0]?.about).toBe(about);
  await set(bob, "club", "👍", "", { about });
  const changes: string[] = [];
  const take = (event: StateEvent) => changes.push(...(event.kind === "changes" ? shown(event) : [event.kind]));
  await bob.followState("club", take, { ...filter, after: screen.cursor }).ready;
  await bob.clearState("club", "👍", { about });
  await until(() => changes.length === 4);
  expect(changes).toEqual(["👍: 2", "👍 of bob: ", "👍: 1", "👍 of bob: cleared"]);
  await bob.followState("another", take, { after: screen.cursor }).ready;
  expect(changes.at(-1)).toBe("reset");
  await set(ada, "club", "read", "1");
  expect(shown(await bob.state("club", { about: [] }))).toEqual([]);
  expect((await (await ada.send("club", "next")).saved).seq).toBe(2);
});

test("unsent writes outlast a restart in their order, and a retry over HTTP overwrites nothing", async () => {
  const storage = () => FileStorage.open(join(network.dir, "ada"));
  const before = await network.client("ada", { storage: await storage() });
  before.disconnect();
  const { writes } = await before.setState("diary", "mood", "first", { key: "k" });
  expect(writes).toMatchObject({ name: "mood", shared: false, value: new TextEncoder().encode("first") });
  await before.setState("diary", "mood", "second");
  await before.close();
  const after = await network.client("ada", { storage: await storage() });
  await until(() => after.outbox.length === 0);
  expect((await request("PUT", "?channel=diary&name=mood&user=ada", "first", "k")).status).toBe(204);
  expect(shown(await after.state("diary"))).toEqual(["mood of ada: second"]);
});

test("another device's value under a used key is never acknowledged", async () => {
  const [phone, laptop] = [await network.client("ada"), await network.client("ada")];
  const overHttp = async (value: string) =>
    (await request("PUT", "?channel=keys&name=mood&user=ada", value, "k")).status;
  const fromLaptop = (value: string) => set(laptop, "keys", "mood", value, { key: "k" });
  await set(phone, "keys", "mood", "first", { key: "k" });
  await set(phone, "keys", "mood", "second");
  await phone.state("keys");
  await fromLaptop("first");
  await expect(fromLaptop("other")).rejects.toMatchObject({ code: "key_reused" });
  expect([await overHttp("first"), await overHttp("other")]).toEqual([204, 422]);

  await (await phone.clearState("keys", "mood")).saved;
  await expect.poll(() => overHttp("first"), { timeout: 30_000 }).toBe(409);
  await expect(fromLaptop("third")).rejects.toMatchObject({ code: "superseded" });
  expect([await overHttp("other"), shown(await phone.state("keys"))]).toEqual([409, []]);
});

test("the repeat of a cancelled write overwrites no later one", async () => {
  const ada = await network.client("ada");
  const write = (value: string) => ada.setState("retries", "mood", value, { key: value });
  const mood = async () => shown(await ada.state("retries"));
  ada.disconnect();
  await ada.cancel(await write("a"));
  await write("b");
  const [withdrawn, behindB] = [await ada.cancel(await write("a")), await write("a")];
  ada.connect();
  await behindB.saved;
  expect([withdrawn, await mood()]).toEqual(["cancelled", ["mood of ada: b"]]);
  for (let i = 0; i < 2; i++) await (await write("a")).saved;
  expect([ada.outbox, await mood()]).toEqual([[], ["mood of ada: b"]]);

  ada.disconnect();
  await ada.cancel(await write("c"));
  const [d, behindD] = [await write("d"), await write("c")];
  await ada.cancel(d);
  ada.connect();
  await behindD.saved;
  expect(await mood()).toEqual(["mood of ada: c"]);
  await (await write("d")).saved;
  expect(await mood()).toEqual(["mood of ada: d"]);
});

test("a write that may have been saved a month ago is not sent again", async () => {
  const storage = () => FileStorage.open(join(network.dir, "drawer"));
  const before = await network.client("ada", { storage: await storage() });
  before.disconnect();
  for (const days of ["31", "28"]) await before.setState("drawer", days, "");
  await before.close();
  const stored = await storage();
  for (const [put, bytes] of await stored.last(draftsIn(0), 2)) {
    const draft = decodeDraft(bytes);
    const days = Number(decodeWrite(draft.key, draft.payload).name);
    const salt = new Salts(new Uint8Array(32)).for(draft, Date.now() - days * 86_400_000);
    await stored.write([{ put, value: encodeDraft({ ...draft, salt, unsent: false }) }], true);
  }
  const after = await network.client("ada", { storage: stored });
  await until(() => after.outbox.length === 0);
  expect(shown(await after.state("drawer"))).toEqual(["28 of ada: "]);
});

test("with `author`, reads and followers get nobody else's edit", async () => {
  const [ada, eve] = await Promise.all([network.client("ada"), network.client("eve")]);
  const { id: about } = await (await ada.send("edits", "helo")).saved;
  const filter = { count: true, user: "eve", expand: "edit", author: true };
  const { cursor: after } = await eve.state("edits", { ...filter, about });
  await set(eve, "edits", "edit", "forged", { about });
  await set(ada, "edits", "edit", "hello", { about });
  const wanted = ["edit: 2", "edit of ada: hello"];
  expect(shown(await eve.state("edits", { ...filter, about }))).toEqual(wanted);
  const events: StateEvent[] = [];
  await eve.followState("edits", (event) => events.push(event), { ...filter, after }).ready;
  expect(shown(events[0] as ChannelState)).toEqual(wanted);
  const lines = await (await request("GET", `?channel=edits&author=true&about=${about}`)).text();
  expect([lines.includes("hello"), lines.includes("forged")]).toEqual([true, false]);
  expect((await request("GET", "?channel=edits&author=true&count=true")).status).toBe(400);
  await expect(eve.state("edits", { author: true, user: "eve" })).rejects.toMatchObject({ code: "invalid" });
});

test("an offline write outlasts a restart whatever the clock said, and is dated when it is first sent", async () => {
  const storage = () => FileStorage.open(join(network.dir, "attic"));
  const realMs = () => performance.timeOrigin + performance.now();
  const offline = { storage: await storage(), user: "ada", grant: () => new Promise<string>(() => {}) };
  const clock = vi.spyOn(Date, "now").mockImplementation(() => realMs() - 40 * 86_400_000);
  const before = await network.client("ada", offline).finally(() => clock.mockRestore());
  before.disconnect();
  await before.setState("attic", "mood", "calm");
  await before.close();

  const stored = await storage();
  const writes = vi.spyOn(stored, "write");
  const after = await network.client("ada", { storage: stored });
  await until(() => after.outbox.length === 0);
  expect(shown(await after.state("attic"))).toEqual(["mood of ada: calm"]);
  const dated = writes.mock.calls.flatMap(([changes, sync]) =>
    changes.flatMap((change) => {
      if (!("put" in change) || !change.put.startsWith("outbox/")) return [];
      const { salt, unsent } = decodeDraft(change.value);
      return { sync, unsent, days: Math.floor(Math.abs(msSinceSalt(salt, realMs())) / 86_400_000) };
    }),
  );
  expect(dated).toEqual([{ sync: true, unsent: false, days: 0 }]);
});

test("a read of the shared entries leaves out users' own", async () => {
  const eve = await network.client("eve");
  await set(eve, "hall", "topic", "spam");
  await request("PUT", "?channel=hall&name=topic&shared=true", "chess");
  expect(shown(await eve.state("hall", { shared: true }))).toEqual(["topic of : chess"]);
  const lines = await (await request("GET", "?channel=hall&shared=true")).text();
  expect([lines.includes("chess"), lines.includes("spam")]).toEqual([true, false]);
});

test("a post that slow mode holds back delays no write", async () => {
  await network.command("network", "limit", "stage", "--slow=1h");
  const ada = await network.client("ada");
  await (await ada.send("stage", "first")).saved;
  const held = await ada.send("stage", "second");
  for (const value of ["1", "2"]) await set(ada, "stage", "read", value);
  expect(held.state).not.toBe("saved");
});

test("a read of many pages is whole", async () => {
  const ada = await network.client("ada");
  const names = Array.from({ length: 100 }, (_, i) => `n${100 + i}`);
  await Promise.all(names.map((name) => set(ada, "large", name, "x".repeat(4096))));
  expect((await ada.state("large")).entries.map(({ name }) => name)).toEqual(names);
});

test("bad writes and reads name their cause", async () => {
  const ada = await network.client("ada");
  const { id } = await (await ada.send("elsewhere", "hello")).saved;
  await expect(ada.setState("club", "n", "x".repeat(4097))).rejects.toMatchObject({ code: "too_large" });
  await expect(set(ada, "club", "topic", "", { shared: true })).rejects.toMatchObject({ code: "denied" });
  for (const bad of [
    () => set(ada, "club", "n", "", { about: id }),
    () => ada.setState("club", "", ""),
    () => ada.setState("club", "n", undefined as never),
    () => ada.state("club", { about: Array(201).fill(id) }),
    () => ada.state("club", { expand: "edit" }),
    async () => ada.followState("club", () => {}, { after: "now" }),
  ]) {
    await expect(bad()).rejects.toMatchObject({ code: "invalid" });
  }
});

test("the HTTP API writes, reads and follows, and erase takes only a user's own entries", async () => {
  const lines = async (query: string) =>
    (await (await request("GET", `?channel=web${query}`)).text())
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line));
  const [{ cursor }] = await lines("");
  await request("PUT", "?channel=web&name=topic&shared=true", "chess");
  await request("PUT", "?channel=web&name=read&user=eve", "7");
  const topic = { name: "topic", user: "", shared: true, text: "chess" };
  const end = { end: true, cursor: expect.any(String) };
  expect(await lines("")).toEqual([{ name: "read", user: "eve", text: "7" }, topic, end]);
  expect(await lines("&count=true&prefix=re")).toEqual([{ name: "read", count: 1 }, end]);
  await network.command("erase", "eve", "--yes");
  expect(await lines("")).toEqual([topic, end]);
  let events = "";
  for await (const chunk of (await request("GET", `/changes?channel=web&after=${cursor}`)).body ?? []) {
    events += Buffer.from(chunk);
    if (events.includes("cleared")) break;
  }
  expect(events).toMatch(
    /^event: ready\n.*"chess".*event: entry\nid: \w{26}\ndata: {"name":"read","user":"eve","cleared":true}/s,
  );
  const statuses = [
    await request("PUT", "?channel=web&name=n", "x".repeat(4097)),
    await request("PUT", "?channel=web"),
    await request("PUT", "?channel=web&name=n&shared=yes"),
    await request("GET", "?channel=web&about="),
    await request("GET", "/changes?channel=web"),
    await request("DELETE", "?channel=web&name=absent"),
  ];
  expect(statuses.map(({ status }) => status)).toEqual([413, 400, 400, 400, 400, 204]);
});

test("a tab repeats a write to the next host under the same key", () => {
  const tab = new TabClient();
  const client = tab.facade(async () => {});
  void client.setState("club", "mood", "calm");
  void client.clearState("club", "mood");
  const keys: unknown[] = [];
  const port = { postMessage: ({ args }: { args: StateOptions[] }) => keys.push(args.at(-1)?.key) };
  for (let host = 0; host < 2; host++) tab.remote.attach(port as unknown as BroadcastChannel);
  expect(keys).toEqual([expect.any(String), expect.any(String), keys[0], keys[1]]);
});
