import type { Cursor as CursorFrame } from "../gen/wire_pb.js";
import { checkCount, checkKind } from "../limits.js";

/** A place in a channel: just after message `seq`. The start is `{ seq: 0, epoch: 0 }`. */
export interface Cursor {
  readonly seq: number;
  readonly epoch: number;
  /** That message's `time`. It tells the message from one that took its number after a rollback. Only the start has none. */
  readonly time?: number;
  /**
   * Where earlier epochs were cut off, once the shard has been forced. Without it, the restore of a backup from
   * before the cursor's epoch resets the reader to the channel's start.
   */
  readonly ends?: string;
}

/** A cursor, with the chain hash there if it is known. */
export interface Place extends Cursor {
  readonly hash?: Uint8Array;
}

/** The end of a range: it has only lower numbers, and no later time. A rollback gives numbers again, but not times. */
export interface Bound {
  readonly seq: number;
  readonly time?: number;
}

export function checkCursor({ seq, epoch, time = 0, ends }: Cursor): void {
  checkKind(
    "the cursor's ends",
    (ends ?? "") === "" || (typeof ends === "string" && /^[\w-]{14,54}$/.test(ends)),
    "its message's",
  );
  checkCount("the cursor's seq", seq);
  checkCount("the cursor's epoch", epoch, 2 ** 32 - 1);
  checkCount("the cursor's time", time);
  checkKind("the cursor's time", seq === 0 || time > 0, "its message's, or a rollback could make it skip messages");
}

/** Gives a cursor its shard's ends. One of epoch 0 needs none. */
export const withEnds = <T extends Cursor>(cursor: T, ends?: string): T =>
  ends && cursor.epoch > 0 ? { ...cursor, ends } : cursor;

/** A cursor alone, apart from the message, receipt or place that served as one. */
export const copyCursor = ({ seq, epoch, time, ends }: Cursor): Cursor => withEnds({ seq, epoch, time }, ends);

/** A cursor as a bridge gave it. */
export const toCursor = (frame?: CursorFrame): Cursor =>
  withEnds(
    {
      seq: Number(frame?.seq ?? 0),
      epoch: frame?.epoch ?? 0,
      time: Number(frame?.timeMs ?? 0) || undefined,
    },
    frame?.ends,
  );

export const cursorFrame = ({ seq, epoch, time = 0, ends }: Cursor) => ({
  seq: BigInt(seq),
  epoch,
  timeMs: BigInt(time),
  ends: ends ?? "",
});
