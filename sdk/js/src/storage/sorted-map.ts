import type { KeyRange } from "./storage.js";

/** Keys are kept in chunks of at most this many, so that an insertion moves few of them. */
const CHUNK_KEYS = 512;

/** How many of `count` ascending items are below. */
export function rank(count: number, isBelow: (index: number) => boolean): number {
  let low = 0;
  for (let high = count; low < high; ) {
    const middle = (low + high) >>> 1;
    if (isBelow(middle)) low = middle + 1;
    else high = middle;
  }
  return low;
}

const rankIn = (chunk: string[], key: string) => rank(chunk.length, (i) => (chunk[i] as string) < key);

/** A map that also knows the order of its keys. */
export class SortedMap<Value> {
  private readonly byKey = new Map<string, Value>();
  /** None is empty. */
  private readonly chunks: string[][] = [];

  get size(): number {
    return this.byKey.size;
  }

  get(key: string): Value | undefined {
    return this.byKey.get(key);
  }

  /** In no order. */
  entries(): Iterable<[string, Value]> {
    return this.byKey.entries();
  }

  /** In no order. */
  values(): Iterable<Value> {
    return this.byKey.values();
  }

  set(key: string, value: Value): void {
    if (!this.byKey.has(key)) {
      const at = this.chunkOf(key);
      const chunk = this.chunks[at] ?? [];
      this.chunks[at] = chunk;
      chunk.splice(rankIn(chunk, key), 0, key);
      if (chunk.length > CHUNK_KEYS) this.chunks.splice(at + 1, 0, chunk.splice(CHUNK_KEYS / 2));
    }
    this.byKey.set(key, value);
  }

  /** The last `limit` entries of a range, in ascending order. */
  last({ from, to }: KeyRange, limit: number): [string, Value][] {
    const found: [string, Value][] = [];
    for (let at = this.chunkOf(to); at >= 0; at--) {
      const chunk = this.chunks[at] ?? [];
      for (const key of chunk.slice(0, rankIn(chunk, to)).reverse()) {
        if (key < from || found.length >= limit) return found.reverse();
        found.push([key, this.byKey.get(key) as Value]);
      }
    }
    return found.reverse();
  }

  clear({ from, to }: KeyRange): void {
    for (let at = this.chunkOf(to), first = this.chunkOf(from); at >= first; at--) {
      const chunk = this.chunks[at] ?? [];
      const start = rankIn(chunk, from);
      for (const key of chunk.splice(start, rankIn(chunk, to) - start)) this.byKey.delete(key);
      if (chunk.length === 0) this.chunks.splice(at, 1);
    }
  }

  /** The last chunk that begins at or before the key, or else the first. */
  private chunkOf(key: string): number {
    return Math.max(rank(this.chunks.length, (i) => (this.chunks[i]?.[0] as string) <= key) - 1, 0);
  }
}
