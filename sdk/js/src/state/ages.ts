import { msSinceSalt } from "../protocol/salts.js";
import type { Entry } from "../sending/post.js";

/** A day less than the home is sure to know a write's send key. */
const REPEATABLE_MS = 29 * 24 * 3_600_000;

/** Finds the writes that the home may have saved, and would no longer know. It ignores posts. */
export class WriteAges {
  /** For each write that may have been sent, gives the time since then. */
  private readonly ages = new Map<Entry, (networkMs: number) => number>();

  /** An earlier run of the program may have sent it. */
  restored(entry: Entry): void {
    if (entry.keyed) this.ages.set(entry, msSinceSalt.bind(undefined, entry.salt));
  }

  attempted(entry: Entry, atMs: number): void {
    if (entry.keyed && !this.ages.has(entry)) this.ages.set(entry, (networkMs) => networkMs - atMs);
  }

  tooOld(networkMs: number): Entry[] {
    return [...this.ages].filter(([, ageAt]) => ageAt(networkMs) > REPEATABLE_MS).map(([entry]) => entry);
  }

  forget(entry: Entry): void {
    this.ages.delete(entry);
  }
}
