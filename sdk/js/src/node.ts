import { mkdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { ShardlineError } from "./errors.js";
import { lockFolder } from "./folder-lock.js";
import { LogFile } from "./log-file.js";
import { decodeLog } from "./log-format.js";
import { type Change, MemoryStorage } from "./storage.js";

/** Storage for Node: a log in a directory, with all of its content also in memory. */
export class FileStorage extends MemoryStorage {
  private log?: LogFile;
  private closed = false;

  private constructor(
    private readonly path: string,
    private readonly unlock: () => Promise<void>,
  ) {
    super();
  }

  static async open(dir: string): Promise<FileStorage> {
    await mkdir(dir, { recursive: true, mode: 0o700 });
    const storage = new FileStorage(join(dir, "log"), await lockFolder(dir));
    try {
      await storage.load();
    } catch (error) {
      await storage.close();
      throw error;
    }
    return storage;
  }

  override async write(changes: readonly Change[], sync: boolean): Promise<void> {
    // The directory may have another user by now, whose log a rewrite would replace.
    if (this.closed) throw new ShardlineError("closed", "the storage is closed");
    const log = this.log && !this.log.spent ? this.log : await this.rewrite();
    await log.append(changes, sync);
    this.apply(changes);
  }

  override async close(): Promise<void> {
    if (this.closed) return;
    this.closed = true;
    try {
      await this.log?.close();
    } finally {
      await this.unlock();
    }
  }

  private async load(): Promise<void> {
    const log = await readFile(this.path).catch((error: NodeJS.ErrnoException) => {
      if (error.code !== "ENOENT") throw error;
    });
    if (log) for (const changes of decodeLog(log, this.path)) this.apply(changes);
    else await this.rewrite();
  }

  /** Replaces the log with one that holds only what is current. */
  private async rewrite(): Promise<LogFile> {
    const old = this.log;
    this.log = undefined;
    await old?.close();
    this.log = await LogFile.create(this.path, this.values);
    return this.log;
  }
}
