import { type FileHandle, open, rename } from "node:fs/promises";
import { dirname } from "node:path";
import { LogEncoder, MARK_AT } from "./log-format.js";
import type { Change } from "./storage.js";

const SLACK_BYTES = 1 << 20;

async function syncFolder(path: string): Promise<void> {
  const folder = await open(path);
  await folder.sync().finally(() => folder.close());
}

/** A log that is open for writing. */
export class LogFile {
  private readonly limitBytes: number;
  private syncedBytes: number;
  private failed = false;

  private constructor(
    private readonly file: FileHandle,
    private readonly encoder: LogEncoder,
  ) {
    this.syncedBytes = encoder.bytes;
    this.limitBytes = 2 * encoder.bytes + SLACK_BYTES;
  }

  /** Replaces any log at the path, in one step, with one that holds these values. */
  static async create(path: string, values: ReadonlyMap<string, Uint8Array>): Promise<LogFile> {
    const encoder = new LogEncoder();
    const batches = [...values].map(([put, value]) => encoder.batch([{ put, value }]));
    const draft = `${path}.new`;
    const log = new LogFile(await open(draft, "w", 0o600), encoder);
    try {
      await log.writeAt(0, Buffer.concat([encoder.header(), ...batches]));
      await log.file.sync();
      await rename(draft, path);
      await syncFolder(dirname(path));
    } catch (error) {
      await log.file.close();
      throw error;
    }
    return log;
  }

  /** It has outgrown its content, or a write has failed, and half a batch would hide every later one. */
  get spent(): boolean {
    return this.failed || this.encoder.bytes >= this.limitBytes;
  }

  async append(changes: readonly Change[], sync: boolean): Promise<void> {
    try {
      await this.writeAt(this.encoder.bytes, this.encoder.batch(changes));
      if (sync) await this.sync();
    } catch (error) {
      this.failed = true;
      throw error;
    }
  }

  async close(): Promise<void> {
    try {
      if (!this.failed && this.syncedBytes < this.encoder.bytes) await this.sync();
    } finally {
      await this.file.close();
    }
  }

  /** With one sync for both, the mark could reach the disk first, and a power cut would pass for damage. */
  private async sync(): Promise<void> {
    await this.file.datasync();
    await this.writeAt(MARK_AT, this.encoder.mark());
    await this.file.datasync();
    this.syncedBytes = this.encoder.bytes;
  }

  private async writeAt(position: number, bytes: Uint8Array): Promise<void> {
    for (let done = 0; done < bytes.length; ) {
      done += (await this.file.write(bytes, done, bytes.length - done, position + done)).bytesWritten;
    }
  }
}
