import { crc32 } from "node:zlib";
import type { Batch } from "./log-format.js";
import { SortedMap } from "./sorted-map.js";
import { clearedBy } from "./storage.js";

/** About what a batch spends on a change, besides its key and value. */
const CHANGE_BYTES = 32;

/** Where a value lies. */
export interface Spot {
  readonly log: number;
  readonly at: number;
  readonly length: number;
  readonly crc: number;
  /** What the entry takes up in a log. */
  readonly weight: number;
}

/** Each key's current value in a series of logs, and how much of each log is still current. It does no IO. */
export class LogIndex {
  readonly spots = new SortedMap<Spot>();
  liveBytes = 0;
  private readonly liveByLog = new Map<number, number>();

  liveIn(log: number): number {
    return this.liveByLog.get(log) ?? 0;
  }

  apply(log: number, { changes, body, at }: Batch): void {
    let offset = 0;
    for (const change of changes) {
      if (!("put" in change)) {
        for (const spot of this.spots.clear(clearedBy(change))) this.count(spot, -1);
        continue;
      }
      const { put, value } = change;
      const { length } = value;
      // If the same bytes happen to come earlier in the batch, they serve as well.
      offset = body.indexOf(value, offset);
      const spot = { log, at: at + offset, length, crc: crc32(value), weight: put.length + length + CHANGE_BYTES };
      offset += length;
      const replaced = this.spots.get(put);
      if (replaced) this.count(replaced, -1);
      this.spots.set(put, spot);
      this.count(spot, 1);
    }
  }

  /** All that is current in the oldest logs, as far as `maxBytes` go, and one entry at least. */
  oldest(logs: readonly number[], maxBytes: number): [string, Spot][] {
    let roomBytes = maxBytes;
    const partly = logs.find((log) => {
      if (this.liveIn(log) > roomBytes) return true;
      roomBytes -= this.liveIn(log);
      return false;
    });
    const chosen: [string, Spot][] = [];
    for (const [key, spot] of this.spots.entries()) {
      if (partly === undefined || spot.log < partly) chosen.push([key, spot]);
      else if (spot.log === partly && roomBytes > 0) {
        chosen.push([key, spot]);
        roomBytes -= spot.weight;
      }
    }
    return chosen;
  }

  private count({ log, weight }: Spot, sign: 1 | -1): void {
    this.liveBytes += sign * weight;
    const live = this.liveIn(log) + sign * weight;
    if (live > 0) this.liveByLog.set(log, live);
    else this.liveByLog.delete(log);
  }
}
