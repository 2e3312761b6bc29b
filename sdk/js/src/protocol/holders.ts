import type { Holders } from "../gen/wire_pb.js";

const SEATS = 3;
const MAX_SHARDS = 4096;

interface Word {
  readonly epoch: number;
  readonly index: bigint;
  readonly holders: readonly string[];
}

/** What bridges have said of the shards that have healed themselves, whose holders no signed map names. It may be ahead of the map. */
export class Hearsay {
  private readonly words = new Map<number, Word>();

  /** Returns whether the frame had news. A client that is lost takes an earlier word too, since the later one may have been false. */
  hear(frame: Holders, lost: boolean): boolean {
    let news = false;
    for (const { shard, epoch, index, holders } of frame.shards) {
      if (shard >= MAX_SHARDS || holders.length !== SEATS || new Set(holders).size !== SEATS) continue;
      const known = this.words.get(shard);
      const order = known ? epoch - known.epoch || Number(index - known.index) : 1;
      const same = order === 0 && holders.every((name, seat) => name === known?.holders[seat]);
      if (same || (order < 0 && !lost)) continue;
      this.words.set(shard, { epoch, index, holders });
      news = true;
    }
    return news;
  }

  holders(shard: number, epoch: number): readonly string[] | undefined {
    const word = this.words.get(shard);
    return word?.epoch === epoch ? word.holders : undefined;
  }
}
