// A FileStorage's folder that several machines mount. A socket in it answers only on the machine that made it.
import { link, mkdtemp, readdir, rename, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { FileStorage } from "../src/node.js";

const [NFS, EXT4] = [0x6969, 0xef53];
const machine = { boot: "", host: "", id: "", fileSystem: NFS, beforeCall: undefined as (() => unknown) | undefined };

vi.mock("node:os", async (original) => ({ ...(await original()), hostname: () => machine.host }));
vi.mock("node:fs/promises", async (original) => {
  const real = await original<typeof import("node:fs/promises")>();
  const pausing = <T extends object>(target: T, ...names: (keyof T)[]): T => {
    for (const name of names) {
      const call = (target[name] as (...args: unknown[]) => unknown).bind(target);
      const paused = (...args: unknown[]) => Promise.resolve(machine.beforeCall?.()).then(() => call(...args));
      Object.assign(target, { [name]: paused });
    }
    return target;
  };
  const open: typeof real.open = async (...args) => pausing(await real.open(...args), "write", "truncate");
  return {
    ...pausing({ ...real, open }, "open", "rename", "rm", "readdir", "lutimes"),
    statfs: async (path: string) => ({ ...(await real.statfs(path)), type: machine.fileSystem }),
    readFile: async (path: string) => {
      if (path.endsWith("machine-id")) return machine.id;
      return path.endsWith("boot_id") ? machine.boot : real.readFile(path, "utf8");
    },
  };
});

let dir: string;
let lock: string;

/** Leaves a lock that nothing answers at, which is how a live one looks from another machine. */
async function leaveLock(id: string): Promise<void> {
  const made = await mkdtemp(join(tmpdir(), "shardline-js-"));
  onTestFinished(() => rm(made, { recursive: true }));
  dir = made;
  Object.assign(machine, { boot: "first", host: "a", id, fileSystem: NFS });
  const holder = await FileStorage.open(dir);
  lock = (await readdir(dir)).find((name) => name.startsWith("lock")) ?? "";
  await link(join(dir, lock), join(dir, "spare"));
  await holder.close();
  await link(join(dir, "spare"), join(dir, lock));
}

beforeEach(() => leaveLock("one"));

const onLinux = test.runIf(process.platform === "linux");

onLinux("another machine's lock holds until it is removed, and the error names it", async () => {
  Object.assign(machine, { boot: "second", host: "b" });
  const refusal = { code: "locked", message: expect.stringContaining(join(dir, lock)) };
  await expect(FileStorage.open(dir)).rejects.toMatchObject(refusal);
  await rm(join(dir, lock));
  await (await FileStorage.open(dir)).close();
});

onLinux.each([
  ["another container of this machine", { host: "b" }],
  ["this machine before it was restarted", { boot: "second" }],
  ["a machine from which the disk has moved", { boot: "second", host: "b", fileSystem: EXT4 }],
])("the silent lock of %s is a dead one", async (_, now) => {
  Object.assign(machine, now);
  await (await FileStorage.open(dir)).close();
  expect(await readdir(dir)).not.toContain(lock);
});

const opening = () => FileStorage.open(dir).then((storage) => storage.close());

onLinux.each([
  ["has another ID", "one", "two"],
  ["has no ID", "", ""],
])("the lock of a machine with the same host name holds if that %s", async (_, theirs, ours) => {
  await leaveLock(theirs);
  Object.assign(machine, { boot: "second", id: ours });
  await expect(opening()).rejects.toMatchObject({ code: "locked" });
});

onLinux("an earlier release's lock, which names no machine, holds", async () => {
  await rename(join(dir, lock), join(dir, `lock_1_${crypto.randomUUID()}`));
  await expect(opening()).rejects.toMatchObject({ code: "locked" });
});

const put = (storage: FileStorage, key: string, sync = true) =>
  storage.write([{ put: key, value: new Uint8Array(100).fill(key.length) }], sync);

/** Opens the folder from a machine with the same host name and ID, at which the holder's lock does not answer. */
async function openOnClone(logBytes?: number): Promise<FileStorage> {
  for (const name of await readdir(dir)) {
    if (!name.startsWith("lock")) continue;
    await rm(join(dir, name));
    await link(join(dir, "spare"), join(dir, name));
  }
  machine.boot += "'s clone";
  return FileStorage.open(dir, { logBytes });
}

async function keysAfterClosing(...storages: FileStorage[]): Promise<string[]> {
  for (const storage of storages) await storage.close();
  const next = await FileStorage.open(dir);
  const entries = await next.last({ from: "", to: "~" }, Infinity).finally(() => next.close());
  for (const [key, value] of entries) expect([...value]).toEqual(Array(100).fill(key.length));
  return entries.map(([key]) => key);
}

onLinux("a clone takes the storage over, and its former holder is told so", async () => {
  const first = await FileStorage.open(dir);
  await put(first, "before");
  const second = await openOnClone();
  await put(second, "clone");
  const refusal = await put(first, "late").catch((error) => error);
  expect([refusal?.code, refusal?.inDoubt]).toEqual(["locked", undefined]);
  await expect(first.purge()).rejects.toMatchObject({ code: "locked" });
  expect(await keysAfterClosing(first, second)).toEqual(["before", "clone"]);
});

onLinux(
  "wherever a holder is paused while a clone takes over, no write that either has confirmed is lost",
  async () => {
    const logBytes = 1024;
    for (let pauseAt = 0, paused = true; paused; pauseAt++) {
      await leaveLock("one");
      const first = await FileStorage.open(dir, { logBytes });
      const [confirmed, possible, holders] = [[] as string[], [] as string[], [first]];
      const write = async (storage: FileStorage, key: string) => {
        const error = await put(storage, key).catch((thrown) => thrown);
        if (error) expect([storage === first, error.code]).toEqual([true, "locked"]);
        if (!error) confirmed.push(key);
        if (!error || error.inDoubt) possible.push(key);
      };
      let calls = 0;
      paused = false;
      machine.beforeCall = async () => {
        if (calls++ !== pauseAt) return;
        paused = true;
        const second = await openOnClone(logBytes);
        holders.push(second);
        for (let i = 0; i < 1 + (pauseAt % 9); i++) await write(second, `the clone's ${i}`);
      };
      for (let i = 0; i < 10; i++) await write(first, `first ${i}`);
      machine.beforeCall = undefined;
      const keys = await keysAfterClosing(...holders);
      expect(keys).toEqual(expect.arrayContaining(confirmed));
      expect(possible).toEqual(expect.arrayContaining(keys));
    }
  },
  300_000,
);
