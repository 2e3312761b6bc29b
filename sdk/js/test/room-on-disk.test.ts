// FileStorage on a volume of its own, which it can fill.
import { expect, test, vi } from "vitest";
import { FileStorage } from "../src/node.js";
import { sortable, under } from "../src/storage/storage.js";
import { ForgetfulDisk } from "./support/forgetful-disk.js";
import { seeded } from "./support/talk.js";

const DIR = "device";
const logBytes = 64 << 10;
const value = () => new Uint8Array(500).fill(1);

let disk: ForgetfulDisk;
vi.mock("../src/storage/folder/folder-lock.js", () => ({ lockFolder: async () => async () => {} }));
vi.mock("node:fs/promises", () => ({
  mkdir: async () => {},
  realpath: async () => DIR,
  open: (path: string, flags: string) => disk.open(path, flags),
  readdir: () => disk.readdir(),
  rm: (path: string) => disk.rm(path),
  statfs: async () => ({ bavail: disk.capacity - disk.used, bsize: 1 }),
  rename: (from: string, to: string) => disk.rename(from, to),
}));

/** Returns how many it has taken before it was full. */
async function fill(storage: FileStorage, prefix: string, most = Infinity): Promise<number> {
  for (let count = 0; count < most; count++) {
    const error = await storage.write([{ put: prefix + sortable(count), value: value() }], true).catch((e) => e);
    if (!error) continue;
    expect(error.code).toBe("ENOSPC");
    return count;
  }
  return most;
}

test.each([1, 50, 200])(
  "a storage that has filled its disk gets room back by removals, beside %i kept",
  async (kept) => {
    disk = new ForgetfulDisk(seeded(1), DIR);
    disk.capacity = 5 * logBytes;
    let storage = await FileStorage.open(DIR, { logBytes });
    expect(await fill(storage, "kept/", kept)).toBe(kept);
    for (let round = 0; round < 4; round++) {
      const count = await fill(storage, "outbox/");
      expect(count + kept).toBeGreaterThan(300);
      if (round % 2) storage = await storage.close().then(() => FileStorage.open(DIR, { logBytes }));
      for (let i = 0; i < count; i++) await storage.write([{ remove: `outbox/${sortable(i)}` }], false);
    }
    expect(await storage.last(under(""), Infinity)).toHaveLength(kept);
  },
);

test("a storage shrinks soon after a large removal", async () => {
  disk = new ForgetfulDisk(seeded(1), DIR);
  const storage = await FileStorage.open(DIR, { logBytes });
  await fill(storage, "kept/", 10);
  await fill(storage, "run/", 2000);
  await storage.write([{ clear: under("run/") }], true);
  for (let i = 0; i < 64; i++) await storage.write([{ put: "cursor", value: new Uint8Array(12) }], false);
  expect(disk.used).toBeLessThan(logBytes);
  expect(await storage.last(under(""), Infinity)).toHaveLength(11);
});
