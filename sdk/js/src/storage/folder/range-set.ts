import { rank } from "../sorted-map.js";
import type { KeyRange } from "../storage.js";

/** A union of key ranges. */
export class RangeSet {
  /** Ascending, and none touches another. */
  private readonly ranges: KeyRange[] = [];

  get size(): number {
    return this.ranges.length;
  }

  add({ from, to }: KeyRange): void {
    if (from >= to) return;
    const start = this.count((range) => range.to < from);
    const end = this.count((range) => range.from <= to);
    const [first, last] = [this.ranges[start], this.ranges[end - 1]];
    const union = { from: first && first.from < from ? first.from : from, to: last && last.to > to ? last.to : to };
    this.ranges.splice(start, end - start, union);
  }

  has(key: string): boolean {
    return this.covers({ from: key, to: `${key}\0` });
  }

  covers({ from, to }: KeyRange): boolean {
    const range = this.ranges[this.count((range) => range.to <= from)];
    return range !== undefined && range.from <= from && to <= range.to;
  }

  meets({ from, to }: KeyRange): boolean {
    const range = this.ranges[this.count((range) => range.to <= from)];
    return range !== undefined && range.from < to;
  }

  private count(isBelow: (range: KeyRange) => boolean): number {
    return rank(this.ranges.length, (i) => isBelow(this.ranges[i] as KeyRange));
  }
}
