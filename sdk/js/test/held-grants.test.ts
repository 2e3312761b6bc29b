import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { importPKCS8, SignJWT } from "jose";
import { afterAll, expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Network } from "./support/network.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, say } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());

const down = () => Promise.reject<string>(new Error("the backend is down"));

async function grant(sub: string, identity: string, claims: object = {}): Promise<string> {
  const issuer = await importPKCS8(await readFile(join(network.dir, "issuer.pem"), "utf8"), "EdDSA");
  const [all, iat] = [{ prefixes: [""] }, Math.floor(Date.now() / 1000)];
  const usual = { sub, identity, read: all, post: all, iat, exp: iat + 1200, jti: crypto.randomUUID() };
  return new SignJWT({ ...usual, ...claims }).setProtectedHeader({ alg: "EdDSA" }).sign(issuer);
}

async function member(user: string) {
  const backend = { answer: (key: string) => grant(user, key) };
  const client = await network.client(user, { grant: (key) => backend.answer(key) });
  await say(client, user, ["hello"]);
  return { backend, client };
}

test.each([1, 6])("%i bad renewals with no link, and then an outage, cost no good grant", async (renewals) => {
  const user = `ann${renewals}`;
  const { backend, client } = await member(user);
  client.disconnect();
  backend.answer = (key) => grant(user, key, { aud: "another network" });
  for (let i = 0; i < renewals; i++) await client.refreshGrant();
  backend.answer = down;
  client.connect();
  await say(client, user, ["the first grant still holds"]);
});

test("an old grant that is revoked in two channels is denied in both", async () => {
  for (const channel of ["one", "two"]) await network.command("revoke", "ben", `--channel=${channel}`);
  const iat = Math.floor(Date.now() / 1000) - 2400;
  const client = await network.client("ben", { grant: (key) => grant("ben", key, { iat }) });
  for (const channel of ["one", "two"]) {
    await expect(say(client, channel, ["no"])).rejects.toMatchObject({ code: "denied" });
    await expect(client.history(channel)).rejects.toMatchObject({ code: "denied" });
  }
});

test("a denied deletion holds up no post while the backend is down", async () => {
  const [cat, dan] = await Promise.all([member("cat"), member("dan")]);
  const { id } = await (await cat.client.send("club", "cat's")).saved;
  dan.backend.answer = down;
  const deletion = await dan.client.delete("club", id);
  await say(dan.client, "club", ["dan's"]);
  await expect(deletion.saved).rejects.toMatchObject({ code: "denied" });
});

test.each([
  ["eve", "nobody", { sub: undefined }],
  ["fay", "another user's device", { sub: "bob", identity: network.key }],
])("%s keeps her grant through a renewal for %s", async (user, _whom, claims) => {
  const { backend, client } = await member(user);
  client.disconnect();
  backend.answer = (key) => grant(user, key, claims);
  await client.refreshGrant().catch(() => {});
  backend.answer = down;
  client.connect();
  await say(client, user, ["the first grant still holds"]);
});

test("another device's grant does not make a new storage its user's", async () => {
  let calls = 0;
  const answer = (key: string) => (calls++ === 0 ? grant("bob", network.key) : grant("gus", key));
  const client = await network.client("gus", { storage: new MemoryStorage(), grant: answer });
  await say(client, "gus", ["mine"]);
});

test("a renewal that bridges turn down denies nothing by leaving a channel out", async () => {
  const narrow = { post: { channels: ["lobby"] } };
  const answers = [narrow, { ...narrow, aud: "another network" }];
  const client = await network.client("hal", { grant: (key) => grant("hal", key, answers.shift()) });
  await say(client, "hal", ["the third grant allows it"]);
});

test("a call that failed before the news of a second revocation is no answer to it", async () => {
  const { backend, client } = await member("ivy");
  backend.answer = down;
  await network.command("revoke", "ivy", "--channel=one");
  await expect(say(client, "one", ["no"])).rejects.toMatchObject({ code: "denied" });
  client.disconnect();
  const post = await client.send("two", "kept");
  await expect(client.refreshGrant()).rejects.toThrow("down");
  await network.command("revoke", "ivy", "--channel=two");
  backend.answer = (key) => sleep(2000).then(() => grant("ivy", key));
  client.connect();
  await expect(post.saved).resolves.toMatchObject({ channel: "two" });
});

async function lapsing(user: string) {
  const backend = { answer: (key: string) => grant(user, key, { exp: Math.floor(Date.now() / 1000) + 4 }) };
  return { backend, client: await network.client(user, { grant: (key) => backend.answer(key) }) };
}

test("a watch is stalled while the grant has lapsed and the backend is down", async () => {
  const [{ backend, client }, watched] = [await lapsing("lea"), [] as string[]];
  client.watch("lea", ({ kind }) => void watched.push(kind));
  await until(() => watched.at(-1) === "head");
  backend.answer = down;
  await expect.poll(() => watched.at(-1)).toBe("stalled");
  backend.answer = (key) => grant("lea", key);
  await client.refreshGrant();
  await expect.poll(() => watched.at(-1)).toBe("head");
});

test("a subscription is stalled while the grant has lapsed and the backend is down", async () => {
  const { backend, client } = await lapsing("max");
  const reader = listen(client, "max");
  await reader.ready;
  backend.answer = down;
  await expect.poll(() => reader.others.map(({ kind }) => kind), { timeout: 12_000 }).toContain("stalled");
  backend.answer = (key) => grant("max", key);
  await client.refreshGrant();
  await expect.poll(() => reader.others.map(({ kind }) => kind)).toContain("resumed");
  expect(reader.others.filter(({ kind }) => kind === "stalled")).toHaveLength(1);
});

test("a subscription that begins while the grant has lapsed is stalled, and misses nothing", async () => {
  const { backend, client } = await lapsing("ned");
  const first = listen(client, "ned-first");
  await first.ready;
  backend.answer = down;
  await expect.poll(() => first.others.map(({ kind }) => kind), { timeout: 12_000 }).toContain("stalled");
  const reader = listen(client, "ned");
  await expect.poll(() => reader.others.map(({ kind }) => kind), { timeout: 6000 }).toContain("stalled");
  await say(await network.client("neighbour"), "ned", ["meanwhile"]);
  backend.answer = (key) => grant("ned", key);
  await client.refreshGrant();
  await expect.poll(() => reader.texts).toContain("meanwhile");
});

test("a client that starts while its backend is down tells a new subscription so, and misses nothing", async () => {
  const storage = new MemoryStorage();
  const earlier = await network.client("oda", { storage });
  await say(earlier, "oda-first", ["hello"]);
  await earlier.close();
  const backend: { answer: (key: string) => Promise<string> } = { answer: down };
  const client = await network.client("oda", { storage, user: "oda", grant: (key) => backend.answer(key) });
  const reader = listen(client, "oda");
  await expect.poll(() => reader.others.map(({ kind }) => kind), { timeout: 12_000 }).toContain("stalled");
  await say(await network.client("neighbour"), "oda", ["meanwhile"]);
  backend.answer = (key) => grant("oda", key);
  await client.refreshGrant();
  await expect.poll(() => reader.texts).toContain("meanwhile");
});
