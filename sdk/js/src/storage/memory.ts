import { SortedMap } from "./sorted-map.js";
import { type Change, clearedBy, type Entry, type KeyRange, type Storage } from "./storage.js";

/** Storage that lasts as long as the object does. */
export class MemoryStorage implements Storage {
  private readonly values = new SortedMap<Uint8Array>();

  async get(key: string): Promise<Uint8Array | undefined> {
    return this.values.get(key);
  }

  async last(range: KeyRange, limit: number): Promise<Entry[]> {
    return this.values.last(range, limit);
  }

  async write(changes: readonly Change[], _sync?: boolean): Promise<void> {
    for (const change of changes) {
      if ("put" in change) this.values.set(change.put, change.value);
      else this.values.clear(clearedBy(change));
    }
  }

  async close(): Promise<void> {}
}
