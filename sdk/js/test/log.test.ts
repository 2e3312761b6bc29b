import { expect, test, vi } from "vitest";
import { FileStorage } from "../src/node.js";
import { type Change, MemoryStorage, type Storage, under } from "../src/storage.js";
import { ForgetfulDisk } from "./support/forgetful-disk.js";
import { seeded } from "./support/talk.js";

const LOG = "device/log";
/** These found holes in the rule for a torn mark. */
const KEPT_SEEDS = [46, 1247];
const SEEDS = [
  ...new Set([...KEPT_SEEDS, ...Array.from({ length: Number(process.env.SEEDS ?? 50) }, (_, i) => i + 1)]),
];

let disk: ForgetfulDisk;
vi.mock("../src/folder-lock.js", () => ({ lockFolder: async () => async () => {} }));
vi.mock("node:fs/promises", () => ({
  mkdir: async () => {},
  open: (path: string, flags?: string) => disk.open(path, flags),
  readFile: (path: string) => disk.readFile(path),
  rename: (from: string, to: string) => disk.rename(from, to),
}));

const contentOf = async (storage: Storage) =>
  (await storage.last(under(""), Infinity))
    .map(([key, value]) => `${key}=${Buffer.from(value).toString("hex")}`)
    .join();

/** A log as some moment left it, and the contents that it may open with: the last synced one and all later. */
interface Remains {
  log: Buffer | undefined;
  allowed: string[];
}

class Trial {
  private readonly random: () => number;

  constructor(seed: number) {
    this.random = seeded(seed);
  }

  /** Random writes, failures of the disk and reopenings. Returns what a kill or a power cut at each step leaves. */
  async live(): Promise<Remains[]> {
    const remains: Remains[] = [];
    const done: Change[] = [];
    let allowed = [""];
    let mayFail = false;
    disk = new ForgetfulDisk(this.random);
    const note = () => {
      for (const log of [disk.content(LOG), disk.afterPowerCut(LOG), disk.afterPowerCut(LOG)])
        remains.push({ log, allowed });
    };
    disk.afterStep = () => {
      note();
      if (mayFail && this.random() < 0.03) throw new Error("the disk failed");
    };
    let storage = await FileStorage.open("device");
    for (let step = 0; step < 20; step++) {
      const [changes, sync] = [this.changes(), this.random() < 0.4];
      const model = new MemoryStorage();
      await model.write([...done, ...changes]);
      const next = await contentOf(model);
      allowed = [...allowed, next];
      mayFail = true;
      const written = await storage.write(changes, sync).then(
        () => true,
        () => false,
      );
      mayFail = false;
      if (written) done.push(...changes);
      const reopen = written && this.random() < 0.1;
      if (reopen) storage = await storage.close().then(() => FileStorage.open("device"));
      if (written && (sync || reopen)) allowed = [next];
      note();
    }
    return remains;
  }

  /** One stretch of the log is flipped, zeroed, overwritten from elsewhere or cut out, or its end is lost. */
  damage(log: Buffer): Buffer {
    const copy = Buffer.from(log);
    const from = this.below([32, log.length, log.length][this.below(3)] as number) % log.length;
    const to = Math.min(from + ([1, 8, 512, 4096, Infinity][this.below(5)] as number), log.length);
    switch (this.below(5)) {
      case 0:
        return copy.fill(log.readUInt8(from) ^ (1 << this.below(8)), from, from + 1);
      case 1:
        return copy.fill(0, from, to);
      case 2:
        return copy.fill(0, from - (from % 512), to);
      case 3:
        return copy.fill(log.subarray(this.below(log.length)), from, to);
      default:
        return Buffer.concat([log.subarray(0, from), log.subarray(to)]);
    }
  }

  async open(log: Buffer | undefined): Promise<FileStorage> {
    disk = new ForgetfulDisk(this.random, { [LOG]: log });
    return FileStorage.open("device");
  }

  /** Half of the values are zeros, which look like sectors that were never written. */
  private changes(): Change[] {
    return Array.from({ length: 1 + this.below(2) }, () => {
      const key = String(this.below(5));
      const value = new Uint8Array(this.below(this.random() < 0.3 ? 1200 : 40)).fill(this.below(2) * this.below(256));
      return this.random() < 0.8 ? { put: key, value } : { remove: key };
    });
  }

  private below(bound: number): number {
    return Math.floor(this.random() * bound);
  }
}

test.each(SEEDS)("a crash at any moment keeps all that was synced, and the log takes more: seed %i", async (seed) => {
  const trial = new Trial(seed);
  for (const { log, allowed } of await trial.live()) {
    const storage = await trial.open(log);
    expect(allowed).toContain(await contentOf(storage));
    await storage.write([{ put: "more", value: new Uint8Array(1) }], true);
    expect(await contentOf(await trial.open(disk.afterPowerCut(LOG)))).toBe(await contentOf(storage));
  }
});

test.each(SEEDS)("damage is reported, or costs nothing that was synced: seed %i", async (seed) => {
  const trial = new Trial(seed);
  let reported = 0;
  for (const { log, allowed } of await trial.live()) {
    if (!log) continue;
    const outcome = await trial.open(trial.damage(log)).then(contentOf, (error) => error.code);
    if (outcome === "damaged") reported++;
    else expect(allowed).toContain(outcome);
  }
  expect(reported).toBeGreaterThan(0);
});
