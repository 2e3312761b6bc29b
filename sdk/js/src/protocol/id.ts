import { ShardlineError } from "../errors.js";
import { type Bytes, view } from "../util/bytes.js";

// An ID is: Unix milliseconds (48 bits), their fraction (16), home shard (12), epoch (12), seq (40).
export const ID_BYTES = 16;
const ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const LETTERS = 26;

export const timeAt = (data: DataView, id: number) => data.getUint32(id) * 2 ** 16 + data.getUint16(id + 4);
export const shardAt = (data: DataView, id: number) => data.getUint16(id + 8) >> 4;
export const epochAt = (data: DataView, id: number) => data.getUint16(id + 9) & 0xfff;
export const seqAt = (data: DataView, id: number) => data.getUint8(id + 11) * 2 ** 32 + data.getUint32(id + 12);

/** A force can give a message that it keeps in its place another epoch. */
export function nameOneMessage(first: Uint8Array, second: Uint8Array): boolean {
  const [a, b] = [view(first), view(second)];
  return a.getBigUint64(0) === b.getBigUint64(0) && shardAt(a, 0) === shardAt(b, 0) && seqAt(a, 0) === seqAt(b, 0);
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
