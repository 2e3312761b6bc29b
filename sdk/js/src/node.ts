import { type FileHandle, mkdir, open, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { deserialize, serialize } from "node:v8";
import { crc32 } from "node:zlib";
import { bigEndian, concat } from "./bytes.js";
import { ShardlineError } from "./errors.js";
import { lockFolder } from "./folder-lock.js";
import { type Change, MemoryStorage } from "./storage.js";

// The log is a series of batches: length (4) | CRC-32 (4) | changes.
const HEADER_BYTES = 8;
const SLACK_BYTES = 1 << 20;

function encode(changes: readonly Change[]): Uint8Array {
  const body = serialize(changes);
  return concat(bigEndian(body.length, 4), bigEndian(crc32(body), 4), body);
}

/** Stops at a batch that a crash tore. */
function* decode(log: Buffer): Generator<Change[]> {
  for (let rest = log; rest.length > HEADER_BYTES; ) {
    const body = rest.subarray(HEADER_BYTES, HEADER_BYTES + rest.readUInt32BE(0));
    if (body.length === 0 || crc32(body) !== rest.readUInt32BE(4)) return;
    yield deserialize(body);
    rest = rest.subarray(HEADER_BYTES + body.length);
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
    const log = await readFile(join(dir, "log"), { flag: "a+" });
    for (const changes of decode(log)) storage.apply(changes);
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
