// A page that takes a database from a frozen one first stores a new fencing token. The frozen page hears of its lost
// lock only some time after it thaws, so each write checks the token in its own transaction.
import { ShardlineError } from "../../errors.js";
import type { After } from "./transaction.js";

/** An array, which no range of strings or numbers holds. */
const FENCE = ["fence"];

interface Store {
  get(key: string[]): Promise<string | undefined>;
  put(value: string, key: string[]): Promise<unknown>;
}

export const takenError = () => new ShardlineError("locked", "another tab has taken over the storage");

export const readFence = (store: Pick<Store, "get">) => store.get(FENCE);

export const renewFence = (store: Store) => store.put(crypto.randomUUID(), FENCE);

/** A database has no token until it is first taken over, or after the site's data is cleared. */
export function checkFence(store: IDBObjectStore, after: After, own: string | undefined): void {
  const found = store.get(FENCE);
  after(found, () => {
    if (found.result !== undefined && found.result !== own) throw takenError();
  });
}
