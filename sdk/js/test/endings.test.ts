import { expect, test } from "vitest";
import { type Cancellation, MemoryStorage } from "../src/index.js";
import { draftKey, draftNumber, draftsIn } from "../src/sending/drafts.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { say, textOf } from "./support/talk.js";

async function texts(model: Model): Promise<string[]> {
  return (await (await model.client("reader")).history("club")).messages.map(textOf);
}

/** An offline client that has queued two posts, and whose storage writes only once `disk.ready` lets it. */
async function queued(model: Model) {
  const storage = new MemoryStorage();
  const [write, disk] = [storage.write.bind(storage), { ready: async (): Promise<unknown> => undefined }];
  storage.write = (changes, sync) => disk.ready().then(() => write(changes, sync));
  const client = await model.client("ada", { storage });
  await say(client, "club", ["first"]);
  client.disconnect();
  const [regretted, later] = [await client.send("club", "regretted"), await client.send("club", "later")];
  return { storage, disk, client, regretted, later };
}

const full = () => Promise.reject(new Error("the disk is full"));

test("a post that the listener cancels as it leaves may be saved, and the next one is sent", () =>
  Model.play({}, async (model) => {
    const { client, regretted, later } = await queued(model);
    let answer: Promise<Cancellation> | undefined;
    client.on("post", (post) => {
      if (post === regretted && post.state === "sending") answer = client.cancel(post);
    });
    client.connect();
    await sleep(20_000);
    expect([await answer, later.state]).toEqual(["maybe-saved", "saved"]);
  }));

test("later posts wait until a cancelled post's removal is stored", () =>
  Model.play({}, async (model) => {
    const { disk, client, regretted, later } = await queued(model);
    disk.ready = () => sleep(5000);
    const answer = client.cancel(regretted);
    client.connect();
    await sleep(3000);
    disk.ready = async () => {};
    expect(await texts(model)).toEqual(["first"]);
    expect(await answer).toBe("cancelled");
    await later.saved;
    expect(await texts(model)).toEqual(["first", "later"]);
  }));

test("a post that a full disk cannot cancel keeps its place for the next start", () =>
  Model.play({}, async (model) => {
    const { storage, disk, client, regretted } = await queued(model);
    disk.ready = full;
    await expect(client.cancel(regretted)).rejects.toThrow("the disk is full");
    client.connect();
    await sleep(3000);
    await client.close();
    await expect(regretted.saved).rejects.toMatchObject({ code: "closed" });
    disk.ready = async () => {};
    const next = await model.client("ada", { storage });
    await until(() => next.outbox.length === 0);
    expect(await texts(model)).toEqual(["first", "regretted", "later"]);
  }));

test("a post that a full disk cannot cancel waits, and is cancelled once there is room", () =>
  Model.play({}, async (model) => {
    const { disk, client, regretted, later } = await queued(model);
    disk.ready = full;
    await expect(client.cancel(regretted)).rejects.toThrow("the disk is full");
    client.connect();
    await sleep(3000);
    expect(client.outbox.map(({ state }) => state)).toEqual(["waiting", "waiting"]);
    disk.ready = async () => {};
    await later.saved;
    expect(regretted).toMatchObject({ state: "failed", maybeSaved: false, error: { code: "cancelled" } });
    expect(await texts(model)).toEqual(["first", "later"]);
  }));

test("the repeat of a post that may be saved may be saved too", () =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    await say(client, "club", ["first"]);
    model.hold({ down: true });
    const post = await client.send("club", "twice", { key: "k" });
    await sleep(200);
    client.disconnect();
    expect(await client.cancel(post)).toBe("maybe-saved");
    await sleep(120_000);
    expect(await client.cancel(await client.send("club", "twice", { key: "k" }))).toBe("maybe-saved");
    expect(await client.cancel(await client.send("club", "another", { key: "k" }))).toBe("cancelled");
  }));

test("a restart does not forget that a cancelled post may be saved", () =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    const before = await model.client("ada", { storage });
    await say(before, "club", ["first"]);
    model.hold({ down: true });
    const post = await before.send("club", "twice", { key: "k" });
    await sleep(200);
    before.disconnect();
    expect(await before.cancel(post)).toBe("maybe-saved");
    await before.close();
    const after = await model.client("ada", { storage });
    after.disconnect();
    expect(await after.cancel(await after.send("club", "twice", { key: "k" }))).toBe("maybe-saved");
    expect(await after.cancel(await after.send("club", "another", { key: "k" }))).toBe("cancelled");
  }));

test("a post that may be saved can be cancelled on a disk that takes only removals", () =>
  Model.play({}, async (model) => {
    const { storage, client, regretted } = await queued(model);
    await client.close();
    const after = await model.client("ada", { storage });
    after.disconnect();
    const write = storage.write.bind(storage);
    storage.write = (changes, sync) => (changes.some((change) => "put" in change) ? full() : write(changes, sync));
    expect(await after.cancel(regretted)).toBe("maybe-saved");
    expect(await storage.last(draftsIn(0), 9)).toHaveLength(1);
  }));

test("a post that is stored twice is cancelled with its copy", () =>
  Model.play({}, async (model) => {
    const { storage, client } = await queued(model);
    await client.close();
    const [[key, value] = ["", new Uint8Array()]] = await storage.last(draftsIn(0), Infinity);
    await storage.write([{ put: draftKey(draftNumber(key) + 2), value }], true);
    model.hold({ up: true });
    const next = await model.client("ada", { storage });
    next.disconnect();
    for (const post of next.outbox.slice(0, 1)) await next.cancel(post);
    model.hold({});
    next.connect();
    await sleep(5000);
    expect(await texts(model)).toEqual(["first", "later"]);
  }));
