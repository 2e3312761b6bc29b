/** Keys from `from` up to but not including `to`. Keys are ASCII. */
export interface KeyRange {
  readonly from: string;
  readonly to: string;
}

export type Entry = readonly [key: string, value: Uint8Array];

export type Change =
  | { readonly put: string; readonly value: Uint8Array }
  | { readonly remove: string }
  | { readonly clear: KeyRange };

/** An ordered key-value store, used by one client at a time. */
export interface Storage {
  get(key: string): Promise<Uint8Array | undefined>;
  /** The last `limit` entries of a range, in ascending order. */
  last(range: KeyRange, limit: number): Promise<Entry[]>;
  /** Applies all the changes in order, or none. With `sync` they must outlast a power cut. */
  write(changes: readonly Change[], sync: boolean): Promise<void>;
  close(): Promise<void>;
}

/** Every key that begins with the prefix. */
export const under = (prefix: string): KeyRange => ({ from: prefix, to: `${prefix}\x7f` });

/** A number as part of a key, so that keys sort as the numbers do. */
export const sortable = (count: number): string => String(count).padStart(16, "0");

/** Storage that lasts as long as the object does. */
export class MemoryStorage implements Storage {
  protected readonly values = new Map<string, Uint8Array>();
  private readonly keys: string[] = [];

  async get(key: string): Promise<Uint8Array | undefined> {
    return this.values.get(key);
  }

  async last({ from, to }: KeyRange, limit: number): Promise<Entry[]> {
    const end = this.rank(to);
    const keys = this.keys.slice(Math.max(this.rank(from), end - limit), end);
    return keys.map((key) => [key, this.values.get(key) as Uint8Array]);
  }

  async write(changes: readonly Change[], _sync?: boolean): Promise<void> {
    this.apply(changes);
  }

  async close(): Promise<void> {}

  protected apply(changes: readonly Change[]): void {
    for (const change of changes) {
      if ("put" in change) {
        if (!this.values.has(change.put)) this.keys.splice(this.rank(change.put), 0, change.put);
        this.values.set(change.put, change.value);
        continue;
      }
      const { from, to } = "clear" in change ? change.clear : { from: change.remove, to: `${change.remove}\0` };
      const start = this.rank(from);
      for (const key of this.keys.splice(start, this.rank(to) - start)) this.values.delete(key);
    }
  }

  /** How many keys sort before this one. */
  private rank(key: string): number {
    let low = 0;
    for (let high = this.keys.length; low < high; ) {
      const middle = (low + high) >>> 1;
      if ((this.keys[middle] as string) < key) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
