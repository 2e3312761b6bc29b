import type { NetworkMap } from "../protocol/netmap.js";
import { msSinceSalt } from "../protocol/salts.js";
import type { Entry } from "./post.js";

/** How long after it is made an attempt can reach its home, with the time between two looks. */
const LATE_ARRIVAL_MS = 45_000;
/** However short the retention, a post has this long to get its answer. */
const LEAST_MS = 15_000;
const LOOK_EVERY_MS = 1000;

/**
 * Finds the posts that would have expired by now, had their first unanswered attempt been saved. A send key goes with
 * its message, so a repeat would publish such a post again. It ignores writes and deletions.
 */
export class Expiries {
  private readonly ages = new Map<Entry, { inherited: boolean; at(networkMs: number): number }>();
  private lookedMs = -Infinity;

  /** An earlier run of the program may have sent it. */
  restored(entry: Entry): void {
    if (isPost(entry)) this.ages.set(entry, { inherited: true, at: msSinceSalt.bind(undefined, entry.salt) });
  }

  attempted(entry: Entry, atMs: number, inDoubt: boolean): void {
    const age = this.ages.get(entry);
    if (!isPost(entry) || (age && (inDoubt || age.inherited))) return;
    this.ages.set(entry, { inherited: false, at: (networkMs) => networkMs - atMs });
  }

  /** The network time that lets a post's home judge it too, since a retention may have come or gone unseen. It is 0 for a young post. */
  doubtedMs(entry: Entry, networkMs: number): bigint {
    const age = this.ages.get(entry)?.at(networkMs) ?? 0;
    return age > LEAST_MS ? BigInt(Math.max(Math.floor(networkMs - age), 1)) : 0n;
  }

  /** Has the next call of `due` look, however soon it comes. */
  review(): void {
    this.lookedMs = -Infinity;
  }

  due(networkMs: number, map: NetworkMap): Entry[] {
    if (Math.abs(networkMs - this.lookedMs) < LOOK_EVERY_MS) return [];
    this.lookedMs = networkMs;
    return [...this.ages].flatMap(([entry, age]) => {
      const keptMs = map.retentionMs(entry.channel);
      return age.at(networkMs) > Math.max(keptMs - LATE_ARRIVAL_MS, LEAST_MS) ? entry : [];
    });
  }

  forget(entry: Entry): void {
    this.ages.delete(entry);
  }
}

const isPost = ({ keyed, deletion }: Entry) => !keyed && !deletion;
