// Each write that touches the unsent posts also stores the sum of their numbers. That shows a loss of any age,
// which the tally forgets. Its key is an array, which no range of strings or numbers holds.
import { draftNumber, draftsIn } from "../../sending/drafts.js";
import { type Change, clearedBy, type KeyRange } from "../storage.js";
import { bounds, isEmpty } from "./idb-range.js";

const ROLL = ["posts"];
const POSTS = draftsIn(0);

interface Reader {
  get(key: string[]): Promise<number | undefined>;
  getAllKeys(range: IDBKeyRange): Promise<IDBValidKey[]>;
}

interface Store extends Reader {
  put(value: number, key: string[]): Promise<unknown>;
  delete(key: string[]): Promise<void>;
}

function postsTouchedBy(change: Change): KeyRange {
  const { from, to } = clearedBy("put" in change ? { remove: change.put } : change);
  const [startsLater, endsSooner] = [from > POSTS.from, to < POSTS.to];
  return { from: startsLater ? from : POSTS.from, to: endsSooner ? to : POSTS.to };
}

async function sumIn(store: Reader, ranges: KeyRange[]): Promise<number> {
  const keys = await Promise.all(ranges.map((range) => store.getAllKeys(bounds(range))));
  return [...new Set(keys.flat() as string[])].reduce((sum, key) => sum + draftNumber(key), 0);
}

export async function missesRoll(store: Reader): Promise<boolean> {
  const [noted, found] = await Promise.all([store.get(ROLL), sumIn(store, [POSTS])]);
  return noted !== undefined && noted !== found;
}

export const resetRoll = async (store: Store): Promise<unknown> => store.put(await sumIn(store, [POSTS]), ROLL);

/** For a write that may put nothing. The next one starts the roll anew. */
export const dropRoll = (store: Store): Promise<void> => store.delete(ROLL);

/** `apply` must make its requests at once, so that they come between the two sums. */
export async function amendRoll(store: Store, changes: readonly Change[], apply: () => Promise<unknown>) {
  const touched = changes.map(postsTouchedBy).filter((range) => !isEmpty(range));
  if (touched.length === 0) return apply();
  const [noted, before, , after] = await Promise.all([
    store.get(ROLL),
    sumIn(store, touched),
    apply(),
    sumIn(store, touched),
  ]);
  return noted === undefined ? resetRoll(store) : store.put(noted + after - before, ROLL);
}
