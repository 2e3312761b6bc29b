import { crc32 } from "node:zlib";
import { SortedMap } from "../sorted-map.js";
import { clearedBy } from "../storage.js";
import type { Batch } from "./log-format.js";
import type { Item } from "./log-item.js";
import { RangeSet } from "./range-set.js";

/** About what a batch spends on a change, besides its key and value. */
export const CHANGE_BYTES = 32;

export const byKey = (a: Item, b: Item) => (a.key < b.key ? -1 : 1);

/** What the entries take up in a log. */
export const weightOf = (items: readonly Item[]) =>
  items.reduce((sum, { key, length, below }) => sum + (below?.weight ?? key.length + length + CHANGE_BYTES), 0);

export const oldestOf = (items: readonly Item[]) =>
  items.reduce((oldest, { log, below }) => Math.min(oldest, below?.oldest ?? log), Infinity);

/** The changes that the `KeyTree` does not have yet. Its puts are later than its removals. It does no IO. */
export class LogIndex {
  readonly puts = new SortedMap<Item>();
  readonly cleared = new RangeSet();

  get size(): number {
    return this.puts.size + this.cleared.size;
  }

  /** Whether the tree's value of this key is out of date. */
  outdates(key: string): boolean {
    return this.puts.get(key) !== undefined || this.cleared.has(key);
  }

  apply(log: number, { changes, body, at }: Batch): void {
    const offsets = new Map<Uint8Array, number>();
    let searched = 0;
    for (const change of changes) {
      if (!("put" in change)) {
        this.puts.clear(clearedBy(change));
        this.cleared.add(clearedBy(change));
        continue;
      }
      const { put: key, value } = change;
      // A batch has the bytes only once of an array that is put twice. Any that are the same serve as well.
      const offset = offsets.get(value) ?? body.indexOf(value, searched);
      searched = Math.max(searched, offset + value.length);
      offsets.set(value, offset);
      this.puts.set(key, { key, log, at: at + offset, length: value.length, crc: crc32(value) });
    }
  }
}
