import { afterAll, expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Network } from "./support/network.js";
import { sleep } from "./support/one-fault.js";
import { listen, say } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());

const down = () => Promise.reject(new Error("the backend is down"));

/** Alice's storage, with one message of the channel and one unsent post for it. */
async function alices(channel: string): Promise<MemoryStorage> {
  const storage = new MemoryStorage();
  const alice = await network.client("alice", { storage });
  const heard = listen(alice, channel, { start: "beginning" });
  await say(alice, channel, ["private"]);
  await expect.poll(() => heard.texts).toEqual(["private"]);
  alice.disconnect();
  await alice.send(channel, "unsent");
  await alice.close();
  return storage;
}

async function expectStillHers(storage: MemoryStorage, channel: string): Promise<void> {
  const alice = await network.client("alice", { storage });
  await say(alice, channel, ["back"]);
  const { messages } = await alice.history(channel);
  expect(messages.map(({ user }) => user)).toEqual(["alice", "alice", "alice"]);
  expect(await network.texts(channel)).toEqual(["private", "unsent", "back"]);
}

test("a storage refuses another user, by the grant or offline by the option", async () => {
  const storage = await alices("refused");
  await expect(network.client("bob", { storage })).rejects.toMatchObject({ code: "incompatible" });
  const offline = network.client("bob", { storage, user: "bob", grant: down });
  await expect(offline).rejects.toMatchObject({ code: "incompatible" });
  await expectStillHers(storage, "refused");
});

test("a slow grant for another user shows nothing stored, and takes no post", async () => {
  const storage = await alices("slow");
  const grant = (identity: string) => sleep(2500).then(() => network.grant("bob", identity));
  const bob = await network.client("bob", { storage, grant });
  expect(bob.outbox).toEqual([]);
  const refused = { status: "rejected", reason: { code: "incompatible" } };
  const calls = await Promise.allSettled([bob.send("slow", "from bob"), bob.stored("slow")]);
  expect(calls).toMatchObject([refused, refused]);
  expect([bob.status.state, bob.outbox]).toEqual(["closed", []]);
  await bob.close();
  await expectStillHers(storage, "slow");
});

test("while the grant fails, whoever has opened a user's storage can neither read nor change it", async () => {
  const storage = await alices("failing");
  const bob = await network.client("bob", { storage, grant: down });
  expect(bob.outbox).toEqual([]);
  bob.subscribe("failing", () => {}, { after: { seq: 0, epoch: 0 } });
  const calls = [bob.stored("failing"), bob.storedChannels(), bob.send("failing", "from bob"), bob.forget("failing")];
  const outcomes = Promise.allSettled(calls);
  await sleep(300);
  await bob.close();
  expect(await outcomes).toMatchObject(calls.map(() => ({ status: "rejected", reason: { code: "closed" } })));
  const alice = await network.client("alice", { storage, user: "alice", grant: down });
  expect([alice.outbox.length, (await alice.stored("failing")).length]).toEqual([1, 1]);
  await alice.close();
  await expectStillHers(storage, "failing");
});

test("the owner's calls go on, in order, once the backend is back", async () => {
  const storage = await alices("late");
  let up = false;
  const alice = await network.client("alice", {
    storage,
    grant: (identity) => (up ? network.grant("alice", identity) : down()),
  });
  const [stored, ...posts] = [alice.stored("late"), alice.send("late", "one"), alice.send("late", "two")] as const;
  up = true;
  expect(await stored).toHaveLength(1);
  for (const post of posts) await (await post).saved;
  expect(await network.texts("late")).toEqual(["private", "unsent", "one", "two"]);
});

test("a storage knows its user though no bridge was ever reached", async () => {
  const storage = new MemoryStorage();
  const alice = await network.client("alice", { storage });
  alice.disconnect();
  await alice.send("never", "unsent");
  await alice.close();
  await expect(network.client("bob", { storage })).rejects.toMatchObject({ code: "incompatible" });
  const elsewhere = network.client("alice", { storage, network: alice.identity });
  await expect(elsewhere).rejects.toMatchObject({ code: "incompatible" });
});

test("a client ends when its backend begins to answer for another user", async () => {
  let user = "alice";
  const client = await network.client(user, { grant: (identity) => network.grant(user, identity) });
  await say(client, "switch", ["hers"]);
  user = "bob";
  await expect(client.refreshGrant()).rejects.toThrow("another user");
  await expect(client.send("switch", "his")).rejects.toMatchObject({ code: "incompatible" });
});

test("a storage object has one client at a time", async () => {
  const storage = new MemoryStorage();
  const first = await network.client("alice", { storage });
  await expect(network.client("alice", { storage })).rejects.toMatchObject({ code: "locked" });
  await say(first, "single", ["still works"]);
  await first.close();
  await say(await network.client("alice", { storage }), "single", ["next"]);
});
