import { epochAt } from "../protocol/id.js";
import { view } from "../util/bytes.js";
import type { QueryFrame } from "./query.js";

export const STAMP_BYTES = 8;
const MAX_CHANNELS = 200;
/** Within one history, the latest stands for all. */
const KEPT_READS = 8;
/** A read for which so many kinds of follower have been reset is dropped. */
const MAX_FILTERS = 200;

interface PastRead {
  readonly cursor: Uint8Array;
  /** The filters of the followers that have been reset since, and whose app has read again. */
  readonly spentFor: Set<string>;
}

/** Orders two cursors by the last write that each has. */
export function compareStamps(a: Uint8Array, b: Uint8Array): number {
  return Math.sign(Number(view(a).getBigUint64(0) - view(b).getBigUint64(0)));
}

/**
 * The cursors of the latest reads of state. A follower from an older cursor must be reset if a rollback has lost one of
 * those, since the app holds what that read gave.
 */
export class PastReads {
  /** The channel that was read last comes last. */
  private readonly byChannel = new Map<string, PastRead[]>();

  note(channel: string, cursor: Uint8Array): void {
    const others = this.of(channel).filter((read) => compareStamps(read.cursor, cursor) !== 0);
    this.byChannel.delete(channel);
    this.byChannel.set(
      channel,
      [...others, { cursor: cursor.slice(), spentFor: new Set<string>() }].slice(-KEPT_READS),
    );
    for (const oldest of this.byChannel.keys()) {
      if (this.byChannel.size <= MAX_CHANNELS) break;
      this.byChannel.delete(oldest);
    }
  }

  /** Those with later writes than a follower's cursor, and of its epoch. */
  beyond(follower: QueryFrame, after: Uint8Array): Set<Uint8Array> {
    const isBeyond = (read: Uint8Array) =>
      epochAt(view(read), 0) === epochAt(view(after), 0) && compareStamps(read, after) > 0;
    const unspent = this.of(follower.channel).filter(({ spentFor }) => !spentFor.has(filterOf(follower)));
    return new Set(unspent.map(({ cursor }) => cursor).filter(isBeyond));
  }

  /** Follows a reset, after which the app reads that follower's entries again. Other followers still need theirs. */
  spend(follower: QueryFrame): void {
    const reads = this.of(follower.channel);
    for (const { spentFor } of reads) spentFor.add(filterOf(follower));
    const left = reads.filter(({ spentFor }) => spentFor.size < MAX_FILTERS);
    if (reads.length > 0) this.byChannel.set(follower.channel, left);
  }

  private of(channel: string): PastRead[] {
    return this.byChannel.get(channel) ?? [];
  }
}

const filterOf = ({ prefix, user, shared, count, expand, author }: QueryFrame) =>
  JSON.stringify([prefix, user, shared, count, expand, author]);
