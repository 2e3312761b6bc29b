// What IndexedDbStorage makes of losses that Chromium does not report, with harm done to a real profile's files.
import { cp, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { afterEach, beforeEach, describe, expect, test } from "vitest";
import { cutInHalf, DATABASE_LOG, type Harm, harmFiles, WITNESSES, zeroSector } from "./support/browser-files.js";
import { Sandbox } from "./support/sandbox.js";
import type * as page from "./support/witness-page.js";

let sandbox: Sandbox<typeof page>;
beforeEach(async () => {
  sandbox = await Sandbox.open("test/support/witness-page.ts");
  await sandbox.load(1);
});
afterEach(() => sandbox.close());

async function restartAfter(which: RegExp, harm: Harm): Promise<void> {
  sandbox = await sandbox.restart(() => harmFiles(sandbox.dir, which, harm));
  await sandbox.load(1);
}

const countTwice = async (name: string) => [await sandbox.call("count", name), await sandbox.call("count", name)];
const ALL_BUT_THE_FILE = "indexeddb,local_storage";
const clear = (storageTypes: string) =>
  sandbox.command("Storage.clearDataForOrigin", { origin: sandbox.origin, storageTypes });

/** No time is promised for a long run of synced writes, so it need only move on: by 100 within the usual wait. */
function beginWithSyncedWrites(...runs: { count: number; bytes: number }[]): void {
  const STEP = 100;
  const total = runs.reduce((sum, { count }) => sum + count, 0);
  const write = async () => {
    for (const { count, bytes } of runs) await sandbox.call("store", "a", count, true, bytes);
  };
  const watch = async () => {
    for (let made = 0; made < total; made += STEP) {
      const next = Math.min(made + STEP, total);
      await expect.poll(() => sandbox.call("writesMade"), { interval: 200 }).toBeGreaterThanOrEqual(next);
    }
  };
  beforeEach(async () => void (await Promise.all([write(), watch()])), (total / STEP + 2) * 30_000);
}

/** Each write is a little over 1,000 bytes of the log, so this tears the last. */
const cutLastPost: Harm = (bytes) => bytes.subarray(0, -1000);

test("a database that has lost one synced write says so once, and keeps the rest", async () => {
  await sandbox.call("store", "a", 20);
  await restartAfter(DATABASE_LOG, cutLastPost);
  expect(await countTwice("a")).toEqual(["damaged", 19]);
  await sandbox.call("store", "a", 1);
  await restartAfter(DATABASE_LOG, cutLastPost);
  expect(await countTwice("a")).toEqual(["damaged", 19]);
});

test("a database that has lost older writes and kept the newest says so once", async () => {
  // Chromium moves each 4 MiB of its log to a table, and forgets the table if the manifest loses its end.
  await sandbox.call("store", "a", 250, true, 40_000);
  await restartAfter(/IndexedDB.*MANIFEST/, (bytes) => bytes.subarray(0, -1));
  expect(await countTwice("a")).toEqual(["damaged", expect.toSatisfy((count) => count < 250)]);
});

describe("with a table of posts that 1,010 writes have followed", () => {
  beginWithSyncedWrites({ count: 110, bytes: 40_000 }, { count: 1010, bytes: 1 });

  test("a database that has lost those posts says so once", async () => {
    await restartAfter(/IndexedDB.*MANIFEST/, (bytes) => bytes.subarray(0, -1));
    expect(await countTwice("a")).toEqual(["damaged", expect.toSatisfy((count) => count < 1120)]);
  });
});

test("posts that settle raise no alarm", async () => {
  await sandbox.call("storeUncounted", "a", 5);
  for (const left of [4, 3]) {
    await sandbox.call("settleOldest", "a");
    expect(await sandbox.call("count", "a")).toBe(left);
  }
});

test("a database that has lost a synced removal, such as a cancel, says so", async () => {
  await sandbox.call("store", "a", 1);
  const [databases, before] = [join(sandbox.dir, "Default", "IndexedDB"), join(sandbox.dir, "before")];
  sandbox = await sandbox.restart(() => cp(databases, before, { recursive: true }));
  await sandbox.load(1);
  await sandbox.call("empty", "a");
  sandbox = await sandbox.restart(() => rm(databases, { recursive: true }).then(() => rename(before, databases)));
  await sandbox.load(1);
  expect(await countTwice("a")).toEqual(["damaged", 1]);
});

test("a loss is reported though the browser was killed as soon as the post had returned", async () => {
  await sandbox.call("keepOpen", "a");
  await sandbox.call("slowRecords", 1000);
  await sandbox.call("storeInKept", 2);
  sandbox = await sandbox.crash();
  await sandbox.load(1);
  await clear(ALL_BUT_THE_FILE);
  expect(await countTwice("a")).toEqual(["damaged", 0]);
});

test("a worker is told too", async () => {
  await sandbox.call("inWorker", "store", "a", 20);
  await restartAfter(DATABASE_LOG, cutLastPost);
  expect(await sandbox.call("inWorker", "count", "a")).toBe("damaged");
  expect(await sandbox.call("inWorker", "count", "a")).toBe(19);
});

test.each([
  ["is corrupt", zeroSector],
  ["is empty", () => ""],
])("each database is told when the origin's file %s", async (_, harm) => {
  const names = ["a", "b/..", ""];
  for (const name of names) await sandbox.call("store", name, 5);
  await restartAfter(DATABASE_LOG, harm);
  for (const name of names) expect(await countTwice(name)).toEqual(["damaged", 0]);
  expect(await sandbox.call("count", "new")).toBe(0);
});

test("a database that has lost no synced write opens, whatever else the file has lost", async () => {
  await sandbox.call("store", "a", 5);
  await sandbox.call("store", "a", 40, false);
  await sandbox.call("store", "b", 5);
  await restartAfter(DATABASE_LOG, cutInHalf);
  expect(await sandbox.call("count", "a")).toSatisfy((count) => count >= 5 && count < 45);
  expect(await countTwice("b")).toEqual(["damaged", 0]);
});

test("a loss under an open storage is reported at the next start, however much is written first", async () => {
  await sandbox.call("store", "a", 2);
  await sandbox.call("keepOpen", "a");
  await clear("indexeddb");
  await sandbox.call("storeInKept", 5);
  await sandbox.call("closeKept");
  expect(await countTwice("a")).toEqual(["damaged", 5]);
});

test.each(["read", "write"] as const)("a %s that the browser cuts off is done again", async (kind) => {
  await sandbox.call("store", "a", 2);
  await sandbox.call("keepOpen", "a");
  await sandbox.call("beginWork", kind);
  await clear("indexeddb");
  expect(await sandbox.call("errorsOfWork")).toEqual([]);
  await sandbox.call("closeKept");
  expect(await sandbox.call("count", "a")).toBe("damaged");
});

test("a database from before the witness opens as it is, and is watched from its next post", async () => {
  await sandbox.call("storeUncounted", "a", 5);
  expect(await sandbox.call("count", "a")).toBe(5);
  await sandbox.call("store", "a", 1);
  await restartAfter(DATABASE_LOG, cutLastPost);
  expect(await countTwice("a")).toEqual(["damaged", 5]);
});

test("writes that overlap or fail raise no alarm", async () => {
  expect(await sandbox.call("storeAtOnce", "a", [true, false, true, true, false])).toBe(3);
  await sandbox.call("store", "a", 1);
  expect(await sandbox.call("count", "a")).toBe(4);
});

describe("after 1,010 writes", () => {
  beginWithSyncedWrites({ count: 1010, bytes: 1 });

  test("the tally stays small, and a loss is still reported only once", async () => {
    expect(await sandbox.call("countKeys", "a")).toBe(1010 + 1000 + 1);
    expect(await sandbox.call("count", "a")).toBe(1010);
    await clear("indexeddb");
    expect(await countTwice("a")).toEqual(["damaged", 0]);
  });
});

test("a browser that is killed in mid-write raises no alarm", async () => {
  let held = 0;
  for (let round = 1; round <= 3; round++) {
    await sandbox.call("storeForEver", "a", round);
    sandbox = await sandbox.crash();
    await sandbox.load(1);
    const now = await sandbox.call("count", "a");
    expect(now).toBeGreaterThanOrEqual(held + round);
    held = now as number;
  }
  await clear(ALL_BUT_THE_FILE);
  expect(await countTwice("a")).toEqual(["damaged", 0]);
});

test("a tab that takes over from one that was writing raises no alarm", async () => {
  for (let round = 1; round <= 5; round++) {
    await sandbox.call("storeForEver", "a", 1);
    await sandbox.load(1);
    await sandbox.call("released", "a");
    expect(await sandbox.call("count", "a")).toBeGreaterThanOrEqual(round);
  }
});

test("cleared site data is a first start, also under an open storage", async () => {
  await sandbox.call("store", "shut", 5);
  await sandbox.call("store", "open", 5);
  await sandbox.call("keepOpen", "open");
  await clear("all");
  await sandbox.call("storeInKept", 1);
  await sandbox.call("closeKept");
  expect([await sandbox.call("count", "shut"), await sandbox.call("count", "open")]).toEqual([0, 1]);
});

test("a record that is under way does not outlive cleared site data", async () => {
  await sandbox.call("keepOpen", "a");
  await sandbox.call("storeAndHoldRecord");
  await clear("all");
  await sandbox.call("releaseRecords");
  await sandbox.call("closeKept");
  expect(await sandbox.call("count", "a")).toBe(0);
});

test("records that crashes left unfinished do not silence the witness", async () => {
  await sandbox.call("beginAllRecords", "a");
  sandbox = await sandbox.crash();
  await sandbox.load(1);
  await sandbox.call("store", "a", 1);
  await clear(ALL_BUT_THE_FILE);
  expect(await countTwice("a")).toEqual(["damaged", 0]);
});

test("a storage that is deleted on purpose starts anew, unless it is open", async () => {
  await sandbox.call("store", "a", 5);
  await sandbox.call("store", "b", 5);
  await sandbox.call("keepOpen", "b");
  const erased = [];
  for (const name of ["a", "b", "none"]) erased.push(await sandbox.call("erase", name));
  expect(erased).toEqual(["deleted", "locked", "deleted"]);
  await sandbox.call("closeKept");
  expect([await sandbox.call("count", "a"), await sandbox.call("count", "b")]).toEqual([0, 5]);
});

test("a full quota raises no alarm, and lets room be made", async () => {
  await sandbox.call("store", "a", 5);
  // Chromium remembers for a while that there was room.
  sandbox = await sandbox.restart(async () => {});
  await sandbox.load(1);
  await sandbox.command("Storage.overrideQuotaForOrigin", { origin: sandbox.origin, quotaSize: 1 });
  expect(await sandbox.call("tryToStore", "a")).toBe("QuotaExceededError");
  expect(await sandbox.call("count", "a")).toBe(5);
  await sandbox.call("settleOldest", "a");
  expect(await sandbox.call("count", "a")).toBe(4);
  await sandbox.call("empty", "a");
  expect(await sandbox.call("count", "a")).toBe(0);
});

test.each<[string, RegExp, Harm]>([
  ["has a higher digit", WITNESSES, (bytes) => bytes.fill("9", 0, 1)],
  ["is cut short", WITNESSES, cutInHalf],
  ["is in a corrupt file system", /File System.*(\.log|MANIFEST-\d+)$/, (bytes) => bytes.fill(0xff, 8)],
])("a witness that %s stops nothing, and is made anew", async (_, which, harm) => {
  await sandbox.call("store", "a", 5);
  await restartAfter(which, harm);
  expect(await sandbox.call("count", "a")).toBe(5);
  await clear(ALL_BUT_THE_FILE);
  expect(await countTwice("a")).toEqual(["damaged", 0]);
});

const wipe: Harm = () => "";

test.each<[string, RegExp, Harm, Harm, number]>([
  ["emptied", WITNESSES, wipe, cutLastPost, 4],
  ["cut short", WITNESSES, cutInHalf, cutLastPost, 4],
  ["lost with its file system", /File System.*(\.log|MANIFEST-\d+)$/, (bytes) => bytes.fill(0xff, 8), cutLastPost, 4],
  ["emptied, as is the database", WITNESSES, wipe, wipe, 0],
])("a loss is reported once though the witness's note is gone and its file %s", async (_, which, harm, loss, left) => {
  await sandbox.call("store", "a", 5);
  sandbox = await sandbox.restart(async () => {
    await harmFiles(sandbox.dir, DATABASE_LOG, loss);
    await harmFiles(sandbox.dir, which, harm);
    await harmFiles(sandbox.dir, /Local Storage.*\.(log|ldb)$/, wipe);
  });
  await sandbox.load(1);
  expect(await countTwice("a")).toEqual(["damaged", left]);
});

test("a witness that is gone raises no alarm where its file cannot be written", async () => {
  await sandbox.call("store", "a", 5);
  await clear("local_storage,file_systems");
  await sandbox.call("barWitnesses", "writing");
  expect(await sandbox.call("count", "a")).toBe(5);
});

test.each(["reading", "writing"] as const)("a browser that bars %s the witness stores as before", async (how) => {
  await sandbox.call("store", "a", 5);
  await sandbox.call("barWitnesses", how);
  await sandbox.call("store", "a", 5);
  expect(await sandbox.call("count", "a")).toBe(10);
  await sandbox.load(1);
  expect(await sandbox.call("count", "a")).toBe(10);
});

test("a witness that cannot be written reports a loss only once", async () => {
  await sandbox.call("store", "a", 5);
  await sandbox.call("barWitnesses", "writing");
  await clear("indexeddb");
  expect(await countTwice("a")).toEqual(["damaged", 0]);
});

test("a loss is reported though the page ended before the witness's file had heard of the post", async () => {
  await sandbox.call("store", "a", 5);
  await sandbox.call("keepOpen", "a");
  await sandbox.call("storeAndHoldRecord");
  await restartAfter(DATABASE_LOG, cutLastPost);
  expect(await countTwice("a")).toEqual(["damaged", 5]);
});

test("a loss is reported though the witness's file went too, as in an eviction", async () => {
  await sandbox.call("store", "a", 5);
  await clear("indexeddb,file_systems");
  expect(await countTwice("a")).toEqual(["damaged", 0]);
});

test("a write whose request throws applies none of its changes", async () => {
  expect(await sandbox.call("storeWithOneUnfit", "a")).toBe("DataCloneError");
  expect(await countTwice("a")).toEqual([0, 0]);
});
