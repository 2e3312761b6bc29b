import { base64url } from "jose";
import { MAX_NAME_BYTES, SALT_BYTES } from "../limits.js";
import { bigEndian, concat, fromUtf8, view } from "../util/bytes.js";
import type { Cursor } from "./cursor.js";
import { epochAt, formatId, ID_BYTES, seqAt, timeAt } from "./id.js";
import { KEY_BYTES } from "./public-key.js";
import { sha256 } from "./sha256.js";

// A record is: length of the rest (4) | kind (1) | ID | sender | user's length (1) | user |
// send key's length (1) | send key | salt | payload.
// A deletion's payload is the ID of an earlier message. That stays in the chain as an erased record, which has
// the hash of its salt and payload, and a tag of the salt, in place of the two.
// A recovered post's key field is: send key | " first_id=" | its first ID | spaces, until it is longer than any send key.
const KIND = 4;
const ID = KIND + 1;
const SENDER = ID + ID_BYTES;
const USER = SENDER + KEY_BYTES;
const KIND_MESSAGE = 1;
const KIND_DELETION = 2;
const ERASED_MESSAGE = 3;
const KIND_LOST = 4;
/** It marks an erased record of a later kind. Those have the same layout and hash, and are skipped. */
const ERASED_BIT = 0x80;
const TAG_BYTES = 8;
const NO_PAYLOAD = new Uint8Array();
export const HASH_BYTES = 32;
/** Hash so far | record up to its salt | hash of salt and payload. One buffer hashes faster than three parts. */
const linkInput = new Uint8Array(2 * HASH_BYTES + USER + 2 * (1 + 255));

/** A saved message. It is also the cursor just after itself. */
export interface Message extends Cursor {
  /** IDs sort as strings, in the order of `seq`. */
  readonly id: string;
  readonly channel: string;
  /** When it was saved, in Unix milliseconds. */
  readonly time: number;
  /** The identity key of the device that sent it. */
  readonly sender: string;
  readonly user: string;
  /** The send key. */
  readonly key: string;
  /** Read-only: it shares memory with the messages that it came with. */
  readonly payload: Uint8Array;
  /** The message has been deleted, and its payload is empty. */
  readonly deleted?: true;
  /** Damage has destroyed the message's last copy. `deleted` is set too. It has no user or key, and another ID and time than it had. */
  readonly lost?: true;
  /** This is no post, but the deletion of the message with that ID. Its payload is empty. */
  readonly deletes?: string;
  /**
   * Set only on a recovered post, which a force has displaced. The post was first saved under this ID, and may now
   * follow its sender's later ones. A reader that had it under this ID gets it a second time.
   */
  readonly firstId?: string;
}

interface Offsets {
  /** As it was before any erasure. */
  kind: number;
  erased: boolean;
  start: number;
  key: number;
  salt: number;
  end: number;
}

function locate(data: DataView, start: number): Offsets {
  const fits = (offset: number, end: number) => {
    if (offset > end) throw new Error("garbled record");
    return offset;
  };
  fits(start + USER + 1, data.byteLength);
  const end = fits(start + KIND + data.getUint32(start), data.byteLength);
  const key = fits(start + USER + 1 + data.getUint8(start + USER), end - 1);
  const salt = fits(key + 1 + data.getUint8(key), end - SALT_BYTES);
  const mark = data.getUint8(start + KIND);
  const kind = mark === ERASED_MESSAGE ? KIND_MESSAGE : mark & ~ERASED_BIT;
  const erased = kind !== mark;
  const sound = erased
    ? (mark === ERASED_MESSAGE || kind > ERASED_MESSAGE) && end - salt === HASH_BYTES + TAG_BYTES
    : kind > 0 && (kind !== KIND_DELETION || end - salt === SALT_BYTES + ID_BYTES);
  if (!sound) throw new Error("garbled record");
  return { kind, erased, start, key, salt, end };
}

const isShown = ({ kind }: Offsets) => kind === KIND_MESSAGE || kind === KIND_DELETION || kind === KIND_LOST;

function contentOf(
  bytes: Uint8Array,
  { kind, erased, salt, end }: Offsets,
): Pick<Message, "payload" | "deleted" | "deletes" | "lost"> {
  if (kind === KIND_LOST) return { payload: NO_PAYLOAD, deleted: true, lost: true };
  if (erased) return { payload: NO_PAYLOAD, deleted: true };
  const payload = bytes.subarray(salt + SALT_BYTES, end);
  return kind === KIND_DELETION ? { payload: NO_PAYLOAD, deletes: formatId(payload) } : { payload };
}

function erasedRecord(bytes: Uint8Array, { kind, start, salt, end }: Offsets): Uint8Array {
  const tag = sha256(bytes.subarray(salt, salt + SALT_BYTES)).subarray(0, TAG_BYTES);
  const mark = kind === KIND_MESSAGE ? ERASED_MESSAGE : kind | ERASED_BIT;
  const rest = concat([mark], bytes.subarray(start + ID, salt), sha256(bytes.subarray(salt, end)), tag);
  return concat(bigEndian(rest.length, KIND), rest);
}

/** Names are short and mostly ASCII, and for those a call of TextDecoder costs more than the work. */
function nameOf(bytes: Uint8Array): string {
  return bytes.every((byte) => byte < 0x80) ? Reflect.apply(String.fromCharCode, undefined, bytes) : fromUtf8(bytes);
}

function keyAndFirstId(field: Uint8Array): Pick<Message, "key" | "firstId"> {
  const text = nameOf(field);
  const [, key = text, firstId] = (field.length > MAX_NAME_BYTES && /^(.*) first_id=(\w{26}) *$/s.exec(text)) || [];
  return firstId ? { key, firstId } : { key };
}

/** Consecutive records of one channel, from `after + 1` on, checked for form and numbering. */
export class Records {
  private readonly data: DataView;
  protected readonly offsets: Offsets[] = [];

  constructor(
    readonly channel: string,
    readonly after: number,
    readonly bytes: Uint8Array,
  ) {
    this.data = view(bytes);
    for (let start = 0; start < bytes.length; ) {
      const record = locate(this.data, start);
      const seq = seqAt(this.data, start + ID);
      if (seq !== this.through + 1) throw new Error(`record ${seq} follows record ${this.through}`);
      this.offsets.push(record);
      start = record.end;
    }
  }

  get through(): number {
    return this.after + this.offsets.length;
  }

  /** When its first message was saved. */
  get firstTime(): number | undefined {
    return this.offsets.length > 0 ? timeAt(this.data, ID) : undefined;
  }

  /** The seqs of the messages that its deletions name. */
  get deleted(): number[] {
    return this.offsets.flatMap(({ kind, salt }) =>
      kind === KIND_DELETION ? seqAt(this.data, salt + SALT_BYTES) : [],
    );
  }

  /** The same records without the payloads of some messages, or itself if it has none of those. */
  erase(seqs: readonly number[]): Records {
    const doomed = new Set(
      seqs
        .map((seq) => this.offsets[seq - this.after - 1])
        .filter((at) => at && !at.erased && at.kind !== KIND_DELETION),
    );
    if (doomed.size === 0) return this;
    const { bytes } = this;
    const parts = this.offsets.map((at) =>
      doomed.has(at) ? erasedRecord(bytes, at) : bytes.subarray(at.start, at.end),
    );
    return new Records(this.channel, this.after, concat(...parts));
  }

  /** The encoded records that follow `seq`, cut into pieces of at most `maxBytes`, or of one record. */
  *piecesSince(seq: number, maxBytes: number): Generator<{ after: number; through: number; bytes: Uint8Array }> {
    const offsets = this.offsets.slice(seq - this.after);
    let [after, start] = [seq, offsets[0]?.start ?? 0];
    for (const [i, { end }] of offsets.entries()) {
      if ((offsets[i + 1]?.end ?? Infinity) - start <= maxBytes) continue;
      yield { after, through: seq + i + 1, bytes: this.bytes.subarray(start, end) };
      [after, start] = [seq + i + 1, end];
    }
  }

  /** The place just after a record of any kind, and that record's ID. */
  cursorAt(seq: number): (Cursor & { id: Uint8Array }) | undefined {
    const record = this.offsets[seq - this.after - 1];
    if (!record) return undefined;
    const [{ bytes, data }, at] = [this, record.start + ID];
    return { seq, epoch: epochAt(data, at), time: timeAt(data, at), id: bytes.subarray(at, at + ID_BYTES) };
  }

  /** It leaves out the kinds that this release does not know. */
  messagesSince(seq: number): Message[] {
    const { bytes, data, channel } = this;
    const shown = this.offsets.slice(Math.max(seq - this.after, 0)).filter(isShown);
    return shown.map((at) => {
      const { start, key, salt } = at;
      return {
        id: formatId(bytes.subarray(start + ID, start + SENDER)),
        channel,
        seq: seqAt(data, start + ID),
        epoch: epochAt(data, start + ID),
        time: timeAt(data, start + ID),
        sender: base64url.encode(bytes.subarray(start + SENDER, start + USER)),
        user: nameOf(bytes.subarray(start + USER + 1, key)),
        ...keyAndFirstId(bytes.subarray(key + 1, salt)),
        ...contentOf(bytes, at),
      };
    });
  }
}

/** Records with the chain hash after each. One without records states a head. */
export class Run extends Records {
  private readonly hashes: Uint8Array[];

  constructor(channel: string, after: number, previous: Uint8Array, bytes: Uint8Array) {
    super(channel, after, bytes);
    if (previous.length !== HASH_BYTES) throw new Error("a run lacks its previous hash");
    let hash: Uint8Array = previous.slice();
    this.hashes = [hash];
    for (const { kind, erased, start, salt, end } of this.offsets) {
      const headerEnd = HASH_BYTES + salt - (start + KIND);
      linkInput.set(hash);
      linkInput.set(bytes.subarray(start + KIND, salt), HASH_BYTES);
      linkInput[HASH_BYTES] = kind;
      const salted = erased ? bytes.subarray(salt, salt + HASH_BYTES) : sha256(bytes.subarray(salt, end));
      linkInput.set(salted, headerEnd);
      hash = sha256(linkInput.subarray(0, headerEnd + HASH_BYTES));
      this.hashes.push(hash);
    }
  }

  hashAt(seq: number): Uint8Array {
    const hash = this.hashes[seq - this.after];
    if (!hash) throw new RangeError(`seq ${seq} is outside the run`);
    return hash;
  }
}

let rehearsed = false;

/** Checks blank records once, so that the engine has compiled this code by the time a screenful comes. */
export function rehearse(): void {
  // An engine without WebAssembly has no compiler to warm up either.
  if (rehearsed || !globalThis.WebAssembly) return;
  rehearsed = true;
  const [count, size] = [300, 1 << 10];
  const bytes = new Uint8Array(count * size);
  const data = view(bytes);
  for (let i = 0; i < count; i++) {
    data.setUint32(i * size, size - KIND);
    data.setUint8(i * size + KIND, KIND_MESSAGE);
    data.setUint32(i * size + ID + ID_BYTES - 4, i + 1);
  }
  new Run("", 0, new Uint8Array(HASH_BYTES), bytes).messagesSince(0);
}
