import type { NetworkMap } from "../protocol/netmap.js";
import { msSinceSalt } from "../protocol/salts.js";
import type { Terms } from "./decisions.js";
import type { Entry } from "./post.js";

/** How long after it is made an attempt can reach its home, with the time between two looks. */
const LATE_ARRIVAL_MS = 45_000;
/** However short the retention, a post has this long to get its answer. */
const LEAST_MS = 15_000;
/** A retention of up to this can remove a post before the last attempt of that time has arrived. */
const SHORT_RETENTION_MS = LEAST_MS + 28_000;
/** How far a home takes a post's stamp to lie before the time of its doubt, and how far ahead that may really be. */
const HOME_SLACK_MS = 15_000;
const CLOCK_ERROR_MS = 1000;
/** A time of doubt with which an attempt can only look its key up. */
const LONG_AGO_MS = 1n;
const LOOK_EVERY_MS = 1000;
/** How long a read's word stands in for the home's. */
const READ_LASTS_MS = 15_000;

/** Whether retention has removed any of a channel's messages from a network time on. */
export type HasExpired = (channel: string, sinceMs: number) => Promise<boolean>;

/**
 * Finds the posts that would have expired by now, had their first unanswered attempt been saved. A send key goes with
 * its message, so a repeat would publish such a post again. It ignores writes and deletions.
 */
export class Expiries {
  private readonly ages = new Map<Entry, { inherited: boolean; at(networkMs: number): number }>();
  private lookedMs = -Infinity;
  /** What reads have shown for the posts whose homes cannot judge them: by post, and by channel if it is good news. */
  private readonly reads = new WeakMap<Entry, "asked" | "expired">();
  private readonly unexpired = new Map<string, { sinceMs: number; atMs: number }>();

  constructor(private readonly hasExpired?: HasExpired) {}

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
    const read = this.unexpired.get(entry.channel);
    if (read && networkMs - read.atMs < READ_LASTS_MS && networkMs - age >= read.sinceMs) return 0n;
    return age > LEAST_MS ? BigInt(Math.max(Math.floor(networkMs - age), 1)) : 0n;
  }

  /** The time of doubt that keeps a short retention from having a young post saved twice, or 0. */
  youngDoubtMs(entry: Entry, terms: Terms, networkMs: number, keptMs: number, mayHaveSaved: () => boolean): bigint {
    const age = this.ages.get(entry);
    if (!age || keptMs > SHORT_RETENTION_MS || !(age.inherited || mayHaveSaved())) return 0n;
    const ageMs = Math.max(Math.ceil(age.at(networkMs)), 0);
    // The first attempt names no doubt, so it must lapse before what this one saves can expire.
    if (Number(terms.expiresMs - terms.madeMs) - ageMs > keptMs) return LONG_AGO_MS;
    return terms.madeMs + BigInt(HOME_SLACK_MS - CLOCK_ERROR_MS - ageMs);
  }

  /** Stands in for a home that cannot judge a doubt, since a bridge runs 0.9.0. Without the right to read, only the map judges. */
  async read(entry: Entry, networkMs: number): Promise<void> {
    const doubtedMs = Number(this.doubtedMs(entry, networkMs));
    if (doubtedMs === 0 || this.reads.has(entry)) return;
    this.reads.set(entry, "asked");
    const expired = await this.hasExpired?.(entry.channel, doubtedMs - LEAST_MS).catch(({ code }) =>
      code === "denied" ? false : undefined,
    );
    if (expired) return void this.reads.set(entry, "expired");
    this.reads.delete(entry);
    // A post's time is rounded anew at each look.
    if (expired === false) this.unexpired.set(entry.channel, { sinceMs: doubtedMs - LOOK_EVERY_MS, atMs: networkMs });
  }

  isInherited(entry: Entry): boolean {
    return !!this.ages.get(entry)?.inherited;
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
      const tooOld = age.at(networkMs) > Math.max(keptMs - LATE_ARRIVAL_MS, LEAST_MS);
      return tooOld || this.reads.get(entry) === "expired" ? entry : [];
    });
  }

  forget(entry: Entry): void {
    this.ages.delete(entry);
    if (this.ages.size === 0) this.unexpired.clear();
  }
}

const isPost = ({ keyed, deletion }: Entry) => !keyed && !deletion;
