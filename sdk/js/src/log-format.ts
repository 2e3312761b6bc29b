import { deserialize, serialize } from "node:v8";
import { crc32 } from "node:zlib";
import { bigEndian, concat, equal, randomBytes, utf8 } from "./bytes.js";
import { damagedError, ShardlineError } from "./errors.js";
import type { Change } from "./storage.js";

// log:   signature (8) | salt (4) | mark | batches
// mark:  the log's length at its last sync (8) | CRC-32 (4)
// batch: length (4) | CRC-32 (4) | changes
//
// A torn batch and a damaged one look alike, so the mark tells them apart: a bad batch before it is
// damage. It is rewritten in place, since damage to the log's end would take a trailing mark along.
// Each batch's CRC goes on from the one before, and the first from the salt, so that a batch from
// another place or an older log is bad too.
const SIGNATURE = utf8("SHLNLOG1");
const SALT_BYTES = 4;
export const MARK_AT = SIGNATURE.length + SALT_BYTES;
const FIRST_BATCH_AT = MARK_AT + 12;
const BATCH_HEADER_BYTES = 8;

function encodeMark(syncedBytes: number): Uint8Array {
  const length = bigEndian(syncedBytes, 8);
  return concat(length, bigEndian(crc32(length), 4));
}

/** Makes the bytes of one log, in order. */
export class LogEncoder {
  /** The log's length with every batch so far. */
  bytes = FIRST_BATCH_AT;
  private readonly salt = randomBytes(SALT_BYTES);
  private crc = crc32(this.salt);

  batch(changes: readonly Change[]): Uint8Array {
    const body = serialize(changes);
    this.crc = crc32(body, this.crc);
    this.bytes += BATCH_HEADER_BYTES + body.length;
    return concat(bigEndian(body.length, 4), bigEndian(this.crc, 4), body);
  }

  /** Says that every batch so far is synced. */
  mark(): Uint8Array {
    return encodeMark(this.bytes);
  }

  /** What comes before the batches. */
  header(): Uint8Array {
    return concat(SIGNATURE, this.salt, this.mark());
  }
}

/** Whether the good batches, which end at `ends`, hold all that the mark says was synced. */
function reachMark(log: Buffer, ends: readonly number[]): boolean {
  const [mark, marked] = [log.subarray(MARK_AT, FIRST_BATCH_AT), Number(log.readBigUint64BE(MARK_AT))];
  if (ends.includes(marked) && equal(mark, encodeMark(marked))) return true;
  // A mark is only rewritten while the whole log is synced, so a torn one mixes an earlier mark with that length's.
  const whole = encodeMark(log.length);
  const mixes = (earlier: Uint8Array) => mark.every((byte, i) => byte === earlier[i] || byte === whole[i]);
  return ends.at(-1) === log.length && ends.some((end) => mixes(encodeMark(end)));
}

/** Before format 1 a log was batches alone, each with a CRC of its own. */
function isUnnumbered(log: Buffer): boolean {
  if (log.length < BATCH_HEADER_BYTES) return false;
  const body = log.subarray(BATCH_HEADER_BYTES, BATCH_HEADER_BYTES + log.readUInt32BE(0));
  return body.length > 0 && crc32(body) === log.readUInt32BE(4);
}

/** Yields batches up to the first bad one, and throws if that one had been synced. */
export function* decodeLog(log: Buffer, path: string): Generator<Change[]> {
  if (log.length < FIRST_BATCH_AT || !equal(log.subarray(0, SIGNATURE.length), SIGNATURE)) {
    // An app answers damage by deleting the storage, with its unsent posts.
    if (isUnnumbered(log)) throw new ShardlineError("incompatible", `${path} is older than format 1`);
    throw damagedError(`the start of ${path}, unless that log has a later format than 1`);
  }
  let start = FIRST_BATCH_AT;
  const ends = [start];
  for (let crc = crc32(log.subarray(SIGNATURE.length, MARK_AT)); log.length - start > BATCH_HEADER_BYTES; ) {
    const end = start + BATCH_HEADER_BYTES + log.readUInt32BE(start);
    const body = log.subarray(start + BATCH_HEADER_BYTES, end);
    crc = crc32(body, crc);
    if (end > log.length || body.length === 0 || crc !== log.readUInt32BE(start + 4)) break;
    yield deserialize(body);
    start = end;
    ends.push(end);
  }
  if (!reachMark(log, ends)) throw damagedError(`byte ${start} of ${path}`);
}
