import { rank } from "../sorted-map.js";
import type { KeyRange } from "../storage.js";
import { byKey, type LogIndex, oldestOf, weightOf } from "./log-index.js";
import type { Item, Page, Spot } from "./log-item.js";
import type { RangeSet } from "./range-set.js";

/** Above every key, since keys are ASCII. */
const END = "\uffff";
/** Moving one value rewrites its page. So those that cost less than that go along, and lie together from then on. */
const SMALL_BYTES = 4096;
/** A change of head reads at most this many pages for values to move. */
const MOVE_PAGES = 1024;

type Save = (page: Page) => Promise<Spot>;

/** The keys that a page's child may hold. */
const rangeOf = (page: Page, i: number, end: string): KeyRange => ({
  from: page[i]?.key ?? end,
  to: page[i + 1]?.key ?? end,
});

const countBelow = (items: Page, key: string) => rank(items.length, (i) => (items[i] as Item).key < key);

/**
 * Where each key's value lies: a B-tree whose pages are in the logs too, and are never changed.
 * Only its root is held in memory. A page knows the weight and age of all below it, so
 * neither removing a range nor finding the oldest values reads more than it must.
 */
export class KeyTree {
  constructor(
    readonly root: Page,
    private readonly pageKeys: number,
    private readonly load: (pages: readonly Spot[]) => Promise<Page[]>,
  ) {}

  /** The last `limit` values of a range, with the recent changes, in ascending order. */
  async last(range: KeyRange, limit: number, recent: LogIndex): Promise<Item[]> {
    const found: Item[] = [];
    const visit = async (page: Page, end: string) => {
      for (let i = countBelow(page, range.to) - 1; i >= 0 && found.length < limit; i--) {
        const [item, held] = [page[i] as Item, rangeOf(page, i, end)];
        if (item.below && !recent.cleared.covers(held)) await visit(await this.loadOne(item), held.to);
        if (!item.below && item.key >= range.from && !recent.outdates(item.key)) found.push(item);
        if (item.key <= range.from) return;
      }
    };
    await visit(this.root, END);
    const all = found.concat(recent.puts.last(range, limit).map(([, item]) => item)).sort(byKey);
    return all.slice(Math.max(all.length - limit, 0));
  }

  /** What is current, with the recent changes. It may count a value that a recent one has replaced. */
  async weight(recent: LogIndex): Promise<number> {
    const weigh = async (page: Page, end: string): Promise<number> => {
      let sum = 0;
      for (const [i, item] of page.entries()) {
        const held = rangeOf(page, i, end);
        if (item.below ? recent.cleared.covers(held) : recent.outdates(item.key)) continue;
        sum +=
          item.below && recent.cleared.meets(held) ? await weigh(await this.loadOne(item), held.to) : weightOf([item]);
      }
      return sum;
    };
    return (await weigh(this.root, END)) + weightOf([...recent.puts.values()]);
  }

  /** Current values from the oldest logs, as far as `maxBytes` go, and none for the sake of a log after `through`. */
  async oldest(maxBytes: number, recent: LogIndex, through = Infinity): Promise<Item[]> {
    const byLog = new Map<number, Item[]>();
    const offer = (items: Iterable<Item>, smallAsOf?: number) => {
      for (const item of items) {
        const log = item.below?.oldest ?? (item.length < SMALL_BYTES ? smallAsOf : undefined) ?? item.log;
        if (!byLog.get(log)?.push(item)) byLog.set(log, [item]);
      }
    };
    const current = (page: Page) => page.filter(({ key, below }) => below || !recent.outdates(key));
    offer(recent.puts.values());
    offer(current(this.root));
    const chosen: Item[] = [];
    for (let [bytes, pages] = [0, 0]; byLog.size > 0; ) {
      const log = Math.min(...byLog.keys());
      if (log > through) break;
      const items = byLog.get(log) ?? [];
      for (let item = items.pop(); item; item = items.pop()) {
        if (bytes >= maxBytes || (item.below && ++pages > MOVE_PAGES)) return chosen;
        if (item.below) offer(current(await this.loadOne(item)), log);
        else chosen.push(item);
        bytes += item.below ? 0 : weightOf([item]);
      }
      byLog.delete(log);
    }
    return chosen;
  }

  /** The tree without these ranges, and then with these values. It shares the pages that have not changed. */
  async with(cleared: RangeSet, puts: Iterable<Item>, save: Save): Promise<KeyTree> {
    let root = await this.merge(this.root, END, cleared, [...puts].sort(byKey), save);
    while (root.length > this.pageKeys) root = await this.pack(root, save);
    return new KeyTree(root, this.pageKeys, this.load);
  }

  /** What a page holds after the changes, which may be too much for one. It returns the same page if that is unchanged. */
  private async merge(page: Page, end: string, cleared: RangeSet, puts: Page, save: Save): Promise<Page> {
    if (!page[0]?.below) {
      const replaced = new Set(puts.map(({ key }) => key));
      const kept = page.filter(({ key }) => !replaced.has(key) && !cleared.has(key));
      return puts.length === 0 && kept.length === page.length ? page : kept.concat(puts).sort(byKey);
    }
    const children = page
      .map((child, i) => {
        const held = rangeOf(page, i, end);
        const own = puts.slice(i > 0 ? countBelow(puts, held.from) : 0, page[i + 1] && countBelow(puts, held.to));
        return { child, held, own, touched: own.length > 0 || cleared.meets(held) };
      })
      .filter(({ held, own }) => own.length > 0 || !cleared.covers(held));
    const loaded = await this.load(children.filter(({ touched }) => touched).map(({ child }) => child));
    let merged: Page = [];
    // Neighbours that change are packed together, so pages that have shrunk fill up again.
    let loose: Page = [];
    for (const { child, held, own, touched } of children) {
      const before = touched ? loaded.shift() : undefined;
      const after = before && (await this.merge(before, held.to, cleared, own, save));
      if (after && after !== before) loose = loose.concat(after);
      else [merged, loose] = [merged.concat(await this.pack(loose, save), child), []];
    }
    merged = merged.concat(await this.pack(loose, save));
    return merged.length === page.length && merged.every((item, i) => item === page[i]) ? page : merged;
  }

  private async loadOne(page: Spot): Promise<Page> {
    return (await this.load([page]))[0] as Page;
  }

  private async pack(items: Page, save: Save): Promise<Page> {
    const count = Math.ceil(items.length / this.pageKeys);
    const startOf = (i: number) => Math.floor((i * items.length) / count);
    const packed: Item[] = [];
    for (let i = 0; i < count; i++) {
      const page = items.slice(startOf(i), startOf(i + 1));
      const below = { weight: weightOf(page), oldest: oldestOf(page) };
      packed.push({ key: (page[0] as Item).key, ...(await save(page)), below });
    }
    return packed;
  }
}
