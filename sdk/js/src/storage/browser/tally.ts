// A database numbers its synced writes, and keeps the latest numbers as keys. The last one alone would not do:
// Chromium can lose older writes and keep newer ones. No range of a caller's keys, which are strings, holds a number.

const KEPT = 1000;

interface Reader {
  getAllKeys(range: IDBKeyRange): Promise<IDBValidKey[]>;
}

const numbers = () => IDBKeyRange.upperBound(Number.MAX_SAFE_INTEGER);
const keptAt = (count: number) => Array.from({ length: Math.min(count, KEPT) }, (_, back) => count - back);

export interface Tally {
  /** The number of the last synced write, or 0. */
  readonly count: number;
  readonly hasGap: boolean;
}

export async function readTally(store: Reader): Promise<Tally> {
  const found = (await store.getAllKeys(numbers())) as number[];
  const count = found.at(-1) ?? 0;
  return { count, hasGap: keptAt(count).some((number, back) => found.at(-1 - back) !== number) };
}

export function extendTally(store: IDBObjectStore, count: number): void {
  store.put(null, count);
  store.delete(count - KEPT);
}

export function resetTally(store: IDBObjectStore, count: number): void {
  store.delete(numbers());
  for (const number of keptAt(count)) store.put(null, number);
}
