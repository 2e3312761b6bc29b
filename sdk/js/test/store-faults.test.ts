import { expect, test } from "vitest";
import { Archive } from "../src/device/archive.js";
import { Writer } from "../src/device/writer.js";
import { damagedError } from "../src/errors.js";
import { type Change, MemoryStorage } from "../src/index.js";
import { under } from "../src/storage/storage.js";
import { bigEndian, concat } from "../src/util/bytes.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, numbered, say, textOf } from "./support/talk.js";

const GARBAGE = new Uint8Array([0xff, 0xff, 0xff]);

/** A storage that has been in use: three stored messages, each in its own entry, and two unsent posts. */
async function used(model: Model): Promise<MemoryStorage> {
  const storage = new MemoryStorage();
  const client = await model.client("owner", { storage });
  const heard = listen(client, "club");
  await heard.ready;
  for (const text of numbered("m", 3)) await Promise.all([say(client, "club", [text]), sleep(100)]);
  client.disconnect();
  for (const text of numbered("unsent", 2)) await client.send("club", text);
  await client.close();
  return storage;
}

async function keyAt(storage: MemoryStorage, prefix: string, index = 0): Promise<string> {
  return (await storage.last(under(prefix), Infinity))[index]?.[0] ?? prefix;
}

test("a power cut after `ready` does not move a subscription's start", () =>
  Model.play({}, async (model) => {
    const durable = new MemoryStorage();
    const unsynced: Change[] = [];
    const storage = new (class extends MemoryStorage {
      override async write(changes: readonly Change[], sync: boolean) {
        await super.write(changes, sync);
        unsynced.push(...changes);
        if (sync) await durable.write(unsynced.splice(0));
      }
    })();
    const before = await model.client("phone", { storage });
    await listen(before, "club").ready;
    before.disconnect();
    await say(await model.client("talker"), "club", ["while it was off"]);
    const heard = listen(await model.client("phone", { storage: durable }), "club");
    await until(() => heard.others.length > 0);
    expect(heard.texts).toEqual(["while it was off"]);
  }));

test.each(["the next post", "closing"])("a saved post that a full storage kept is removed by %s", (occasion) =>
  Model.play({}, async (model) => {
    let full = false;
    const storage = new (class extends MemoryStorage {
      override write(changes: readonly Change[]) {
        return full ? Promise.reject(new Error("the disk is full")) : super.write(changes);
      }
    })();
    const client = await model.client("phone", { storage });
    const post = await client.send("club", "once");
    full = true;
    await Promise.all([post.saved, sleep(1000)]);
    full = false;
    await Promise.all([occasion === "closing" ? client.close() : say(client, "club", ["next"]), sleep(1000)]);
    expect(await storage.last(under("outbox/"), 9)).toEqual([]);
  }),
);

test.each(["map", "pass"])("a damaged %s is fetched again", (key) =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    await storage.write([{ put: key, value: GARBAGE }]);
    const client = await model.client("owner", { storage });
    await Promise.all(client.outbox.map(({ saved }) => saved));
    expect(model.log("club").head).toBe(5);
  }),
);

test.each(["map", "pass", "network", "time/"])("a storage that itself reports damage to %s loses nothing", (prefix) =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    const [damaged, get] = [await keyAt(storage, prefix), storage.get.bind(storage)];
    storage.get = (key) => (key === damaged ? Promise.reject(damagedError(key)) : get(key));
    const client = await model.client("owner", { storage });
    const heard = listen(client, "club");
    await heard.ready;
    await until(() => heard.texts.length === 2);
    expect(heard.texts).toEqual(numbered("unsent", 2));
  }),
);

test("a send that the storage could neither take nor rule out says so, with its key", () =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    const client = await model.client("phone", { storage });
    const failure = Object.assign(new Error("no space"), { code: "ENOSPC" });
    storage.write = () => Promise.reject(failure);
    await expect(client.send("club", "never")).rejects.not.toHaveProperty("maybeSaved");
    Object.assign(failure, { inDoubt: true });
    const doubt = { code: "ENOSPC", maybeSaved: true, key: "k" };
    await expect(client.send("club", "perhaps", { key: "k" })).rejects.toMatchObject(doubt);
  }));

test("a storage that failed to record its user takes no post without that record", () =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    const write = storage.write.bind(storage);
    let full = true;
    storage.write = (changes) =>
      full && changes.some((change) => "put" in change && change.put === "user")
        ? Promise.reject(new Error("the disk is full"))
        : write(changes);
    const first = await model.client("ada", { storage });
    await until(() => first.status.state === "connected");
    first.disconnect();
    full = false;
    await first.send("club", "hers");
    await first.close();
    await expect(model.client("bob", { storage, user: "bob" })).rejects.toMatchObject({ code: "incompatible" });
    await model.client("ada", { storage });
    await until(() => model.log("club").head === 1);
  }));

test.each(["seed", "outbox/"])("damage to %s is named as such", (prefix) =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    await storage.write([{ put: await keyAt(storage, prefix), value: GARBAGE }]);
    await expect(model.client("owner", { storage })).rejects.toMatchObject({ code: "damaged" });
  }),
);

test("an unsent post with a changed payload is not sent", () =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    const key = await keyAt(storage, "outbox/");
    const value = Buffer.from((await storage.get(key)) ?? []);
    value.write("U", value.indexOf("unsent"));
    await storage.write([{ put: key, value: new Uint8Array(value) }]);
    await expect(model.client("owner", { storage })).rejects.toMatchObject({ code: "damaged" });
  }));

test("a damaged cursor ends its subscription, until the app says where to go on", () =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    await storage.write([{ put: await keyAt(storage, "cursor/"), value: GARBAGE }]);
    const client = await model.client("owner", { storage });
    await expect(listen(client, "club").ready).rejects.toMatchObject({ code: "damaged" });
    const heard = listen(client, "club", { after: model.log("club").saved[1] });
    await until(() => heard.texts.length === 3);
    expect(heard.texts).toEqual(["m 2", ...numbered("unsent", 2)]);
  }));

test("a cursor whose time is damaged takes its message's, and without that is damaged", () =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    await storage.write([{ put: await keyAt(storage, "time/"), value: GARBAGE }]);
    const archive = new Archive(new Writer(storage), 10);
    expect(await archive.place("club")).toMatchObject({ seq: 3 });
    await storage.write([{ clear: under("run/") }]);
    await expect(archive.place("club")).rejects.toMatchObject({ code: "damaged" });
  }));

test.each([
  ["keeps no messages", { keep: 0 }, 1, ["caught-up"], ["missed"]],
  ["has had no message since its start, from a reset", {}, 0, ["reset", "caught-up"], ["old", "missed"]],
])("a storage from before cursors had times resumes though it %s", (_, options, heardBefore, kinds, texts) =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    const talker = await model.client("talker");
    await say(talker, "club", ["old"]);
    const before = await model.client("phone", { storage, ...options });
    const first = listen(before, "club");
    await first.ready;
    await say(talker, "club", numbered("heard", heardBefore));
    await until(() => first.texts.length === heardBefore);
    await before.close();
    await storage.write([{ clear: under("time/") }]);
    await say(talker, "club", ["missed"]);
    const heard = listen(await model.client("phone", { storage, ...options }), "club");
    await heard.ready;
    await until(() => heard.others.at(-1)?.kind === "caught-up");
    expect([heard.others.map(({ kind }) => kind), heard.texts]).toEqual([kinds, texts]);
  }),
);

test("a time is not taken for that of a cursor which an older build has moved on", async () => {
  const storage = new MemoryStorage();
  const archive = new Archive(new Writer(storage), 10);
  await archive.jump("club", { seq: 3, epoch: 0, time: 1000 });
  expect(await archive.place("club")).toEqual({ seq: 3, epoch: 0, time: 1000 });
  await storage.write([{ put: await keyAt(storage, "cursor/"), value: concat(bigEndian(5, 8), bigEndian(0, 4)) }]);
  expect(await archive.place("club")).toEqual({ seq: 5, epoch: 0 });
});

test.each(["damaged", "missing"])("stored messages begin after one that is %s", (harm) =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    const key = await keyAt(storage, "run/", 1);
    await storage.write([harm === "missing" ? { remove: key } : { put: key, value: GARBAGE }]);
    const client = await model.client("owner", { storage });
    expect((await client.stored("club")).map(textOf)).toEqual(["m 2"]);
  }),
);

test("a storage that itself reports a damaged message still gives those after it", () =>
  Model.play({}, async (model) => {
    const storage = await used(model);
    const [damaged, last] = [await keyAt(storage, "run/"), storage.last.bind(storage)];
    storage.last = async (range, limit) => {
      const entries = await last(range, limit);
      if (entries.some(([key]) => key === damaged)) throw damagedError(damaged);
      return entries;
    };
    expect((await new Archive(new Writer(storage), 10).newest("club", 10)).map(textOf)).toEqual(["m 1", "m 2"]);
  }));
