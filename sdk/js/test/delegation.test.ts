import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import type { Options } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { Network } from "./support/network.js";
import { until } from "./support/one-fault.js";

let network: Network;
beforeAll(async () => {
  network = await Network.start();
});
afterAll(() => network.stop());

const withClaims = (user: string, claims: () => object, options: Partial<Options> = {}) =>
  network.client(user, { grant: (key) => network.grant(user, key, { claims: claims() }), ...options });
const openBackend = (options?: Partial<Options>) => withClaims("backend", () => ({ act_for: true }), options);

function request(method: string, query: Record<string, string>, body?: string): Promise<Response> {
  const { api, token } = network.node("peer-0");
  const headers = { authorization: `Bearer ${token}` };
  return fetch(`${api}/v1/messages?${new URLSearchParams(query)}`, { method, headers, body });
}

async function postsIn(channel: string): Promise<string[]> {
  const lines = (await (await request("GET", { channel })).text()).trim().split("\n");
  const posts = lines.map((line) => JSON.parse(line)).filter(({ seq, deletes }) => seq && !deletes);
  return posts.map(({ user, text, deleted }) => `${user}: ${deleted ? "deleted" : text}`).sort();
}

test("unsent posts stay their users' through a restart, even with one key", async () => {
  const storage = () => FileStorage.open(join(network.dir, "backend"));
  const before = await openBackend({ storage: await storage() });
  before.disconnect();
  for (const as of ["ada", "bob", undefined]) await before.send("club", "hello", { key: "k", as });
  await before.close();
  const after = await openBackend({ storage: await storage() });
  await until(() => after.outbox.length === 0);
  expect(await postsIn("club")).toEqual(["ada: hello", "backend: hello", "bob: hello"]);
});

test("one user's slow mode holds up no other", async () => {
  await network.command("network", "limit", "stage", "--slow=1h");
  const backend = await openBackend();
  const { id } = await (await backend.send("stage", "first", { as: "ada" })).saved;
  const second = await backend.send("stage", "second", { as: "ada" });
  await (await backend.send("stage", "first", { as: "bob" })).saved;
  await expect.poll(() => second.state).toBe("waiting");
  await expect((await backend.delete("stage", id, { as: "bob" })).saved).rejects.toMatchObject({ code: "denied" });
  await (await backend.delete("stage", id, { as: "ada" })).saved;
  expect(await postsIn("stage")).toEqual(["ada: deleted", "bob: first"]);
});

test("revoke and erase follow the user, over HTTP too", async () => {
  const [backend, mallory] = [await openBackend(), await network.client("mallory")];
  await expect((await mallory.send("lobby", "no", { as: "eve" })).saved).rejects.toMatchObject({ code: "denied" });
  await (await backend.send("lobby", "spam", { as: "eve" })).saved;
  const post = async (user: string) => (await request("POST", { channel: "lobby", user }, "hi")).status;
  expect([await post("eve"), await post("cy"), await post("")]).toEqual([201, 201, 400]);
  await network.command("revoke", "eve");
  await network.command("erase", "eve", "--yes");
  expect(await post("eve")).toBe(403);
  await expect((await backend.send("lobby", "more", { as: "eve" })).saved).rejects.toThrow(/readmit/);
  expect(await postsIn("lobby")).toEqual(["cy: hi", "eve: deleted", "eve: deleted"]);
});

test("a kick covers a club's threads, and leaves the user's other channels", async () => {
  const kickedFrom: string[] = [];
  const dan = await withClaims("dan", () => ({ except: { prefixes: kickedFrom } }));
  await (await dan.send("chess/thread-1", "before")).saved;
  kickedFrom.push("chess/");
  await network.command("revoke", "dan", "--prefix=chess/*");
  const [kicked, elsewhere] = [await dan.send("chess/thread-1", "after"), await dan.send("go/lobby", "after")];
  await expect(kicked.saved).rejects.toMatchObject({ code: "denied" });
  await elsewhere.saved;
  expect(await postsIn("chess/thread-1")).toEqual(["dan: before"]);
});
