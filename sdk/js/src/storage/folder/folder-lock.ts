// Node has no file locks, and a process ID means nothing in another container. These locks are the kernel's,
// so each ends with its process, and with nothing else.
import { createHash, randomUUID } from "node:crypto";
import { once } from "node:events";
import { constants, existsSync } from "node:fs";
import { open, readdir, readFile, rm } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { hostname } from "node:os";
import { join } from "node:path";
import { ShardlineError } from "../../errors.js";
import { isShared } from "./file-system.js";

type Unlock = () => Promise<void>;

const PREFIX = "lock_";
/** The flag with which `open` takes a file for itself: libuv's on Windows, and O_EXLOCK on macOS and the BSDs. */
const EXCLUSIVE = process.platform === "win32" ? 0x1000_0000 : 0x20 | constants.O_NONBLOCK;

const textOf = (path: string) => readFile(path, "utf8").catch(() => "");

/**
 * Three marks of this machine. Its containers share the first, and the other two outlast a restart.
 * Without an ID, nothing tells its earlier boot from another machine with its name.
 */
async function machineMarks(): Promise<string[]> {
  const boot = await textOf("/proc/sys/kernel/random/boot_id");
  const names = [boot, hostname(), (await textOf("/etc/machine-id")).trim() || boot];
  return names.map((name) => createHash("sha256").update(name).digest("hex").slice(0, 8));
}

/** A socket answers only on its own machine, so nothing tells whether another machine's holder still runs. */
async function refuseOtherMachines(dir: string, [boot, host, id]: string[]): Promise<void> {
  if (!(await isShared(dir))) return;
  for (const name of await readdir(dir)) {
    if (!name.startsWith(PREFIX) || name.includes(`_${boot}.`) || name.includes(`.${host}_${id}_`)) continue;
    const path = join(dir, name);
    throw new ShardlineError("locked", `another machine may hold ${path}: remove that if its client has ended`);
  }
}

const lockedError = (dir: string) => new ShardlineError("locked", `${dir} is open elsewhere`);

/** A frozen holder's socket still takes connections, or else has a full queue. */
async function listens(path: string): Promise<boolean> {
  const probe = connect(path);
  try {
    await once(probe, "connect");
    return true;
  } catch (error) {
    return !["ECONNREFUSED", "ENOENT"].includes((error as NodeJS.ErrnoException).code ?? "");
  } finally {
    probe.destroy();
  }
}

/** A lock that is no socket cannot be asked. It holds for as long as the process in its name runs. */
function refusePlainLock(name: string): void {
  const [, pid, start] = name.split("_").map(Number);
  // In a container, each run has the same ID.
  if (!pid || (pid === process.pid && start !== performance.timeOrigin)) return;
  try {
    process.kill(pid, 0);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== "EPERM") return;
  }
  throw new ShardlineError("locked", `the storage's file ${name} locks it: remove that if its client has ended`);
}

/** Removes the locks of the dead, and returns whether that was all but its own. */
async function clearRivals(dir: string, own?: string): Promise<boolean> {
  for (const entry of await readdir(dir, { withFileTypes: true })) {
    if (!entry.name.startsWith(PREFIX) || entry.name === own) continue;
    const path = join(dir, entry.name);
    if (entry.isFile()) refusePlainLock(entry.name);
    else if (await listens(path)) return false;
    await rm(path, { force: true });
  }
  return true;
}

/**
 * Each taker listens on a socket of its own in the folder, and then looks for another's.
 * With one shared name, two could each replace a dead holder.
 */
async function lockBySocket(dir: string): Promise<Unlock> {
  const marks = await machineMarks();
  const folder = await open(dir);
  // A socket's path may have only 107 bytes.
  const shortDir = `/proc/self/fd/${folder.fd}`;
  // Release 0.1.0 removes a lock that names no running process.
  const own = `${PREFIX}${process.pid}_${marks[0]}.${marks[1]}_${marks[2]}_${randomUUID()}`;
  const path = join(shortDir, own);
  const server = createServer((probe) => probe.destroy()).unref();
  const unlock = async () => {
    await new Promise((resolve) => server.close(resolve));
    await folder.close();
  };
  try {
    await once(server.listen({ path, exclusive: true, writableAll: true }), "listening");
    await refuseOtherMachines(dir, marks);
    // A rival that came before this socket listened has taken it for a dead holder's.
    if (!(await clearRivals(shortDir, own)) || !existsSync(path)) throw lockedError(dir);
    return unlock;
  } catch (error) {
    await unlock();
    throw error;
  }
}

async function lockByFlag(dir: string): Promise<Unlock> {
  const file = await open(join(dir, "lock"), constants.O_CREAT | constants.O_RDWR | EXCLUSIVE).catch((error) => {
    throw ["EAGAIN", "EBUSY"].includes(error.code) ? lockedError(dir) : error;
  });
  try {
    if (!(await clearRivals(dir))) throw lockedError(dir);
    return () => file.close();
  } catch (error) {
    await file.close();
    throw error;
  }
}

/** Returns the function that unlocks. */
export const lockFolder = process.platform === "linux" ? lockBySocket : lockByFlag;
