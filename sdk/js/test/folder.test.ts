// A FileStorage's folder as other processes see it.
import { spawn, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdir, mkdtemp, open, readdir, rm, stat, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { afterEach, beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { FileStorage } from "../src/node.js";
import { sortable, under } from "../src/storage/storage.js";

/** A container's view of processes and of the network. Each program in one is process 1. */
const CONTAINER = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc", "--net"];
const hasContainers = spawnSync("unshare", [...CONTAINER.slice(1), "true"]).status === 0;

let dir: string;
beforeEach(async () => {
  dir = await mkdtemp(join(tmpdir(), "shardline-js-"));
});
afterEach(() => rm(dir, { recursive: true }));

/** Opens the folder in another process, which prints the code of the error or else what `then` gives, and stays. */
async function openElsewhere(wrapper: string[], folder: string, then = '"opened"') {
  const script = `
    const { FileStorage } = await import("./src/node.ts");
    const peakBefore = process.resourceUsage().maxRSS;
    console.log(await FileStorage.open(process.argv[1]).then(async (storage) => ${then}, (error) => error.code));
    process.stdin.resume();`;
  const [program = "", ...args] = [...wrapper, process.execPath, "--import=tsx", "--input-type=module", "--eval"];
  const child = spawn(program, [...args, script, folder]);
  onTestFinished(() => void child.kill("SIGKILL"));
  const [answer] = await once(createInterface(child.stdout), "line");
  const crash = () => {
    child.kill("SIGKILL");
    return once(child, "close");
  };
  return { answer, child, crash };
}

test("a process holds its folder while it is frozen, and no longer once it is killed", async () => {
  const folder = join(dir, "a long name ".repeat(15));
  const holder = await openElsewhere([], folder);
  await expect(FileStorage.open(folder)).rejects.toMatchObject({ code: "locked" });
  holder.child.kill("SIGSTOP");
  await expect(FileStorage.open(folder)).rejects.toMatchObject({ code: "locked" });
  await holder.crash();
  await (await FileStorage.open(folder)).close();
  expect(await readdir(folder)).toEqual(["log"]);
});

test.runIf(hasContainers)(
  "of two containers on one volume the second is locked out, until the first dies",
  async () => {
    const first = await openElsewhere(CONTAINER, dir);
    const second = await openElsewhere(CONTAINER, dir);
    expect([first.answer, second.answer]).toEqual(["opened", "locked"]);
    await first.crash();
    expect((await openElsewhere(CONTAINER, dir)).answer).toBe("opened");
  },
);

test.runIf(process.platform === "linux")("a client of release 0.1.0 holds its folder until it ends", async () => {
  const { child, crash } = await openElsewhere([], join(dir, "elsewhere"));
  const lock = `lock_${child.pid}_1_old`;
  await writeFile(join(dir, lock), "");
  await expect(FileStorage.open(dir)).rejects.toMatchObject({ code: "locked", message: expect.stringContaining(lock) });
  await crash();
  await (await FileStorage.open(dir)).close();
});

test.runIf(process.platform === "linux")("a lock names its process, which is all that release 0.1.0 sees", async () => {
  const { child } = await openElsewhere([], dir);
  const locks = (await readdir(dir)).filter((name) => name.startsWith("lock_"));
  expect(locks.map((name) => Number(name.split("_")[1]))).toEqual([child.pid]);
});

test.each(["directory", "link"])("a storage stays where it was opened when the %s changes", async (changed) => {
  const [before, value] = [process.cwd(), new Uint8Array(300)];
  onTestFinished(() => process.chdir(before));
  for (const user of ["ada", "bob"]) await mkdir(join(dir, user, "device"), { recursive: true });
  const enter = async (user: string) => {
    await rm(join(dir, "current"), { force: true });
    await symlink(user, join(dir, "current"));
    process.chdir(join(dir, user));
  };
  await enter("ada");
  const storage = await FileStorage.open(changed === "link" ? join(dir, "current", "device") : "device", {
    logBytes: 1000,
  });
  await enter("bob");
  for (let n = 0; n < 20; n++) await storage.write([{ put: sortable(n), value }], true);
  await storage.close();
  expect(await readdir(join(dir, "bob", "device"))).toEqual([]);
  const again = await FileStorage.open(join(dir, "ada", "device"));
  expect(await again.last(under(""), Infinity)).toHaveLength(20);
  await again.close();
});

test("opening a large storage and writing to it needs little memory, and copies little", async () => {
  const [storedMiB, value] = [256, new Uint8Array(1 << 20).fill(7)];
  const storage = await FileStorage.open(dir);
  for (let i = 0; i < storedMiB; i++) await storage.write([{ put: sortable(i), value }], false);
  await storage.close();
  const files = async () => Promise.all((await readdir(dir)).map((name) => stat(join(dir, name))));
  const before = new Set((await files()).map(({ ino }) => ino));
  const { answer } = await openElsewhere(
    [],
    dir,
    `storage.write([{ put: "more", value: new Uint8Array(1) }], true)
      .then(() => String((process.resourceUsage().maxRSS - peakBefore) / 1024))`,
  );
  expect(Number(answer)).toBeLessThan(storedMiB / 2);
  const copied = (await files()).filter(({ ino }) => !before.has(ino)).reduce((sum, { size }) => sum + size, 0);
  expect(copied).toBeLessThan(16 << 20);
});

test("a change of head, behind which posts wait, moves thousands of entries in a few reads", async () => {
  const storage = await FileStorage.open(dir);
  onTestFinished(() => storage.close());
  const folder = await open(dir);
  const reads = vi.spyOn(Object.getPrototypeOf(folder), "read");
  onTestFinished(() => reads.mockRestore());
  await folder.close();
  // Channels take turns, so the order of the keys is not that of the file.
  const entries = Array.from({ length: 8000 }, (_, n) => ({
    put: `${n % 16}/${sortable(n)}`,
    value: new Uint8Array(randomBytes(1000)),
  }));
  await storage.write(entries, false);
  await storage.purge();
  expect(reads.mock.calls.length).toBeLessThan(20);
  const stored = new Map(await storage.last(under(""), Infinity));
  expect(entries.every(({ put, value }) => Buffer.from(value).equals(stored.get(put) as Uint8Array))).toBe(true);
});

test("opening a storage of many keys and writing to it reads little, and keeps few in memory", async () => {
  const storage = await FileStorage.open(dir);
  for (let n = 0; n < 300_000; n += 1000) {
    const changes = Array.from({ length: 1000 }, (_, i) => `${i % 16}/${sortable(n + i)}`);
    await storage.write(
      changes.map((put) => ({ put, value: new Uint8Array(100) })),
      false,
    );
  }
  await storage.close();
  const folder = await open(dir);
  const reads = vi.spyOn(Object.getPrototypeOf(folder), "read");
  onTestFinished(() => reads.mockRestore());
  await folder.close();
  await (await FileStorage.open(dir)).close();
  // The values alone take 30 MB.
  expect(reads.mock.calls.reduce((sum, [, , length]) => sum + Number(length), 0)).toBeLessThan(6e6);
  const { answer } = await openElsewhere(
    ["env", "NODE_OPTIONS=--max-old-space-size=32"],
    dir,
    `storage.write([{ put: "more", value: new Uint8Array(1) }], true).then(() => storage.get("7/${sortable(7)}"))
      .then((value) => value.length)`,
  );
  expect(answer).toBe("100");
});
