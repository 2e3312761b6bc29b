import { deserialize, serialize } from "node:v8";
import { crc32, deflateRawSync, inflateRawSync } from "node:zlib";
import { damagedError, ShardlineError } from "../../errors.js";
import { bigEndian, concat, equal, randomBytes, utf8 } from "../../util/bytes.js";
import type { Change } from "../storage.js";
import type { Page } from "./log-item.js";

// log:   signature (8) | salt (4) | mark | the heap's end (8) | heap | batches
// mark:  the log's length at its last sync (8) | CRC-32 (4)
// heap:  values that have moved here, and pages of the tree. Whatever points to one has its CRC-32.
// batch: length (4) | CRC-32 (4) | changes, or in the first a Lineage
//
// Format 2 has no heap, nor its end. Format 1 has no Lineage either.
//
// A torn batch and a damaged one look alike, so the mark tells them apart: a bad batch before it is
// damage. It is rewritten in place, since damage to the log's end would take a trailing mark along.
// Each batch's CRC goes on from the one before, and the first from the salt, so that a batch from
// another place or an older log is bad too.
const SIGNATURES = [utf8("SHLNLOG1"), utf8("SHLNLOG2"), utf8("SHLNLOG3")] as const;
const SALT_AT = 8;
export const MARK_AT = SALT_AT + 4;
const MARK_END = MARK_AT + 12;
export const HEAP_AT = MARK_END + 8;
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

/** A log's number, and the logs that it builds on, oldest first. */
export interface Lineage {
  readonly number: number;
  readonly earlier: readonly Sealed[];
  /** The tree of all that was written before this log's batches. Format 2 has none. */
  readonly root?: Page;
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

/** What stands before and after a new log's heap. It is marked as synced. */
export function encodeFrame(heapEnd: number, lineage: Lineage) {
  const salt = randomBytes(MARK_AT - SALT_AT);
  const { bytes: trailer, end } = encodeBatch({ bytes: heapEnd, crc: crc32(salt) }, lineage);
  return { header: concat(SIGNATURES[2], salt, encodeMark(end.bytes), bigEndian(heapEnd, 8)), trailer, end };
}

type Row = [key: string, log: number, at: number, length: number, crc: number, weight?: number, oldest?: number];

/** Neighbouring keys share most of their bytes, so a page deflates to a fraction. */
export function encodePage(page: Page): Uint8Array {
  const rows = page.map(
    ({ key, log, at, length, crc, below }): Row =>
      below ? [key, log, at, length, crc, below.weight, below.oldest] : [key, log, at, length, crc],
  );
  return deflateRawSync(JSON.stringify(rows), { level: 1, windowBits: 12, memLevel: 5, chunkSize: 2048 });
}

export function decodePage(bytes: Uint8Array): Page {
  const rows: Row[] = JSON.parse(inflateRawSync(bytes, { chunkSize: 4000 }).toString());
  return rows.map(([key, log, at, length, crc, weight, oldest = 0]) =>
    weight === undefined ? { key, log, at, length, crc } : { key, log, at, length, crc, below: { weight, oldest } },
  );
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
    this.end = { bytes: MARK_END, crc: crc32(header.subarray(SALT_AT, MARK_AT)) };
    this.mark = Buffer.from(header.subarray(MARK_AT));
    const marked = Number(this.mark.readBigUint64BE());
    if (Number.isSafeInteger(marked) && equal(this.mark, encodeMark(marked))) this.marked = marked;
  }

  static async open(source: Source): Promise<LogDecoder> {
    const header = await source.read(0, MARK_END);
    const format = 1 + SIGNATURES.findIndex((signature) => equal(header.subarray(0, SALT_AT), signature));
    if (header.length < MARK_END || format === 0) {
      // An app answers damage by deleting the storage, with its unsent posts.
      if (await isUnnumbered(source, header)) {
        throw new ShardlineError("incompatible", `${source.path} is older than format 1`);
      }
      throw damagedError(`the start of ${source.path}, unless that log has a later format than 3`);
    }
    const decoder = new LogDecoder(source, header);
    if (format === 3) {
      const heapEnd = await source.read(MARK_END, HEAP_AT - MARK_END);
      if (source.size < HEAP_AT || heapEnd.readBigUint64BE() > source.size) throw decoder.damage();
      decoder.end = { ...decoder.end, bytes: Number(heapEnd.readBigUint64BE()) };
    }
    const first = format > 1 ? await decoder.next() : undefined;
    decoder.lineage = first && deserialize(first.body);
    if (format > 1 && !decoder.lineage?.earlier) throw decoder.damage();
    return decoder;
  }

  /** The log can take more as it is: it is of the present format, and neither its end nor its mark is torn. */
  get tidy(): boolean {
    return this.lineage?.root !== undefined && this.end.bytes === this.source.size && this.marked !== undefined;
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
