import { epochAt } from "../protocol/id.js";
import { view } from "../util/bytes.js";

export const STAMP_BYTES = 8;
const MAX_CHANNELS = 200;
/** Within one history, the latest stands for all. */
const KEPT_READS = 8;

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
  private readonly byChannel = new Map<string, Uint8Array[]>();

  note(channel: string, cursor: Uint8Array): void {
    const others = (this.byChannel.get(channel) ?? []).filter((read) => compareStamps(read, cursor) !== 0);
    this.byChannel.delete(channel);
    this.byChannel.set(channel, [...others, cursor.slice()].slice(-KEPT_READS));
    for (const oldest of this.byChannel.keys()) {
      if (this.byChannel.size <= MAX_CHANNELS) break;
      this.byChannel.delete(oldest);
    }
  }

  /** Those with later writes than a cursor of the same epoch. */
  beyond(channel: string, cursor: Uint8Array): Set<Uint8Array> {
    const isBeyond = (read: Uint8Array) =>
      epochAt(view(read), 0) === epochAt(view(cursor), 0) && compareStamps(read, cursor) > 0;
    return new Set(this.byChannel.get(channel)?.filter(isBeyond));
  }

  /** Follows a reset, after which the app reads everything again. */
  forget(channel: string): void {
    this.byChannel.delete(channel);
  }
}
