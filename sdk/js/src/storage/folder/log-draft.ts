import { type FileHandle, open } from "node:fs/promises";
import { crc32 } from "node:zlib";
import { LogFile, withFile, writeAt } from "./log-file.js";
import { encodeFrame, encodePage, HEAP_AT, type Lineage } from "./log-format.js";
import type { Page, Spot } from "./log-item.js";

const BUFFER_BYTES = 1 << 20;

/** The next head, while its heap is being written. */
export class LogDraft {
  private buffered: Uint8Array[] = [];
  private flushed = HEAP_AT;
  private end = HEAP_AT;

  private constructor(
    readonly path: string,
    readonly log: number,
    readonly file: FileHandle,
  ) {}

  static async open(path: string, log: number): Promise<LogDraft> {
    return new LogDraft(path, log, await open(path, "w+", 0o600));
  }

  /** Returns where the bytes will lie. */
  async add(bytes: Uint8Array): Promise<number> {
    const at = this.end;
    // A copy, or each small value would hold on to all that was read with it.
    this.buffered.push(new Uint8Array(bytes));
    this.end += bytes.length;
    if (this.end - this.flushed >= BUFFER_BYTES) await this.flush();
    return at;
  }

  readonly addPage = async (page: Page): Promise<Spot> => {
    const bytes = encodePage(page);
    return { log: this.log, at: await this.add(bytes), length: bytes.length, crc: crc32(bytes) };
  };

  async flush(): Promise<void> {
    await writeAt(this.file, this.flushed, Buffer.concat(this.buffered.splice(0)));
    this.flushed = this.end;
  }

  /** Makes it a whole log, on the disk. */
  async finish(lineage: Lineage): Promise<LogFile> {
    const { header, trailer, end } = encodeFrame(this.end, lineage);
    await this.add(trailer);
    await this.flush();
    await writeAt(this.file, 0, header);
    await this.file.sync();
    return new LogFile(this.file, end);
  }

  /** It keeps its name, but must not keep a full disk full. */
  async abandon(): Promise<void> {
    await this.file.close();
    await withFile(this.path, "w", async () => {});
  }
}
