import type { Change } from "../storage/storage.js";

/** Changes of the storage that ride along with the next removal of a post. */
export class Riders {
  private readonly unwritten = new Map<string, Change>();

  put(key: string, value: Uint8Array): void {
    this.unwritten.set(key, { put: key, value });
  }

  remove(key: string): void {
    this.unwritten.set(key, { remove: key });
  }

  /** Has a write carry them. If that fails it goes alone, since a full disk takes only removals. */
  storeWith(write: (changes: Change[]) => Promise<void>): Promise<void> {
    const carried = new Map(this.unwritten);
    if (carried.size === 0) return write([]);
    this.unwritten.clear();
    return write([...carried.values()]).catch(() => {
      for (const [key, change] of carried) if (!this.unwritten.has(key)) this.unwritten.set(key, change);
      return write([]);
    });
  }
}
