// Each write that touches the unsent posts also stores the sum of their numbers. That shows a loss of any age,
// which the tally forgets. Its key is an array, which no range of strings or numbers holds.
import { draftNumber, draftsIn } from "../../sending/drafts.js";
import { type Change, clearedBy, type KeyRange } from "../storage.js";
import { bounds, isEmpty } from "./idb-range.js";
import type { After } from "./transaction.js";

const ROLL = ["posts"];
const POSTS = draftsIn(0);

interface Reader {
  get(key: string[]): Promise<number | undefined>;
  getAllKeys(range: IDBKeyRange): Promise<IDBValidKey[]>;
}

function postsTouchedBy(change: Change): KeyRange {
  const { from, to } = clearedBy("put" in change ? { remove: change.put } : change);
  const [startsLater, endsSooner] = [from > POSTS.from, to < POSTS.to];
  return { from: startsLater ? from : POSTS.from, to: endsSooner ? to : POSTS.to };
}

const sumOf = (keys: IDBValidKey[]) => [...new Set(keys as string[])].reduce((sum, key) => sum + draftNumber(key), 0);

export async function missesRoll(store: Reader): Promise<boolean> {
  const [noted, keys] = await Promise.all([store.get(ROLL), store.getAllKeys(bounds(POSTS))]);
  return noted !== undefined && noted !== sumOf(keys);
}

export function resetRoll(store: IDBObjectStore, after: After): void {
  const keys = store.getAllKeys(bounds(POSTS));
  after(keys, () => store.put(sumOf(keys.result), ROLL));
}

/** For a write that may put nothing. The next one starts the roll anew. */
export const dropRoll = (store: IDBObjectStore): void => void store.delete(ROLL);

/** `apply` must make its requests at once, so that they come between the two sums. */
export function amendRoll(store: IDBObjectStore, after: After, changes: readonly Change[], apply: () => void): void {
  const touched = changes.map(postsTouchedBy).filter((range) => !isEmpty(range));
  const askSum = () => {
    const asked = touched.map((range) => store.getAllKeys(bounds(range)));
    return () => sumOf(asked.flatMap(({ result }) => result));
  };
  const oldSum = askSum();
  apply();
  if (touched.length === 0) return;
  const [newSum, noted] = [askSum(), store.get(ROLL)];
  after(noted, () => {
    if (noted.result === undefined) resetRoll(store, after);
    else store.put(noted.result + newSum() - oldSum(), ROLL);
  });
}
