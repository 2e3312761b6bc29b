import { msSinceSalt } from "../protocol/salts.js";
import type { Entry, Receipt } from "../sending/post.js";
import { entryOf } from "./write.js";

/** A client remembers so many entries, and so many failed writes to each. */
const MAX_ENTRIES = 10_000;
const MAX_FAILED = 100;
/** A day less than the home is sure to know a write's send key. */
const REPEATABLE_MS = 29 * 24 * 3_600_000;

/** A write and its repeats. */
interface Write {
  lastTry: Entry;
  failed: boolean;
  /** The receipt of a later write to the entry. */
  overtakenBy?: Receipt;
}

const nameOfEntry = ({ channel, key, as, writes }: Entry) =>
  JSON.stringify([channel, entryOf(key), writes?.shared ? undefined : as]);

/**
 * Keeps the repeat of a write from overwriting a later one where the home cannot: it has no record
 * of a write that has failed, and it forgets one that was saved long ago. It ignores posts.
 */
export class WriteOrder {
  /** Each entry's unsaved writes by their names, in the order of the first calls. */
  private readonly entries = new Map<string, Map<string, Write>>();
  /** For each write that may have been sent, gives the time since then. */
  private readonly ages = new Map<Entry, (networkMs: number) => number>();

  /** `restored`: an earlier run of the program may have sent it. */
  add(entry: Entry, restored: boolean): void {
    if (!entry.keyed) return;
    const name = nameOfEntry(entry);
    const writes = this.entries.get(name) ?? new Map<string, Write>();
    writes.set(entry.name, { ...writes.get(entry.name), lastTry: entry, failed: false });
    this.entries.delete(name);
    this.entries.set(name, writes);
    if (this.entries.size > MAX_ENTRIES) this.entries.delete(this.entries.keys().next().value ?? "");
    if (restored) this.ages.set(entry, msSinceSalt.bind(undefined, entry.salt));
  }

  /** Whether the same write has failed before. */
  hasFailed(entry: Entry): boolean {
    return this.writesBeside(entry)?.get(entry.name)?.failed ?? false;
  }

  overtakerOf(entry: Entry): Receipt | undefined {
    return this.writesBeside(entry)?.get(entry.name)?.overtakenBy;
  }

  /** A later write to the same entry whose outcome is open. */
  openAfter(entry: Entry): Entry | undefined {
    const writes = [...(this.writesBeside(entry)?.values() ?? [])];
    const at = writes.findIndex(({ lastTry }) => lastTry === entry);
    return at < 0 ? undefined : writes.slice(at + 1).find(({ failed }) => !failed)?.lastTry;
  }

  attempted(entry: Entry, atMs: number): void {
    if (entry.keyed && !this.ages.has(entry)) this.ages.set(entry, (networkMs) => networkMs - atMs);
  }

  /** The writes that the home may have saved, and would no longer know. */
  tooOld(networkMs: number): Entry[] {
    return [...this.ages].filter(([, ageAt]) => ageAt(networkMs) > REPEATABLE_MS).map(([entry]) => entry);
  }

  /** Without a receipt, the write has failed. */
  settle(entry: Entry, receipt?: Receipt): void {
    this.ages.delete(entry);
    const writes = this.writesBeside(entry);
    const own = writes?.get(entry.name);
    if (!writes || own?.lastTry !== entry) return;
    if (!receipt) {
      own.failed = true;
      const failed = [...writes].filter(([, write]) => write.failed);
      for (const [name] of failed.slice(0, -MAX_FAILED)) writes.delete(name);
    } else if (own.overtakenBy) {
      // The home still has no record of it.
      own.failed = true;
    } else {
      for (const earlier of writes.values()) {
        if (earlier === own) break;
        earlier.overtakenBy = receipt;
      }
      writes.delete(entry.name);
      if (writes.size === 0) this.entries.delete(nameOfEntry(entry));
    }
  }

  private writesBeside(entry: Entry): Map<string, Write> | undefined {
    return entry.keyed ? this.entries.get(nameOfEntry(entry)) : undefined;
  }
}
