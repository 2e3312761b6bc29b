import { copyFile, cp, mkdtemp, readdir, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterEach, beforeEach, expect, onTestFinished, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { type KeyRange, sortable } from "../src/storage/storage.js";
import { Sandbox } from "./support/sandbox.js";
import * as contract from "./support/storage-contract.js";
import { seeded } from "./support/talk.js";

let dir: string;
beforeEach(async () => {
  dir = await mkdtemp(join(tmpdir(), "shardline-js-"));
});
afterEach(() => rm(dir, { recursive: true }));

test("memory keeps the contract", async () => {
  const storage = new MemoryStorage();
  expect(await contract.exercise(async () => storage)).toBe(200);
});

test("files keep the contract, and their log stays in proportion", async () => {
  expect(await contract.exercise(() => FileStorage.open(dir), 100_000)).toBe(200);
  expect((await stat(join(dir, "log"))).size).toBeLessThan(2 * 40 * 100_000 + 2e6);
});

test("IndexedDB keeps the contract", async () => {
  const sandbox = await Sandbox.open<typeof contract>("test/support/storage-contract.ts");
  onTestFinished(() => sandbox.close());
  await sandbox.load(1);
  expect(await sandbox.call("exerciseIndexedDb")).toBe(200);
});

test.each([true, false, "error", "absent"] as const)(
  "IndexedDB asks to persist, does not wait for the answer, and tells it: %s",
  async (answer) => {
    const sandbox = await Sandbox.open<typeof contract>("test/support/storage-contract.ts");
    onTestFinished(() => sandbox.close());
    await sandbox.load(1);
    expect(await sandbox.call("askToPersist", answer)).toEqual([answer === "absent" ? 0 : 1, answer === true]);
  },
);

test("a page that is busy while it opens IndexedDB is not told of another tab", async () => {
  const sandbox = await Sandbox.open<typeof contract>("test/support/storage-contract.ts");
  onTestFinished(() => sandbox.close());
  await sandbox.load(1);
  expect(await sandbox.call("tryIndexedDbWhileBusy")).toBe("opened");
});

test("a read that the browser aborts fails only its caller", async () => {
  const sandbox = await Sandbox.open<typeof contract>("test/support/storage-contract.ts");
  onTestFinished(() => sandbox.close());
  await sandbox.load(1);
  expect(await sandbox.call("abortRead")).toBe(0);
});

test("IndexedDB's writes stay whole and fenced while promises are held back", async () => {
  const sandbox = await Sandbox.open<typeof contract>("test/support/storage-contract.ts");
  onTestFinished(() => sandbox.close());
  await sandbox.load(1);
  expect(await sandbox.call("useWithLatePromises")).toEqual(["stored", "stored", 2, "locked", 2]);
});

/** Chromium, started again after a sector of its database "contract" was zeroed. */
async function withCorruptDatabase(): Promise<Sandbox<typeof contract>> {
  let sandbox = await Sandbox.open<typeof contract>("test/support/storage-contract.ts");
  onTestFinished(() => sandbox.close());
  await sandbox.load(1);
  await sandbox.call("exerciseIndexedDb");
  sandbox = await sandbox.restart(async () => {
    const folder = join(sandbox.dir, "Default", "IndexedDB");
    const logs = (await readdir(folder, { recursive: true })).filter((name) => name.endsWith(".log"));
    for (const name of logs)
      await writeFile(join(folder, name), (await readFile(join(folder, name))).fill(0, 1024, 1536));
  });
  await sandbox.load(1);
  return sandbox;
}

test("a database that Chromium found corrupt does not pass for a new one", async () => {
  const sandbox = await withCorruptDatabase();
  expect([await sandbox.call("tryIndexedDb"), await sandbox.call("tryIndexedDb")]).toEqual(["damaged", "opened"]);
});

test("Chromium tells of corruption to the first database that an origin opens, whichever that is", async () => {
  const sandbox = await withCorruptDatabase();
  expect(await sandbox.call("tryIndexedDb", "another")).toBe("damaged");
});

test("a log that is cut anywhere after its last sync opens with whole batches, and takes more", async () => {
  const storage = await FileStorage.open(dir);
  const { size: synced } = await stat(join(dir, "log"));
  const value = new Uint8Array([1]);
  await storage.write(
    [
      { put: "a", value },
      { put: "b", value },
    ],
    false,
  );
  const log = await readFile(join(dir, "log"));
  await storage.close();
  for (let length = synced; length <= log.length; length += length < log.length - 5 ? 5 : 1) {
    await writeFile(join(dir, "log"), log.subarray(0, length));
    const torn = await FileStorage.open(dir);
    await torn.write([{ put: "c", value }], false);
    await torn.close();
    const mended = await FileStorage.open(dir);
    const keys = (await mended.last({ from: "a", to: "z" }, 9)).map(([key]) => key);
    expect(keys).toEqual(length === log.length ? ["a", "b", "c"] : ["c"]);
    await mended.close();
  }
});

test("a directory has one user at a time", async () => {
  const storage = await FileStorage.open(dir);
  await expect(FileStorage.open(dir)).rejects.toMatchObject({ code: "locked" });
  await storage.close();
});

test("a closed storage leaves its successor alone", async () => {
  const value = new Uint8Array([1]);
  const first = await FileStorage.open(dir);
  await first.close();
  const second = await FileStorage.open(dir);
  await second.write([{ put: "a", value }], true);
  await expect(first.write([{ put: "late", value }], false)).rejects.toMatchObject({ code: "closed" });
  await second.write([{ put: "b", value }], true);
  await first.close();
  await expect(FileStorage.open(dir)).rejects.toMatchObject({ code: "locked" });
  await second.close();
  const third = await FileStorage.open(dir);
  expect((await third.last({ from: "a", to: "z" }, 9)).map(([key]) => key)).toEqual(["a", "b"]);
  await third.close();
});

test("of those who race for a dead process's lock, one wins at most", async () => {
  for (let round = 0; round < 100; round++) {
    await writeFile(join(dir, `lock_${process.pid}_1_dead`), "");
    const tries = await Promise.allSettled([0, 1, 2].map(() => FileStorage.open(dir)));
    const opened = tries.flatMap((tried) => (tried.status === "fulfilled" ? [tried.value] : []));
    for (const storage of opened) await storage.close();
    expect(opened.length).toBeLessThanOrEqual(1);
  }
  await (await FileStorage.open(dir)).close();
  expect(await readdir(dir)).toEqual(["log"]);
});

/** The log of three batches before it is closed, and where the second lies in it. */
async function threeBatches(synced = "abc"): Promise<{ log: Buffer; from: number; to: number }> {
  const storage = await FileStorage.open(dir);
  const ends: number[] = [];
  for (const put of ["a", "b", "c"]) {
    await storage.write([{ put, value: new Uint8Array(700).fill(1) }], synced.includes(put));
    ends.push((await stat(join(dir, "log"))).size);
  }
  const log = await readFile(join(dir, "log"));
  await storage.close();
  return { log, from: ends[0] ?? 0, to: ends[1] ?? 0 };
}

test("a damaged log is not taken for a shorter one", async () => {
  const { log, from, to } = await threeBatches();
  for (let at = from; at < to; at += at < from + 40 ? 1 : 50) {
    await writeFile(
      join(dir, "log"),
      log.map((byte, i) => (i === at ? byte ^ 0x10 : byte)),
    );
    await expect(FileStorage.open(dir), `byte ${at}`).rejects.toMatchObject({ code: "damaged" });
  }
  expect(await readdir(dir)).toEqual(["log"]);
});

test("a synced log that has lost a sector or its end is damaged", async () => {
  const { log, from, to } = await threeBatches();
  const zeroed = [0, 512, 1024, 1536, 2048].map((at) => Buffer.from(log).fill(0, at, Math.min(at + 512, log.length)));
  const cut = [0, from, to, log.length - 1].map((length) => log.subarray(0, length));
  for (const [i, harmed] of [...zeroed, ...cut].entries()) {
    await writeFile(join(dir, "log"), harmed);
    await expect(FileStorage.open(dir), `case ${i}`).rejects.toMatchObject({ code: "damaged" });
  }
});

test("the sample log is read as it was written", async () => {
  await copyFile(new URL("data/sample-log", import.meta.url), join(dir, "log"));
  const storage = await FileStorage.open(dir);
  const entries = (await storage.last({ from: "a", to: "z" }, 9)).map(([key, value]) => [key, ...value]);
  expect(entries).toEqual([
    ["kept", 1, 2],
    ["unsynced", 5],
  ]);
  await storage.close();
});

test("a sound log from before format 1 is refused as such, and left as it is", async () => {
  const log = await readFile(new URL("data/unnumbered-log", import.meta.url));
  await writeFile(join(dir, "log"), log);
  await expect(FileStorage.open(dir)).rejects.toMatchObject({ code: "incompatible" });
  expect(await readFile(join(dir, "log"))).toEqual(log);
});

test("sectors that a power cut left empty end the log", async () => {
  const { log, from } = await threeBatches("a");
  for (const [start, end] of [
    [from, 1024],
    [1024, 1536],
    [1024, log.length],
  ]) {
    await writeFile(join(dir, "log"), Buffer.from(log).fill(0, start, end));
    const storage = await FileStorage.open(dir);
    expect((await storage.last({ from: "a", to: "z" }, 9)).map(([key]) => key)).toEqual(["a"]);
    await storage.close();
  }
});

test("files keep the contract over many logs, which stay in proportion", async () => {
  expect(await contract.exercise(() => FileStorage.open(dir, { logBytes: 20_000 }), 2000)).toBe(200);
  const sizes = await Promise.all((await readdir(dir)).map(async (name) => (await stat(join(dir, name))).size));
  expect(sizes.length).toBeGreaterThan(1);
  expect(sizes.reduce((sum, size) => sum + size)).toBeLessThan(3 * 40 * 2000);
});

test("memory keeps the order of thousands of keys", async () => {
  const [storage, random, model] = [new MemoryStorage(), seeded(1), new Set<string>()];
  const key = () => sortable(Math.floor(random() * 20_000));
  const within = ({ from, to }: KeyRange) => [...model].filter((key) => from <= key && key < to).sort();
  for (let round = 0; round < 20; round++) {
    const puts = Array.from({ length: 2000 }, () => ({ put: key(), value: new Uint8Array() }));
    const [clear, asked] = [0, 1].map(() => ({ from: key(), to: key() })) as [KeyRange, KeyRange];
    await storage.write([...puts, { clear }]);
    for (const { put } of puts) model.add(put);
    for (const gone of within(clear)) model.delete(gone);
    expect((await storage.last(asked, 1500)).map(([key]) => key)).toEqual(within(asked).slice(-1500));
  }
});

test.each([16 << 20, 1])("a log of format 1 takes more, with logs of %i bytes", async (logBytes) => {
  await copyFile(new URL("data/sample-log", import.meta.url), join(dir, "log"));
  const before = await FileStorage.open(dir, { logBytes });
  await before.write([{ put: "more", value: new Uint8Array([9]) }], true);
  await before.close();
  const storage = await FileStorage.open(dir);
  expect((await storage.last({ from: "a", to: "z" }, 9)).join(" ")).toBe("kept,1,2 more,9 unsynced,5");
  await storage.close();
});

test("the sample folder of format 2 is read as it was written", async () => {
  await cp(new URL("data/sample-folder-2", import.meta.url), dir, { recursive: true });
  const storage = await FileStorage.open(dir);
  expect((await storage.last({ from: "a", to: "z" }, 9)).join(" ")).toBe("kept,1,2 newest,4 replaced,3");
  await storage.close();
});
