import { mkdtemp, readdir, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterEach, beforeEach, expect, onTestFinished, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { Sandbox } from "./support/sandbox.js";
import * as contract from "./support/storage-contract.js";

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

test("a log that is cut anywhere opens with whole batches, and takes more", async () => {
  const storage = await FileStorage.open(dir);
  const value = new Uint8Array([1]);
  await storage.write(
    [
      { put: "a", value },
      { put: "b", value },
    ],
    true,
  );
  await storage.close();
  const log = await readFile(join(dir, "log"));
  for (let length = 0; length <= log.length; length += length < log.length - 5 ? 5 : 1) {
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
