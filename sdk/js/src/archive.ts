import { base64url } from "jose";
import { bigEndian, concat, equal, fromUtf8, view } from "./bytes.js";
import { HASH_BYTES, type Message, Records, type Run } from "./chain.js";
import { damagedError, ifSound, isDamage } from "./errors.js";
import type { Cursor } from "./id.js";
import { Purger } from "./purger.js";
import { type Change, type Entry, getSpare, type KeyRange, sortable, under } from "./storage.js";
import type { Series, Writer } from "./writer.js";

/** Old runs are removed when this many more messages have come, since a range costs more than a put. */
const PRUNE_EVERY = 64;
const CURSOR_BYTES = 12;
const TIME_BYTES = 8;
const RUNS_PER_LOOKUP = 8;
/** Chromium takes three times as long for each byte of a value over 64 KiB. */
const ENTRY_BYTES = 60_000;
/** More than fit in an entry. */
const ENTRY_RECORDS = 1024;
const SEARCHED_MESSAGES = 1000;

/** A cursor, with the chain hash there if it is known. */
export interface Place extends Cursor {
  readonly hash?: Uint8Array;
}

const PLACES = "cursor/";
const placeKey = (channel: string) => PLACES + base64url.encode(channel);
const timeKey = (channel: string) => `time/${base64url.encode(channel)}`;
const runsPrefix = (channel: string) => `run/${base64url.encode(channel)}/`;
const afterIn = (key: string) => Number(key.slice(key.lastIndexOf("/") + 1));
const damagedCursor = (channel: string) => damagedError(`the cursor of ${JSON.stringify(channel)}`);

function putPlace(channel: string, { seq, epoch, time = 0, hash }: Place): Change[] {
  const cursor = concat(bigEndian(seq, 8), bigEndian(epoch, 4));
  return [
    { put: placeKey(channel), value: concat(cursor, hash ?? []) },
    // It names its cursor, since a build that knows no times moves only the other entry.
    { put: timeKey(channel), value: concat(cursor, bigEndian(time, TIME_BYTES)) },
  ];
}

/**
 * Each channel's cursor and newest messages. The two are written together, so the messages end at
 * the cursor and have no gap. They are stored as they came, many to an entry, under
 * "last seq/seq before the first".
 */
export class Archive {
  readonly purger: Purger;

  constructor(
    private readonly writer: Writer,
    private readonly keep: number,
  ) {
    this.purger = new Purger(writer);
  }

  async place(channel: string): Promise<Place | undefined> {
    await this.writer.idle();
    const stored = await this.writer.storage.get(placeKey(channel));
    if (!stored) return undefined;
    const hash = stored.length > CURSOR_BYTES ? stored.subarray(CURSOR_BYTES) : undefined;
    if (stored.length !== CURSOR_BYTES + (hash ? HASH_BYTES : 0)) throw damagedCursor(channel);
    const seq = Number(view(stored).getBigUint64(0));
    const time = seq > 0 ? await this.timeOf(channel, seq, stored.subarray(0, CURSOR_BYTES)) : undefined;
    return { seq, epoch: view(stored).getUint32(8), time: time || undefined, hash };
  }

  /** The time's entry is optional in format 1. A cursor that is left with none goes on by its seq, epoch and hash. */
  private async timeOf(channel: string, seq: number, cursor: Uint8Array): Promise<number | undefined> {
    const stored = await getSpare(this.writer.storage, timeKey(channel));
    const sound = stored?.length === CURSOR_BYTES + TIME_BYTES;
    if (sound && equal(stored.subarray(0, CURSOR_BYTES), cursor))
      return Number(view(stored).getBigUint64(CURSOR_BYTES));
    const time = await this.timeOfKept(channel, seq);
    if (time === undefined && stored && !sound) throw damagedCursor(channel);
    return time;
  }

  private async timeOfKept(channel: string, seq: number): Promise<number | undefined> {
    for await (const records of this.backward(channel, 1)) {
      return records.through === seq ? records.messagesSince(seq - 1)[0]?.time : undefined;
    }
    return undefined;
  }

  /**
   * Moves the cursor elsewhere, and drops the messages that no longer lead up to it. It syncs, since a
   * subscription that lost its first place would start afresh and skip what had come since.
   */
  jump(channel: string, place: Place, series?: Series): Promise<void> {
    return this.writer.write([{ clear: under(runsPrefix(channel)) }, ...putPlace(channel, place)], true, series);
  }

  /** Removes the cursor and the messages. */
  forget(channel: string): Promise<void> {
    const keys = [placeKey(channel), timeKey(channel)];
    return this.writer.write([{ clear: under(runsPrefix(channel)) }, ...keys.map((remove) => ({ remove }))], true);
  }

  /** Those that have a cursor. */
  async channels(): Promise<string[]> {
    await this.writer.idle();
    const places = await this.writer.storage.last(under(PLACES), Infinity);
    return places.map(([key]) => fromUtf8(base64url.decode(key.slice(PLACES.length)))).sort();
  }

  /** Moves the cursor from `after` to the run's end. `head` is how far the channel is known to go. */
  append(run: Run, after: number, place: Place, head: number, series: Series): Promise<void> {
    const prefix = runsPrefix(run.channel);
    const oldest = head - this.keep;
    const due = Math.floor(after / PRUNE_EVERY) !== Math.floor(run.through / PRUNE_EVERY);
    const changes = putPlace(run.channel, place);
    if (oldest > 0 && (due || after < oldest))
      changes.push({ clear: { from: prefix, to: prefix + sortable(oldest + 1) } });
    const { deleted } = run;
    // The sender's own copy may linger from its outbox, whatever is kept here.
    if (deleted.length > 0) changes.push(...this.purger.owe());
    for (const piece of run.erase(deleted).piecesSince(after, ENTRY_BYTES)) {
      if (piece.through <= oldest) continue;
      // A copy, because IndexedDB would store the whole of the frame that the piece is a view of.
      changes.push({ put: `${prefix}${sortable(piece.through)}/${piece.after}`, value: piece.bytes.slice() });
    }
    return this.writer.write(changes, false, series);
  }

  /** Drops the payloads of stored messages. No other write of the channel may begin meanwhile. */
  async erase(channel: string, seqs: readonly number[], series: Series): Promise<void> {
    await this.writer.idle();
    const changes = await this.erasures(channel, seqs).catch((error) => {
      if (isDamage(error)) return [{ clear: under(runsPrefix(channel)) }];
      throw error;
    });
    await this.writer.write(changes, false, series);
  }

  private async erasures(channel: string, seqs: readonly number[]): Promise<Change[]> {
    const changes: Change[] = [];
    let done = 0;
    for (const seq of [...seqs].sort((a, b) => a - b)) {
      const [key, bytes] = (seq > done && (await this.entryFrom(channel, seq))) || [];
      if (!key || !bytes) continue;
      const records = ifSound(() => new Records(channel, afterIn(key), bytes));
      const erased = records?.erase(seqs);
      if (!erased) changes.push({ remove: key });
      else if (erased !== records) changes.push({ put: key, value: erased.bytes });
      done = records?.through ?? done;
    }
    return changes;
  }

  /** The first entry that ends at `seq` or soon after. A storage reads only from a range's end, so the range grows. */
  private async entryFrom(channel: string, seq: number): Promise<Entry | undefined> {
    const keyAt = (through: number) => runsPrefix(channel) + sortable(through);
    for (let reach = 1; reach <= ENTRY_RECORDS; reach *= 4) {
      const [entry] = await this.writer.storage.last({ from: keyAt(seq), to: keyAt(seq + reach) }, Infinity);
      if (entry) return entry;
    }
    return undefined;
  }

  /** The newest `limit` stored messages, oldest first, back to any entry that is damaged or missing. */
  async newest(channel: string, limit: number): Promise<Message[]> {
    await this.writer.idle();
    const runs: Message[][] = [];
    let count = 0;
    for await (const records of this.backward(channel)) {
      const messages = records.messagesSince(records.through - (limit - count));
      runs.push(messages);
      count += messages.length;
      if (count >= limit) break;
    }
    return runs.reverse().flat();
  }

  /** The names in which a device has posted, by each channel's newest messages. */
  async usersOf(device: string): Promise<string[]> {
    const users = new Set<string>();
    for (const channel of await this.channels()) {
      let count = 0;
      for await (const records of this.backward(channel)) {
        for (const { sender, user } of records.messagesSince(records.after)) if (sender === device) users.add(user);
        count += records.through - records.after;
        if (count >= SEARCHED_MESSAGES) break;
      }
    }
    return [...users];
  }

  private async *backward(channel: string, perLookup = RUNS_PER_LOOKUP): AsyncGenerator<Records> {
    let later: Records | undefined;
    for (let range = under(runsPrefix(channel)); ; ) {
      const entries = await this.soundEntries(range, perLookup);
      if (!entries[0]) return;
      range = { from: range.from, to: entries[0][0] };
      for (const [key, bytes] of entries.reverse()) {
        const records = ifSound(() => new Records(channel, afterIn(key), bytes));
        if (!records || (later && records.through !== later.after)) return;
        later = records;
        yield records;
      }
    }
  }

  /** A range's last entries, and none if the very last is damaged. One that is damaged fails its whole lookup. */
  private soundEntries(range: KeyRange, limit: number): Promise<Entry[]> {
    return this.writer.storage.last(range, limit).catch((error) => {
      if (!isDamage(error)) throw error;
      return limit > 1 ? this.soundEntries(range, 1) : [];
    });
  }
}
