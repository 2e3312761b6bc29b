import { randomUUID } from "node:crypto";
import { lutimes, readdir, readlink, rm, symlink } from "node:fs/promises";
import { join } from "node:path";
import { ShardlineError } from "../../errors.js";
import { isShared } from "./file-system.js";

const PREFIX = "holder_";
const NO_LINKS = ["EPERM", "ENOTSUP", "ENOSYS"];

/**
 * A machine cannot tell its clone's lock from its own before a restart, so it may take a shared folder from a holder
 * that still runs. Each holder therefore reaches the files through a link of its own, which the next one removes.
 * From then on it can open, rename and remove nothing, however long it has been paused.
 */
export class Fence {
  private constructor(
    private readonly dir: string,
    /** The folder's name for this holder. */
    readonly path: string,
  ) {}

  /** Call it with the lock held. Returns nothing where only one machine can have the folder, or there are no links. */
  static async raise(dir: string): Promise<Fence | undefined> {
    if (!(await isShared(dir))) return undefined;
    const own = PREFIX + randomUUID();
    try {
      await symlink(".", join(dir, own));
    } catch (error) {
      if (NO_LINKS.includes((error as NodeJS.ErrnoException).code ?? "")) return undefined;
      throw error;
    }
    // Its own link comes first, so of two that open at once at most one keeps the folder.
    for (const name of await readdir(dir)) {
      if (name.startsWith(PREFIX) && name !== own) await rm(join(dir, name), { force: true });
    }
    return new Fence(dir, join(dir, own));
  }

  /** A change goes to the file server, whereas a look could be answered from this machine's cache. */
  async check(): Promise<void> {
    try {
      await lutimes(this.path, new Date(), new Date()).catch(() => readlink(this.path));
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "ENOENT") throw error;
      throw new ShardlineError("locked", `another machine with this host name and machine ID has taken ${this.dir}`);
    }
  }

  /** A write counts only if the folder is still this holder's after it, since the next one may have read less. */
  async guard(write: () => Promise<void>): Promise<void> {
    await this.check();
    await write().catch(async (error) => {
      await this.checkAfterWrite();
      throw error;
    });
    await this.checkAfterWrite();
  }

  lower(): Promise<void> {
    return rm(this.path, { force: true });
  }

  private checkAfterWrite(): Promise<void> {
    return this.check().catch((error) => Promise.reject(Object.assign(error, { inDoubt: true })));
  }
}
