import { deserialize, serialize } from "node:v8";
import { crc32 } from "node:zlib";
import { bigEndian, concat, equal, randomBytes, utf8 } from "./bytes.js";
import { damagedError, ShardlineError } from "./errors.js";
import type { Change } from "./storage.js";

// log:   signature (8) | salt (4) | mark | batches
// mark:  the log's length at its last sync (8) | CRC-32 (4)
// batch: length (4) | CRC-32 (4) | changes, or in the first of format 2 a Lineage
//
// A torn batch and a damaged one look alike, so the mark tells them apart: a bad batch before it is
// damage. It is rewritten in place, since damage to the log's end would take a trailing mark along.
// Each batch's CRC goes on from the one before, and the first from the salt, so that a batch from
// another place or an older log is bad too.
const SIGNATURES = [utf8("SHLNLOG1"), utf8("SHLNLOG2")] as const;
const SALT_AT = 8;
export const MARK_AT = SALT_AT + 4;
const FIRST_BATCH_AT = MARK_AT + 12;
const BATCH_HEADER_BYTES = 8;

/** Where a log's sound batches end, and the last one's CRC. */
export interface End {
  readonly bytes: number;
  readonly crc: number;
}

/** A log that takes no more writes. */
export interface Sealed extends End {
  readonly number: number;
}

/** A log's number, and the logs that are read before it, oldest first. */
export interface Lineage {
  readonly number: number;
  readonly earlier: readonly Sealed[];
}

/** Changes, with the bytes that hold them and where those lie in their log. */
export interface Batch {
  readonly changes: readonly Change[];
  readonly body: Buffer;
  readonly at: number;
}

export function encodeMark(syncedBytes: number): Uint8Array {
  const length = bigEndian(syncedBytes, 8);
  return concat(length, bigEndian(crc32(length), 4));
}

/** The bytes of a batch that follows `end`. */
export function encodeBatch<Content>(end: End, content: Content) {
  const body = serialize(content);
  const [at, crc] = [end.bytes + BATCH_HEADER_BYTES, crc32(body, end.crc)];
  const bytes = concat(bigEndian(body.length, 4), bigEndian(crc, 4), body);
  return { bytes, body, at, end: { bytes: at + body.length, crc } };
}

/** A whole new log, marked as synced. */
export function encodeLog(lineage: Lineage, changes: readonly Change[]) {
  const salt = randomBytes(MARK_AT - SALT_AT);
  const first = encodeBatch({ bytes: FIRST_BATCH_AT, crc: crc32(salt) }, lineage);
  const { bytes, body, at, end } = encodeBatch(first.end, changes);
  const whole = concat(SIGNATURES[1], salt, encodeMark(end.bytes), first.bytes, bytes);
  return { bytes: whole, end, batch: { changes, body, at } };
}

/** A file's bytes. What a read returns is cut at the file's end. */
export interface Source {
  readonly path: string;
  readonly size: number;
  read(at: number, length: number): Promise<Buffer>;
}

/** Before format 1 a log was batches alone, each with a CRC of its own. */
async function isUnnumbered(source: Source, header: Buffer): Promise<boolean> {
  const length = header.length < BATCH_HEADER_BYTES ? 0 : header.readUInt32BE(0);
  if (length === 0 || length > source.size) return false;
  return crc32(await source.read(BATCH_HEADER_BYTES, length)) === header.readUInt32BE(4);
}

/** Reads one log from its start, a batch at a time. */
export class LogDecoder {
  end: End;
  /** Format 1 has none, and stands alone. */
  lineage?: Lineage;
  private readonly mark: Buffer;
  private readonly marked?: number;
  private metMark = false;

  private constructor(
    private readonly source: Source,
    header: Buffer,
  ) {
    this.end = { bytes: FIRST_BATCH_AT, crc: crc32(header.subarray(SALT_AT, MARK_AT)) };
    this.mark = Buffer.from(header.subarray(MARK_AT));
    const marked = Number(this.mark.readBigUint64BE());
    if (Number.isSafeInteger(marked) && equal(this.mark, encodeMark(marked))) this.marked = marked;
  }

  static async open(source: Source): Promise<LogDecoder> {
    const header = await source.read(0, FIRST_BATCH_AT);
    const format = 1 + SIGNATURES.findIndex((signature) => equal(header.subarray(0, SALT_AT), signature));
    if (header.length < FIRST_BATCH_AT || format === 0) {
      // An app answers damage by deleting the storage, with its unsent posts.
      if (await isUnnumbered(source, header)) {
        throw new ShardlineError("incompatible", `${source.path} is older than format 1`);
      }
      throw damagedError(`the start of ${source.path}, unless that log has a later format than 2`);
    }
    const decoder = new LogDecoder(source, header);
    const first = format === 2 ? await decoder.next() : undefined;
    decoder.lineage = first && deserialize(first.body);
    if (format === 2 && !decoder.lineage?.earlier) throw decoder.damage();
    return decoder;
  }

  /** The log can take more as it is: it is of the present format, and neither its end nor its mark is torn. */
  get tidy(): boolean {
    return this.lineage !== undefined && this.end.bytes === this.source.size && this.marked !== undefined;
  }

  /**
   * Yields batches up to the first bad one, and throws if that one had been synced.
   * Of a sealed log it yields those up to the given end, whatever its mark says.
   */
  async *batches(sealed?: End): AsyncGenerator<Batch> {
    while (this.end.bytes !== sealed?.bytes) {
      const next = await this.next();
      if (!next) break;
      const changes = deserialize(next.body);
      if (!Array.isArray(changes)) throw this.damage();
      yield { changes, ...next };
    }
    const reachedMark = this.metMark && (this.marked !== undefined || this.end.bytes === this.source.size);
    if (sealed ? this.end.bytes !== sealed.bytes || this.end.crc !== sealed.crc : !reachedMark) throw this.damage();
  }

  private async next(): Promise<{ body: Buffer; at: number } | undefined> {
    this.metMark ||= this.couldBeMarked(this.end.bytes);
    const header = await this.source.read(this.end.bytes, BATCH_HEADER_BYTES);
    if (header.length < BATCH_HEADER_BYTES) return undefined;
    const [at, length] = [this.end.bytes + BATCH_HEADER_BYTES, header.readUInt32BE(0)];
    if (length === 0 || at + length > this.source.size) return undefined;
    const body = await this.source.read(at, length);
    const crc = crc32(body, this.end.crc);
    if (crc !== header.readUInt32BE(4)) return undefined;
    this.end = { bytes: at + length, crc };
    return { body, at };
  }

  /** A mark is only rewritten while the whole log is synced, so a torn one mixes an earlier mark with that length's. */
  private couldBeMarked(bytes: number): boolean {
    if (this.marked !== undefined) return bytes === this.marked;
    const [earlier, whole] = [encodeMark(bytes), encodeMark(this.source.size)];
    return this.mark.every((byte, i) => byte === earlier[i] || byte === whole[i]);
  }

  private damage(): ShardlineError {
    return damagedError(`byte ${this.end.bytes} of ${this.source.path}`);
  }
}
