import { isDamage } from "../errors.js";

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
  /**
   * Applies all the changes in order, or none. With `sync` they must outlast a power cut.
   * If it fails and cannot rule out that a later opening finds them, its error has `inDoubt: true`.
   */
  write(changes: readonly Change[], sync: boolean): Promise<void>;
  /** Leaves no trace of the values that have been replaced or removed so far. Other calls may overlap it. */
  purge?(): Promise<void>;
  /** For a storage that can be emptied while it is open: it puts this entry back before it takes another write. */
  retain?(key: string, value: Uint8Array): void;
  close(): Promise<void>;
}

/** For a value that the client can do without. One that the storage knows to be damaged comes as no bytes. */
export function getSpare(storage: Storage, key: string): Promise<Uint8Array | undefined> {
  return storage.get(key).catch((error) => (isDamage(error) ? new Uint8Array() : Promise.reject(error)));
}

/** Every key that begins with the prefix. */
export const under = (prefix: string): KeyRange => ({ from: prefix, to: `${prefix}\x7f` });

/** A number as part of a key, so that keys sort as the numbers do. */
export const sortable = (count: number): string => String(count).padStart(16, "0");

/** The keys that a change takes out. */
export const clearedBy = (change: Exclude<Change, { put: string }>): KeyRange =>
  "clear" in change ? change.clear : { from: change.remove, to: `${change.remove}\0` };
