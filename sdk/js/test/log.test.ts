import { expect, test, vi } from "vitest";
import { FileStorage } from "../src/node.js";
import { type Change, MemoryStorage, type Storage, under } from "../src/storage.js";
import { type Files, ForgetfulDisk } from "./support/forgetful-disk.js";
import { seeded } from "./support/talk.js";

const DIR = "device";
/** These found holes in the rule for a torn mark. */
const KEPT_SEEDS = [46, 1247];
const SEEDS = [
  ...new Set([...KEPT_SEEDS, ...Array.from({ length: Number(process.env.SEEDS ?? 50) }, (_, i) => i + 1)]),
];
/** With small logs, a trial has several files and moves entries between them. */
const CASES = SEEDS.flatMap((seed) => [16 << 20, 500].map((logBytes) => ({ seed, logBytes })));

let disk: ForgetfulDisk;
vi.mock("../src/folder-lock.js", () => ({ lockFolder: async () => async () => {} }));
vi.mock("node:fs/promises", () => ({
  mkdir: async () => {},
  open: (path: string, flags: string) => disk.open(path, flags),
  readdir: () => disk.readdir(),
  rm: (path: string) => disk.rm(path),
  statfs: async () => ({ bavail: Infinity, bsize: 1 }),
  rename: (from: string, to: string) => disk.rename(from, to),
}));

const contentOf = async (storage: Storage) =>
  (await storage.last(under(""), Infinity))
    .map(([key, value]) => `${key}=${Buffer.from(value).toString("hex")}`)
    .join();

/** A folder as some moment left it, and the contents that it may open with: the last synced one and all later. */
interface Remains {
  files: Files;
  allowed: string[];
}

class Trial {
  private readonly random: () => number;

  constructor(
    seed: number,
    private readonly logBytes: number,
  ) {
    this.random = seeded(seed);
  }

  /** Random writes, failures of the disk and reopenings. Returns what a kill or a power cut at each step leaves. */
  async live(): Promise<Remains[]> {
    const remains: Remains[] = [];
    const done: Change[] = [];
    let allowed = [""];
    let mayFail = false;
    disk = new ForgetfulDisk(this.random, DIR);
    const note = () => {
      for (const files of [disk.content(), disk.afterPowerCut(), disk.afterPowerCut()])
        remains.push({ files, allowed });
    };
    disk.afterStep = () => {
      note();
      if (mayFail && this.random() < 0.03) throw new Error("the disk failed");
    };
    let storage = await this.reopen();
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
      if (reopen) storage = await storage.close().then(() => this.reopen());
      if (written && (sync || reopen)) allowed = [next];
      note();
    }
    return remains;
  }

  /** One log is harmed, or one of several is lost. */
  damage(files: Files): Files {
    const names = Object.keys(files).filter((name) => !name.endsWith(".next"));
    const name = names[this.below(names.length)] as string;
    const { [name]: log, ...others } = files;
    return names.length > 1 && this.random() < 0.1 ? others : { ...others, [name]: this.harm(log as Buffer) };
  }

  /** One stretch of the log is flipped, zeroed, overwritten from elsewhere or cut out, or its end is lost. */
  private harm(log: Buffer): Buffer {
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

  async open(files: Files): Promise<FileStorage> {
    disk = new ForgetfulDisk(this.random, DIR, files);
    return this.reopen();
  }

  private reopen(): Promise<FileStorage> {
    return FileStorage.open(DIR, { logBytes: this.logBytes });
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

test.each(CASES)("a crash at any moment keeps all that was synced, and the log takes more: %o", async (of) => {
  const trial = new Trial(of.seed, of.logBytes);
  for (const { files, allowed } of await trial.live()) {
    const storage = await trial.open(files);
    expect(allowed).toContain(await contentOf(storage));
    await storage.write([{ put: "more", value: new Uint8Array(1) }], true);
    const written = await contentOf(storage);
    expect(await contentOf(await trial.open(disk.afterPowerCut()))).toBe(written);
  }
});

test.each(CASES)("damage is reported, or costs nothing that was synced: %o", async (of) => {
  const trial = new Trial(of.seed, of.logBytes);
  let reported = 0;
  for (const { files, allowed } of await trial.live()) {
    if (!files.log) continue;
    const outcome = await trial.open(trial.damage(files)).then(contentOf, (error) => error.code);
    if (outcome === "damaged") reported++;
    else expect(allowed).toContain(outcome);
  }
  expect(reported).toBeGreaterThan(0);
});
