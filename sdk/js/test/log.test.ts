import { readdirSync, readFileSync } from "node:fs";
import { expect, test, vi } from "vitest";
import { FileStorage } from "../src/node.js";
import { HEAP_AT } from "../src/storage/folder/log-format.js";
import { MemoryStorage } from "../src/storage/memory.js";
import { type Change, type Storage, sortable, under } from "../src/storage/storage.js";
import { type Files, ForgetfulDisk } from "./support/forgetful-disk.js";
import { seeded } from "./support/talk.js";

const DIR = "device";
const KEYS = ["0", "1", "2", "3", "4"];
/** These found holes in the rule for a torn mark. */
const KEPT_SEEDS = [46, 1247];
const SEEDS = [
  ...new Set([...KEPT_SEEDS, ...Array.from({ length: Number(process.env.SEEDS ?? 50) }, (_, i) => i + 1)]),
];
/** With small logs, a trial has several files and moves entries between them. */
const CASES = SEEDS.flatMap((seed) => [16 << 20, 500].map((logBytes) => ({ seed, logBytes })));

let disk: ForgetfulDisk;
vi.mock("../src/storage/folder/folder-lock.js", () => ({ lockFolder: async () => async () => {} }));
vi.mock("node:fs/promises", () => ({
  mkdir: async () => {},
  realpath: async () => DIR,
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

function asDamage(error: unknown): undefined {
  expect(error).toMatchObject({ code: "damaged" });
}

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
      const key = KEYS[this.below(KEYS.length)] as string;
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
    const harmed = trial.damage(files);
    const storage = await trial.open(harmed).catch(asDamage);
    const whole = storage && (await contentOf(storage).catch(asDamage));
    if (whole === undefined) reported++;
    else expect(allowed).toContain(whole);
    if (!storage || whole !== undefined) continue;
    // Opening reads all but the sealed logs and the head's heap, so only their damage may wait for a read.
    const heapOf = (log?: Buffer) => log?.toString("hex", HEAP_AT, Number(files.log?.readBigUInt64BE(HEAP_AT - 8)));
    expect(Object.keys(harmed)).toHaveLength(Object.keys(files).length);
    if (harmed.log !== files.log) expect(heapOf(harmed.log)).not.toBe(heapOf(files.log));
    // One read's report must not excuse another's wrong answer.
    let fitting = allowed.map(
      (content) => new Map(content.split(",").map((one) => one.split("=") as [string, string])),
    );
    for (const key of KEYS) {
      const value = await storage.get(key).then((got) => ({ hex: got && Buffer.from(got).toString("hex") }), asDamage);
      if (value) fitting = fitting.filter((content) => content.get(key) === value.hex);
    }
    expect(fitting).not.toEqual([]);
  }
  expect(reported).toBeGreaterThan(0);
});

test.each(SEEDS.slice(0, 20))("a write that rejects is not there at the next opening: %i", async (seed) => {
  const [trial, value] = [new Trial(seed, 16 << 20), new Uint8Array(1)];
  for (let failing = 1; ; failing++) {
    const storage = await trial.open({});
    await storage.write([{ put: "a", value }], true);
    let steps = 0;
    disk.afterStep = () => {
      if (++steps === failing) throw new Error("the disk failed");
    };
    const error = await storage.write([{ put: "b", value }], true).catch((thrown) => thrown);
    if (!error) return expect(failing).toBeGreaterThan(4);
    expect(error.inDoubt).toBeUndefined();
    for (const files of [disk.content(), disk.afterPowerCut()]) {
      expect(await contentOf(await trial.open(files))).toBe("a=00");
    }
  }
});

test("a write that no sync can take back is in doubt, and only a power cut can bring it back", async () => {
  const trial = new Trial(1, 16 << 20);
  const storage = await trial.open({});
  disk.syncsFail = true;
  await expect(storage.write([{ put: "b", value: new Uint8Array(1) }], true)).rejects.toMatchObject({ inDoubt: true });
  expect(await contentOf(await trial.open(disk.content()))).toBe("");
});

/** The folders were written with logs of 1,500 bytes. */
async function sample(format: number): Promise<{ files: Files; content: string }> {
  const folder = new URL(`data/many-keys-${format}/`, import.meta.url);
  const files = Object.fromEntries(readdirSync(folder).map((name) => [name, readFileSync(new URL(name, folder))]));
  const key = (n: number) => `key ${String(n).padStart(2, "0")}`;
  const model = new MemoryStorage();
  await model.write([
    ...Array.from({ length: 60 }, (_, n) => ({ put: key((n * 7) % 60), value: new Uint8Array([1, n]) })),
    { clear: { from: key(10), to: key(20) } },
    { put: key(15), value: new Uint8Array([2]) },
    { remove: key(40) },
    { put: key(0), value: new Uint8Array([3]) },
  ]);
  return { files, content: await contentOf(model) };
}

test.each([2, 3].flatMap((format) => [16 << 20, 500].map((logBytes) => ({ format, logBytes }))))(
  "a sample folder opens whole, also after a crash in its first opening or change of head: %o",
  async ({ format, logBytes }) => {
    const { files, content } = await sample(format);
    const remains = [files];
    disk = new ForgetfulDisk(seeded(1), DIR, files);
    disk.afterStep = () => remains.push(disk.content(), disk.afterPowerCut());
    const storage = await FileStorage.open(DIR, { logBytes });
    await storage.write([], true);
    await storage.purge();
    expect(disk.content().log?.toString("latin1", 0, 8)).toBe("SHLNLOG3");
    for (const left of remains) expect(await contentOf(await new Trial(1, logBytes).open(left))).toBe(content);
  },
);

test.each([1, 2, 3, 4])("a deep tree reads as memory does, and its logs stay in proportion: %i", async (seed) => {
  const random = seeded(seed);
  const below = (bound: number) => Math.floor(random() * bound);
  const range = (from = below(600)) => ({ from: sortable(from), to: sortable(from + below(random() < 0.9 ? 8 : 200)) });
  const logBytes = 1 << (12 + (seed % 4));
  disk = new ForgetfulDisk(random, DIR);
  let storage = await FileStorage.open(DIR, { logBytes });
  const model = new MemoryStorage();
  for (let step = 0; step < 400; step++) {
    const value = new Uint8Array(below(300)).fill(step);
    const changes: Change[] = Array.from({ length: below(12) }, () => ({ put: sortable(below(600)), value }));
    changes.splice(below(6), 0, random() < 0.5 ? { clear: range() } : { remove: sortable(below(600)) });
    for (const target of [storage, model]) await target.write(changes, false);
    if (random() < 0.02) await storage.purge();
    if (random() < 0.05) storage = await storage.close().then(() => FileStorage.open(DIR, { logBytes }));
    const [asked, limit] = [range(), below(20)];
    expect(String(await storage.last(asked, limit))).toBe(String(await model.last(asked, limit)));
    expect(Buffer.concat(Object.values(disk.content())).length).toBeLessThan(3 * 600 * 200 + logBytes);
  }
  expect(await contentOf(storage)).toBe(await contentOf(model));
});

test.each(SEEDS.slice(0, Number(process.env.SEEDS ?? 4)))(
  "a deep tree outlasts a failing disk and power cuts, and a purge leaves no removed value: %i",
  async (seed) => {
    const random = seeded(seed);
    const below = (bound: number) => Math.floor(random() * bound);
    const [model, written, logBytes] = [new MemoryStorage(), [] as string[], 1 << (11 + (seed % 4))];
    const reopen = (files?: Files) => {
      disk = new ForgetfulDisk(random, DIR, files);
      return FileStorage.open(DIR, { logBytes });
    };
    let storage = await reopen();
    for (let step = 0; step < 100; step++) {
      const [from, text] = [below(200), `<${step}>`.padEnd(random() < 0.05 ? 5000 : 50)];
      const changes: Change[] = [{ clear: { from: sortable(from), to: sortable(from + below(12)) } }];
      for (let n = below(12); n > 0; n--) changes.push({ put: sortable(below(200)), value: Buffer.from(text) });
      written.push(text);
      disk.afterStep = () => {
        if (random() < 0.02) throw new Error("the disk is full");
      };
      if (random() < 0.1) await storage.purge().catch(() => {});
      await storage.write(changes, true).catch(() => {
        disk.afterStep = () => {};
        return storage.write(changes, true);
      });
      await model.write(changes);
      if (random() < 0.2) storage = await reopen(disk.afterPowerCut());
      expect(await contentOf(storage)).toBe(await contentOf(model));
    }
    disk.afterStep = () => {};
    await storage.purge();
    const held = (parts: Uint8Array[], bytes = Buffer.concat(parts)) => written.filter((text) => bytes.includes(text));
    const current = (await model.last(under(""), Infinity)).map(([, value]) => value);
    expect(held(Object.values(disk.afterPowerCut()))).toEqual(held(current));
  },
);

test("a damaged value stops only its readers, and a damaged page is reported at the next opening too", async () => {
  const { files } = await sample(3);
  const trial = new Trial(1, 16 << 20);
  let storage = await trial.open(files);
  await storage.write([{ put: "key 23", value: Buffer.from("sound") }], true);
  await storage.purge();
  const harm = (log: Buffer) => Buffer.from(log.toString("latin1").replace("sound", "wrong"), "latin1");
  storage = await trial.open(
    Object.fromEntries(Object.entries(disk.content()).map(([name, log]) => [name, harm(log)])),
  );
  await storage.purge();
  await expect(storage.get("key 23")).rejects.toMatchObject({ code: "damaged" });
  expect(await storage.get("key 24")).toHaveLength(2);

  const sealed = Object.keys(files).filter((name) => name !== "log");
  storage = await trial.open({ ...files, ...Object.fromEntries(sealed.map((name) => [name, Buffer.alloc(0)])) });
  await expect(storage.purge()).rejects.toMatchObject({ code: "damaged" });
  await expect(trial.open(disk.content())).rejects.toMatchObject({ code: "damaged" });
});
