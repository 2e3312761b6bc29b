// Node has no file locks, and a process ID means nothing in another container. These locks are the kernel's,
// so each ends with its process, and with nothing else.
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { constants, existsSync } from "node:fs";
import { open, readdir, rm } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { ShardlineError } from "./errors.js";

type Unlock = () => Promise<void>;

const PREFIX = "lock_";
/** The flag with which `open` takes a file for itself: libuv's on Windows, and O_EXLOCK on macOS and the BSDs. */
const EXCLUSIVE = process.platform === "win32" ? 0x1000_0000 : 0x20 | constants.O_NONBLOCK;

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

/**
 * Each taker listens on a socket of its own in the folder, and then looks for another's.
 * With one shared name, two could each replace a dead holder.
 */
async function lockBySocket(dir: string): Promise<Unlock> {
  const folder = await open(dir);
  // A socket's path may have only 107 bytes.
  const pathOf = (name: string) => `/proc/self/fd/${folder.fd}/${name}`;
  const own = PREFIX + randomUUID();
  const server = createServer((probe) => probe.destroy()).unref();
  const unlock = async () => {
    await new Promise((resolve) => server.close(resolve));
    await folder.close();
  };
  try {
    await once(server.listen({ path: pathOf(own), exclusive: true, writableAll: true }), "listening");
    for (const name of await readdir(dir)) {
      if (!name.startsWith(PREFIX) || name === own) continue;
      if (await listens(pathOf(name))) throw lockedError(dir);
      await rm(pathOf(name), { force: true });
    }
    // A rival that came before this socket listened has taken it for a dead holder's.
    if (!existsSync(pathOf(own))) throw lockedError(dir);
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
  return () => file.close();
}

/** Returns the function that unlocks. */
export const lockFolder = process.platform === "linux" ? lockBySocket : lockByFlag;
