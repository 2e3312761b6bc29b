import { type FileHandle, open } from "node:fs/promises";
import { asError } from "../../errors.js";
import type { Change } from "../storage.js";
import { type Batch, type End, encodeBatch, encodeMark, MARK_AT, type Source } from "./log-format.js";

export const READ_AHEAD_BYTES = 1 << 20;

export async function withFile<T>(path: string, flags: string, use: (file: FileHandle) => Promise<T>): Promise<T> {
  const file = await open(path, flags, 0o600);
  return use(file).finally(() => file.close());
}

export const syncFolder = (dir: string) => withFile(dir, "r", (folder) => folder.sync());

export async function writeAt(file: FileHandle, at: number, bytes: Uint8Array): Promise<void> {
  for (let done = 0; done < bytes.length; ) {
    done += (await file.write(bytes, done, bytes.length - done, at + done)).bytesWritten;
  }
}

/** What lies beyond the file's end is left as zeros. */
export async function readAt(file: FileHandle, at: number, length: number): Promise<Buffer> {
  const bytes = Buffer.alloc(length);
  for (let done = 0, got = -1; done < length && got !== 0; done += got) {
    got = (await file.read(bytes, done, length - done, at + done)).bytesRead;
  }
  return bytes;
}

/** For reading a file from start to end. */
export async function sourceOf(file: FileHandle, path: string): Promise<Source> {
  const { size } = await file.stat();
  let [start, ahead]: [number, Buffer] = [0, Buffer.alloc(0)];
  const read = async (at: number, length: number) => {
    if (at < start || Math.min(at + length, size) > start + ahead.length) {
      [start, ahead] = [at, await readAt(file, at, Math.min(Math.max(length, READ_AHEAD_BYTES), size - at))];
    }
    return ahead.subarray(at - start, at - start + length);
  };
  return { path, size, read };
}

/** The log that takes the writes. */
export class LogFile {
  /** What it has appended since the last sync, which a disk that fails may drop without another word. */
  private unsynced: { at: number; bytes: Uint8Array }[] = [];
  /** The last mark that is known to be on the disk, and whether another may be there in part. */
  private mark?: Uint8Array;
  private marking = false;

  constructor(
    readonly file: FileHandle,
    public end: End,
    /** It must take no more: half a batch would hide every later one. */
    public spent = false,
  ) {}

  async append(changes: readonly Change[], sync: boolean): Promise<Batch> {
    const { bytes, body, at, end } = encodeBatch(this.end, changes);
    this.spent = true;
    try {
      await writeAt(this.file, this.end.bytes, bytes);
      if (sync) await this.sync(end);
      else this.unsynced.push({ at: this.end.bytes, bytes });
    } catch (error) {
      throw await this.takeBack(asError(error));
    }
    this.spent = false;
    this.end = end;
    return { changes, body, at };
  }

  /** Puts every batch that was taken on the disk, so that a later log can build on them. */
  async seal(): Promise<void> {
    if (this.spent) for (const { at, bytes } of this.unsynced) await writeAt(this.file, at, bytes);
    this.spent = true;
    await this.file.datasync();
    this.unsynced = [];
  }

  async close(): Promise<void> {
    try {
      if (this.unsynced.length > 0) await (this.spent ? this.seal() : this.sync(this.end));
    } finally {
      await this.file.close();
    }
  }

  /** A batch whose write or sync has failed may be whole all the same, and the next opener would take it. */
  private async takeBack(error: Error): Promise<Error> {
    try {
      // A mark beyond the log's end would pass for damage.
      if (this.marking && this.mark) await this.putMark(this.mark);
      await this.file.truncate(this.end.bytes);
      await this.seal();
      return error;
    } catch {
      return Object.assign(error, { inDoubt: true });
    }
  }

  /** With one sync for both, the mark could reach the disk first, and a power cut would pass for damage. */
  private async sync(end: End): Promise<void> {
    await this.file.datasync();
    this.unsynced = [];
    const mark = encodeMark(end.bytes);
    this.mark ??= await readAt(this.file, MARK_AT, mark.length);
    await this.putMark(mark);
  }

  private async putMark(mark: Uint8Array): Promise<void> {
    this.marking = true;
    await writeAt(this.file, MARK_AT, mark);
    await this.file.datasync();
    [this.mark, this.marking] = [mark, false];
  }
}
