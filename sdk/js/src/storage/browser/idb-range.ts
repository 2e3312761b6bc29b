import type { KeyRange } from "../storage.js";

export const bounds = ({ from, to }: KeyRange) => IDBKeyRange.bound(from, to, false, true);
/** IndexedDB throws at such a range. */
export const isEmpty = ({ from, to }: KeyRange) => from >= to;
