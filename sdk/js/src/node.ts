import { mkdir, realpath } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { isDamage, ShardlineError } from "./errors.js";
import { Fence } from "./storage/folder/fence.js";
import { lockFolder } from "./storage/folder/folder-lock.js";
import { syncFolder } from "./storage/folder/log-file.js";
import { LogFolder } from "./storage/folder/log-folder.js";
import type { Change, Entry, KeyRange, Storage } from "./storage/storage.js";
import { handleFor } from "./util/handle.js";

/** Returns a path that neither the working directory nor a link can turn into another folder's. */
async function makeFolder(path: string): Promise<string> {
  const dir = resolve(path);
  const outermost = await mkdir(dir, { recursive: true, mode: 0o700 });
  for (let made = dir; outermost && made.startsWith(outermost); made = dirname(made)) await syncFolder(dirname(made));
  return realpath(dir);
}

async function loadLogs(dir: string, logBytes: number, fence?: Fence): Promise<LogFolder> {
  const logs = new LogFolder(fence?.path ?? dir, logBytes, fence !== undefined);
  try {
    await logs.load();
    return logs;
  } catch (error) {
    await logs.close();
    await fence?.check();
    throw error;
  }
}

/** Storage for Node: logs in a directory. */
export class FileStorage implements Storage {
  private busy: Promise<unknown> = Promise.resolve();
  private closing?: Promise<void>;

  private constructor(
    private readonly logs: LogFolder,
    private readonly unlock: () => Promise<void>,
    private readonly fence?: Fence,
  ) {}

  /** `logBytes` is the size at which a log is full. A write needs about that much memory and free disk. */
  static async open(path: string, { logBytes = 16 << 20 } = {}): Promise<FileStorage> {
    const dir = await makeFolder(path);
    const unlock = await lockFolder(dir);
    let fence: Fence | undefined;
    const release = async () => Promise.resolve(fence?.lower()).finally(unlock);
    try {
      fence = await Fence.raise(dir);
      const load = () => loadLogs(dir, logBytes, fence);
      // The last write of an earlier holder can land in the middle of a reading, and look like damage.
      const logs = await load().catch((error) => (fence && isDamage(error) ? load() : Promise.reject(error)));
      return handleFor(new FileStorage(logs, release, fence));
    } catch (error) {
      await release();
      throw error;
    }
  }

  async get(key: string): Promise<Uint8Array | undefined> {
    return (await this.last({ from: key, to: `${key}\0` }, 1))[0]?.[1];
  }

  last(range: KeyRange, limit: number): Promise<Entry[]> {
    return this.inTurn(() =>
      this.logs.last(range, limit).catch(async (error) => {
        await this.fence?.check();
        throw error;
      }),
    );
  }

  write(changes: readonly Change[], sync: boolean): Promise<void> {
    return this.change(() => this.logs.write(changes, sync));
  }

  /** It rewrites the logs one at a time, and other calls have their turns between. */
  async purge(): Promise<void> {
    const newest = await this.inTurn(async () => this.logs.newest);
    while (this.logs.oldest <= newest) await this.change(() => this.logs.retireOldest());
  }

  close(): Promise<void> {
    this.closing ??= this.inTurn(() => this.logs.close().finally(this.unlock));
    return this.closing;
  }

  private change(write: () => Promise<void>): Promise<void> {
    return this.inTurn(() => this.fence?.guard(write) ?? write());
  }

  private async inTurn<T>(work: () => Promise<T>): Promise<T> {
    // The directory may have another user by now.
    if (this.closing) throw new ShardlineError("closed", "the storage is closed");
    const done = this.busy.then(work);
    this.busy = done.catch(() => {});
    return done;
  }
}
