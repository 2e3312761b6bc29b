// Storages that know no user, as release 0.1.0 left them.
import { afterAll, expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Network } from "./support/network.js";
import { sleep } from "./support/one-fault.js";
import { listen, say, textOf } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());

const down = () => Promise.reject(new Error("the backend is down"));
const forgetUser = (storage: MemoryStorage) => storage.write([{ remove: "user" }, { remove: "unclaimed" }]);

/** Alice's, with an unsent post for the channel. She has stored its one message, unless she has only posted. */
async function ownerless(channel: string, past: "read" | "posted" | "posted and read"): Promise<MemoryStorage> {
  const storage = new MemoryStorage();
  const alice = await network.client("alice", { storage });
  await say(past === "read" ? await network.client("carol") : alice, channel, ["private"]);
  if (past !== "posted") {
    const heard = listen(alice, channel, { start: "beginning" });
    await expect.poll(() => heard.texts).toEqual(["private"]);
  }
  alice.disconnect();
  await alice.send(channel, "unsent", { key: "k" });
  await alice.close();
  await forgetUser(storage);
  return storage;
}

const authors = async (channel: string) =>
  (await (await network.client("reader")).history(channel)).messages.map((one) => `${one.user}: ${textOf(one)}`);

test("its own stored messages name its owner, also offline", async () => {
  const storage = await ownerless("own", "posted and read");
  await expect(network.client("bob", { storage })).rejects.toMatchObject({ code: "incompatible" });
  const offline = network.client("bob", { storage, user: "bob", grant: down });
  await expect(offline).rejects.toMatchObject({ code: "incompatible" });
  const alice = await network.client("alice", { storage });
  expect([alice.status.unclaimed, (await alice.stored("own")).length]).toEqual([1, 1]);
  await alice.claim();
  await expect.poll(() => authors("own")).toEqual(["alice: private", "alice: unsent"]);
});

test.each(["posted", "posted and read"] as const)(
  "a post may be another user's although only one has %s on the device",
  async (past) => {
    const storage = await ownerless(past, past);
    for (const text of ["first", "second"]) {
      const alice = await network.client("alice", { storage });
      await say(alice, past, [text]);
      await sleep(300);
      expect([alice.outbox, alice.status.unclaimed]).toEqual([[], 1]);
      await alice.close();
    }
    expect(await network.texts(past)).toEqual(["private", "first", "second"]);
  },
);

test.each(["read", "posted"] as const)("another user never sends the posts of one who has %s", async (past) => {
  const channel = `held ${past}`;
  const storage = await ownerless(channel, past);
  // His own posts must not pass for evidence, at this start or the next.
  for (const text of ["first", "second"]) {
    const bob = await network.client("bob", { storage, user: "bob" });
    expect([bob.outbox, bob.status.unclaimed, bob.status.warning]).toEqual([[], 1, expect.stringContaining("claim")]);
    await say(bob, channel, [text]);
    await sleep(300);
    await bob.close();
  }
  const bob = await network.client("bob", { storage });
  await bob.dropUnclaimed();
  await bob.close();
  const again = await network.client("bob", { storage });
  await again.claim();
  expect([again.outbox, again.status.unclaimed]).toEqual([[], undefined]);
  await say(again, channel, ["third"]);
  expect(await network.texts(channel)).toEqual(["private", "first", "second", "third"]);
});

test("a storage that two users have shared is neither's", async () => {
  const storage = await ownerless("shared", "posted and read");
  await storage.write([{ put: "user", value: new TextEncoder().encode("bob") }]);
  const bob = await network.client("bob", { storage });
  const heard = listen(bob, "shared");
  await expect.poll(() => heard.texts).toEqual(["unsent"]);
  bob.disconnect();
  await bob.send("shared", "his");
  await bob.close();
  await forgetUser(storage);
  const alice = await network.client("alice", { storage });
  expect([alice.outbox, alice.status.unclaimed]).toEqual([[], 1]);
});

test("stored messages are shown once a grant has covered their channel", async () => {
  const storage = await ownerless("secret/club", "read");
  const view = async (grant: (identity: string) => Promise<string>) => {
    const client = await network.client("bob", { storage, user: "bob", grant });
    const seen = [await client.storedChannels(), (await client.stored("secret/club")).map(textOf)];
    await client.close();
    return seen.flat();
  };
  expect(await view(down)).toEqual([]);
  expect(await view((identity) => network.grant("bob", identity, { prefix: "open/" }))).toEqual([]);
  expect(await view((identity) => network.grant("bob", identity, { prefix: "secret/" }))).toHaveLength(2);
  expect(await view(down)).toEqual(["secret/club", "private"]);
});

test("an app that knows whose it is claims all of it, offline and for good", async () => {
  const storage = await ownerless("claimed", "read");
  const alice = await network.client("alice", { storage, user: "alice", grant: down });
  await Promise.all([alice.claim(), alice.claim()]);
  await alice.send("claimed", "later");
  expect([alice.outbox.length, (await alice.stored("claimed")).length]).toEqual([2, 1]);
  await alice.close();
  await network.client("alice", { storage });
  await expect.poll(() => network.texts("claimed")).toEqual(["private", "unsent", "later"]);
});

test("a post that the app has repeated before the claim is saved once", async () => {
  const alice = await network.client("alice", { storage: await ownerless("twin", "read") });
  alice.disconnect();
  const repeat = await alice.send("twin", "unsent", { key: "k" });
  await alice.claim();
  alice.connect();
  await repeat.saved;
  await say(alice, "twin", ["next"]);
  expect([alice.outbox, await network.texts("twin")]).toEqual([[], ["private", "unsent", "next"]]);
});

test("a new storage takes no post before it knows its user", async () => {
  const storage = new MemoryStorage();
  const alice = await network.client("alice", { storage, grant: down });
  const outcome = alice.send("nameless", "hers").catch((error) => error.code);
  await sleep(100);
  await alice.close();
  expect(await outcome).toBe("closed");
  const bob = await network.client("bob", { storage });
  await say(bob, "nameless", ["his"]);
  expect([bob.status.unclaimed, await network.texts("nameless")]).toEqual([undefined, ["his"]]);
});
