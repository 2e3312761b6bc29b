import { type FileHandle, mkdir, open, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { deserialize, serialize } from "node:v8";
import { crc32 } from "node:zlib";
import { bigEndian, concat } from "./bytes.js";
import { damagedError, ifSound, ShardlineError } from "./errors.js";
import { lockFolder } from "./folder-lock.js";
import { type Change, MemoryStorage } from "./storage.js";

// The log is a series of batches: length (4) | CRC-32 (4) | changes.
const HEADER_BYTES = 8;
const SECTOR_BYTES = 512;
const SLACK_BYTES = 1 << 20;

function encode(changes: readonly Change[]): Uint8Array {
  const body = serialize(changes);
  return concat(bigEndian(body.length, 4), bigEndian(crc32(body), 4), body);
}

/** Whether a crash explains a bad batch: the log ends inside it, or one of its sectors was never written. */
function isTorn(log: Buffer, start: number, end: number): boolean {
  if (end > log.length) return !ifSound(() => deserialize(log.subarray(start + HEADER_BYTES)));
  for (let at = start, next = 0; at < end; at = next) {
    next = (Math.floor(at / SECTOR_BYTES) + 1) * SECTOR_BYTES;
    if (log.subarray(at, next).every((byte) => byte === 0)) return true;
  }
  return false;
}

/** Stops at a batch that a crash tore. To stop at damage too would lose posts and cursors in silence. */
function* decode(log: Buffer, path: string): Generator<Change[]> {
  for (let start = 0; log.length - start > HEADER_BYTES; ) {
    const end = start + HEADER_BYTES + log.readUInt32BE(start);
    const body = log.subarray(start + HEADER_BYTES, end);
    if (body.length === 0 || crc32(body) !== log.readUInt32BE(start + 4)) {
      if (isTorn(log, start, end)) return;
      throw damagedError(`byte ${start} of ${path}`);
    }
    yield deserialize(body);
    start = end;
  }
}

/** Storage for Node: a log in a directory, with all of its content also in memory. */
export class FileStorage extends MemoryStorage {
  private log?: FileHandle;
  private closed = false;
  private bytes = 0;
  private rewriteAtBytes = 0;

  private constructor(
    private readonly dir: string,
    private readonly unlock: () => Promise<void>,
  ) {
    super();
  }

  static async open(dir: string): Promise<FileStorage> {
    await mkdir(dir, { recursive: true, mode: 0o700 });
    const storage = new FileStorage(dir, await lockFolder(dir));
    const path = join(dir, "log");
    try {
      for (const changes of decode(await readFile(path, { flag: "a+" }), path)) storage.apply(changes);
    } catch (error) {
      await storage.close();
      throw error;
    }
    return storage;
  }

  override async write(changes: readonly Change[], sync: boolean): Promise<void> {
    // The directory may have another user by now, whose log a rewrite would replace.
    if (this.closed) throw new ShardlineError("closed", "the storage is closed");
    const log = this.log && this.bytes < this.rewriteAtBytes ? this.log : await this.rewrite();
    const batch = encode(changes);
    try {
      await log.appendFile(batch);
      if (sync) await log.datasync();
    } catch (error) {
      // Half a batch would hide every later one.
      this.rewriteAtBytes = 0;
      throw error;
    }
    this.bytes += batch.length;
    this.apply(changes);
  }

  override async close(): Promise<void> {
    if (this.closed) return;
    this.closed = true;
    await this.log?.close();
    await this.unlock();
  }

  /** Replaces the log with one that holds only what is current. */
  private async rewrite(): Promise<FileHandle> {
    const [draft, path] = [join(this.dir, "log.new"), join(this.dir, "log")];
    const batches = [...this.values].map(([put, value]) => encode([{ put, value }]));
    await writeFile(draft, Buffer.concat(batches), { mode: 0o600, flush: true });
    await this.log?.close();
    await rename(draft, path);
    const dir = await open(this.dir);
    await dir.sync().finally(() => dir.close());
    this.log = await open(path, "a");
    this.bytes = batches.reduce((sum, batch) => sum + batch.length, 0);
    this.rewriteAtBytes = 2 * this.bytes + SLACK_BYTES;
    return this.log;
  }
}
