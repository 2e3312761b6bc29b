import { ShardlineError } from "../errors.js";
import type { Cursor as CursorFrame } from "../gen/wire_pb.js";
import { checkCount, checkKind } from "../limits.js";
import { type Bytes, view } from "../util/bytes.js";

// An ID is: Unix milliseconds (48 bits), their fraction (16), home shard (12), epoch (12), seq (40).
export const ID_BYTES = 16;
const ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const LETTERS = 26;

/** A place in a channel: just after message `seq`. The start is `{ seq: 0, epoch: 0 }`. */
export interface Cursor {
  readonly seq: number;
  readonly epoch: number;
  /** That message's `time`. It tells the message from one that took its number after a rollback. Only the start has none. */
  readonly time?: number;
}

/** The end of a range: it has only lower numbers, and no later time. A rollback gives numbers again, but not times. */
export interface Bound {
  readonly seq: number;
  readonly time?: number;
}

export function checkCursor({ seq, epoch, time = 0 }: Cursor): void {
  checkCount("the cursor's seq", seq);
  checkCount("the cursor's epoch", epoch, 2 ** 32 - 1);
  checkCount("the cursor's time", time);
  checkKind("the cursor's time", seq === 0 || time > 0, "its message's, or a rollback could make it skip messages");
}

/** A cursor as a bridge gave it. */
export const toCursor = (frame?: CursorFrame): Cursor => ({
  seq: Number(frame?.seq ?? 0),
  epoch: frame?.epoch ?? 0,
  time: Number(frame?.timeMs ?? 0) || undefined,
});

export const cursorFrame = ({ seq, epoch, time = 0 }: Cursor) => ({ seq: BigInt(seq), epoch, timeMs: BigInt(time) });

export const timeAt = (data: DataView, id: number) => data.getUint32(id) * 2 ** 16 + data.getUint16(id + 4);
export const shardAt = (data: DataView, id: number) => data.getUint16(id + 8) >> 4;
export const epochAt = (data: DataView, id: number) => data.getUint16(id + 9) & 0xfff;
export const seqAt = (data: DataView, id: number) => data.getUint8(id + 11) * 2 ** 32 + data.getUint32(id + 12);

/** The same time and number, as another home would have written them. */
export function rehome(id: Uint8Array, shard: number, epoch: number): Bytes {
  const moved = new Uint8Array(id);
  moved.set([shard >> 4, (shard << 4) | (epoch >> 8), epoch], 8);
  return moved;
}

/** The ULID form. */
export function formatId(id: Uint8Array): string {
  const letters: number[] = [];
  let pending = 0;
  let bits = LETTERS * 5 - ID_BYTES * 8;
  for (const byte of id) {
    pending = (pending << 8) | byte;
    for (bits += 8; bits >= 5; bits -= 5) letters.push(ALPHABET.charCodeAt((pending >>> (bits - 5)) & 31));
  }
  return String.fromCharCode(...letters);
}

export function parseId(text: string): Bytes {
  if (!/^[0-7][0-9A-HJKMNP-TV-Z]{25}$/i.test(text)) {
    const shown = JSON.stringify(text.slice(0, 40));
    throw new ShardlineError("invalid", `${shown} is not a message ID: want 26 characters in ULID form`);
  }
  const value = [...text.toUpperCase()].reduce((sum, letter) => sum * 32n + BigInt(ALPHABET.indexOf(letter)), 0n);
  const id = new Uint8Array(ID_BYTES);
  view(id).setBigUint64(0, value >> 64n);
  view(id).setBigUint64(8, value);
  return id;
}

/** Sorts before every message of that time or later, and after every earlier one. */
export function firstIdAt(time: Date): Bytes {
  if (Number.isNaN(time.getTime())) throw new ShardlineError("invalid", "the date is invalid");
  return firstIdOf(stampAt(time.getTime()));
}

/** A stamp is the first half of an ID. */
export const stampAt = (ms: number) => BigInt(Math.min(Math.max(Math.floor(ms), 0), 2 ** 48 - 1)) << 16n;

export function firstIdOf(stamp: bigint): Bytes {
  const id = new Uint8Array(ID_BYTES);
  view(id).setBigUint64(0, stamp);
  return id;
}
