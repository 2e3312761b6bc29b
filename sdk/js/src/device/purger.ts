import { type Change, getSpare } from "../storage/storage.js";
import type { Writer } from "./writer.js";

const MARK = "purge";
/** A purge rewrites the whole storage, so the next one waits this many times as long as it took. */
const REST_FACTOR = 20;
const MIN_REST_MS = 1000;

/** Has the storage purge its files after deletions. A mark in the storage carries that duty across a crash. */
export class Purger {
  private owed = false;
  private running?: Promise<void>;
  private restsUntil = 0;

  constructor(private readonly writer: Writer) {}

  async restore(): Promise<void> {
    const { storage } = this.writer;
    this.owed = storage.purge !== undefined && (await getSpare(storage, MARK)) !== undefined;
  }

  /** What to write, at once, along with the changes that drop a payload. */
  owe(): Change[] {
    this.owed = this.writer.storage.purge !== undefined;
    return this.owed ? [{ put: MARK, value: new Uint8Array(1) }] : [];
  }

  tick(now: number): void {
    if (this.owed && now >= this.restsUntil) this.running ??= this.purge();
  }

  /** Purges with no rest first, as when no tick will follow. */
  async finish(): Promise<void> {
    await this.running;
    if (this.owed) this.running ??= this.purge();
    await this.running;
  }

  private async purge(): Promise<void> {
    const began = performance.now();
    this.owed = false;
    try {
      await this.writer.idle();
      await this.writer.storage.purge?.();
      if (!this.owed) await this.writer.write([{ remove: MARK }]);
    } catch {
      // As on a full disk, which the next write reports.
      this.owed = true;
    }
    this.restsUntil = began + Math.max((performance.now() - began) * REST_FACTOR, MIN_REST_MS);
    this.running = undefined;
  }
}
