// A FileStorage's folder that several machines mount. A socket in it answers only on the machine that made it.
import { link, mkdtemp, readdir, rename, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { FileStorage } from "../src/node.js";

const [NFS, EXT4] = [0x6969, 0xef53];
const machine = { boot: "", host: "", id: "", fileSystem: NFS };

vi.mock("node:os", async (original) => ({ ...(await original()), hostname: () => machine.host }));
vi.mock("node:fs/promises", async (original) => {
  const real = await original<typeof import("node:fs/promises")>();
  return {
    ...real,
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

// A known issue: see journal/bugs/K2.md.
onLinux.fails("the lock of a clone with the same host name and machine ID holds", async () => {
  machine.boot = "the clone's";
  await expect(opening()).rejects.toMatchObject({ code: "locked" });
});
