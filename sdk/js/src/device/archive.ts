import { base64url } from "jose";
import { damagedError, ifSound, isDamage } from "../errors.js";
import { HASH_BYTES, type Message, Records } from "../protocol/chain.js";
import { type Place, withEnds } from "../protocol/cursor.js";
import { parseId, seqAt } from "../protocol/id.js";
import { type Change, type Entry, getSpare, type KeyRange, sortable, under } from "../storage/storage.js";
import { bigEndian, concat, equal, fromUtf8, utf8, view } from "../util/bytes.js";
import { Purger } from "./purger.js";
import { hasMessage, type Step, Unstored } from "./unstored.js";
import type { Series, Writer } from "./writer.js";

/** Old runs are removed when this many more messages have come, since a range costs more than a put. */
const PRUNE_EVERY = 64;
const CURSOR_BYTES = 12;
const TIME_BYTES = 8;
const STAMP_BYTES = 8;
const RUNS_PER_LOOKUP = 8;
/** Chromium takes three times as long for each byte of a value over 64 KiB. */
const ENTRY_BYTES = 60_000;
/** More than fit in an entry. */
const ENTRY_RECORDS = 1024;
const SEARCHED_MESSAGES = 1000;

/** What "now" means in a channel that gave no answer, until it has a cursor: all that is stamped from then on. */
export interface Anchor {
  readonly stamp: bigint;
  /** No bridge knew how far the home had committed. */
  readonly guessed: boolean;
}

const PLACES = "cursor/";
const ANCHORS = "anchor/";
const anchorKey = (channel: string) => ANCHORS + base64url.encode(channel);
const placeKey = (channel: string) => PLACES + base64url.encode(channel);
const timeKey = (channel: string) => `time/${base64url.encode(channel)}`;
const endsKey = (channel: string) => `ends/${base64url.encode(channel)}`;
const runsPrefix = (channel: string) => `run/${base64url.encode(channel)}/`;
const afterIn = (key: string) => Number(key.slice(key.lastIndexOf("/") + 1));
const damagedCursor = (channel: string) => damagedError(`the cursor of ${JSON.stringify(channel)}`);

const timedCursor = ({ seq, epoch, time = 0 }: Place) =>
  concat(bigEndian(seq, 8), bigEndian(epoch, 4), bigEndian(time, TIME_BYTES));

function putPlace(channel: string, place: Place): Change[] {
  const timed = timedCursor(place);
  return [
    { put: placeKey(channel), value: concat(timed.subarray(0, CURSOR_BYTES), place.hash ?? []) },
    // These name their cursor, since a build that does not know them moves only the first entry.
    { put: timeKey(channel), value: timed },
    ...(place.ends ? [{ put: endsKey(channel), value: concat(timed, utf8(place.ends)) }] : []),
  ];
}

/**
 * Each channel's cursor and newest messages. The two are written together, so the messages end at
 * the cursor and have no gap. They are stored as they came, many to an entry, under
 * "last seq/seq before the first".
 */
export class Archive {
  readonly purger: Purger;
  readonly unstored = new Unstored();
  /** By channel, the work that reads entries to write them again. */
  private readonly rewriting = new Map<string, Promise<void>>();

  constructor(
    private readonly writer: Writer,
    private readonly keep: number,
  ) {
    this.purger = new Purger(writer);
  }

  async place(channel: string): Promise<Place | undefined> {
    await this.idle(channel);
    const last = this.unstored.of(channel).at(-1);
    if (last) return last.place;
    const stored = await this.writer.storage.get(placeKey(channel));
    if (!stored) return undefined;
    const hash = stored.length > CURSOR_BYTES ? stored.subarray(CURSOR_BYTES) : undefined;
    if (stored.length !== CURSOR_BYTES + (hash ? HASH_BYTES : 0)) throw damagedCursor(channel);
    const seq = Number(view(stored).getBigUint64(0));
    const time = seq > 0 ? await this.timeOf(channel, seq, stored.subarray(0, CURSOR_BYTES)) : undefined;
    const place = { seq, epoch: view(stored).getUint32(8), time: time || undefined, hash };
    return place.epoch > 0 ? withEnds(place, await this.endsOf(channel, place)) : place;
  }

  /** The entry counts only for the cursor that it names. Without it a reset may go further back, and nothing is missed. */
  private async endsOf(channel: string, place: Place): Promise<string | undefined> {
    const [stored, cursor] = [await getSpare(this.writer.storage, endsKey(channel)), timedCursor(place)];
    return stored && equal(stored.subarray(0, cursor.length), cursor)
      ? fromUtf8(stored.subarray(cursor.length))
      : undefined;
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
      return records.through === seq ? records.cursorAt(seq)?.time : undefined;
    }
    return undefined;
  }

  async anchor(channel: string): Promise<Anchor | undefined> {
    const stored = await this.writer.storage.get(anchorKey(channel));
    if (stored && stored.length !== STAMP_BYTES + 1) throw damagedCursor(channel);
    return stored && { stamp: view(stored).getBigUint64(0), guessed: stored[STAMP_BYTES] === 1 };
  }

  putAnchor(channel: string, { stamp, guessed }: Anchor): Promise<void> {
    const value = concat(new Uint8Array(STAMP_BYTES), [Number(guessed)]);
    view(value).setBigUint64(0, stamp);
    return this.inTurn(channel, () => this.writer.write([{ put: anchorKey(channel), value }], true));
  }

  /** Stores a step that the application has taken, or keeps it for `mend`. */
  async take(channel: string, step: Step, series: Series): Promise<void> {
    this.unstored.add(channel, step);
    await this.inTurn(channel, () => this.put(channel, step, series));
    if (!series.broken) this.unstored.removeThrough(channel, step);
  }

  /** Moves the cursor elsewhere, in place of any steps that the storage lacks. */
  async jump(channel: string, place: Place): Promise<void> {
    await this.inTurn(channel, () => this.put(channel, { place }));
    this.unstored.clear(channel);
  }

  /** Stores the steps whose writes have failed. No handler of the channel may be running. */
  async mend(channel: string): Promise<void> {
    if (this.unstored.of(channel).length === 0) return;
    await this.rewrite(channel, async () => {
      for (const step of this.unstored.of(channel)) {
        await this.dropPayloads(channel, step.over?.records.deleted ?? []);
        await this.put(channel, step);
        this.unstored.remove(channel, step);
      }
    });
  }

  /** Removes the cursor and the messages. */
  async forget(channel: string): Promise<void> {
    const keys = [placeKey(channel), timeKey(channel), endsKey(channel), anchorKey(channel)];
    const changes = [{ clear: under(runsPrefix(channel)) }, ...keys.map((remove) => ({ remove }))];
    await this.inTurn(channel, () => this.writer.write([...changes, ...this.purger.owe()], true));
    this.unstored.clear(channel);
  }

  /** Those that have a cursor or an anchor. */
  async channels(): Promise<string[]> {
    await this.writer.idle();
    const names = new Set<string>();
    for (const prefix of [PLACES, ANCHORS]) {
      const entries = await this.writer.storage.last(under(prefix), Infinity);
      for (const [key] of entries) names.add(fromUtf8(base64url.decode(key.slice(prefix.length))));
    }
    return [...names].sort();
  }

  /** Drops the payloads of stored messages. */
  erase(channel: string, seqs: readonly number[], series: Series): Promise<void> {
    return this.rewrite(channel, () => this.dropPayloads(channel, seqs, series));
  }

  /** Drops the payload of a message whose deletion the storage has not reached, wherever it has a copy. */
  eraseEarly(channel: string, id: string): Promise<void> {
    const seq = seqAt(view(parseId(id)), 0);
    this.unstored.erase(channel, id, seq);
    return this.rewrite(channel, async () => {
      // The post's copy in the outbox may linger in the files.
      void this.writer.write(this.purger.owe());
      const [key, bytes] = (await this.entryFrom(channel, seq)) ?? [];
      const records = key && bytes && ifSound(() => new Records(channel, afterIn(key), bytes));
      if (records && hasMessage(records, id, seq)) await this.dropPayloads(channel, [seq]);
    });
  }

  /** Does what it can of the work that is left. No handler may be running. */
  async finish(): Promise<void> {
    await Promise.allSettled([...this.rewriting.values(), ...this.unstored.channels.map((name) => this.mend(name))]);
    await this.purger.finish();
  }

  private put(channel: string, { place, over }: Step, series?: Series): Promise<void> {
    const prefix = runsPrefix(channel);
    const changes = putPlace(channel, place);
    // A jump syncs, since a subscription that lost its first place would start afresh and skip what had come since.
    if (!over) {
      return this.writer.write([{ clear: under(prefix) }, { remove: anchorKey(channel) }, ...changes], true, series);
    }
    const { records, after } = over;
    const oldest = place.seq - this.keep;
    const due = Math.floor(after / PRUNE_EVERY) !== Math.floor(records.through / PRUNE_EVERY);
    if (oldest > 0 && (due || after < oldest))
      changes.push({ clear: { from: prefix, to: prefix + sortable(oldest + 1) } });
    const { deleted } = records;
    // The sender's own copy may linger from its outbox, whatever is kept here.
    if (deleted.length > 0) changes.push(...this.purger.owe());
    for (const piece of records.erase(deleted).piecesSince(after, ENTRY_BYTES)) {
      if (piece.through <= oldest) continue;
      // A copy, because IndexedDB would store the whole of the frame that the piece is a view of.
      changes.push({ put: `${prefix}${sortable(piece.through)}/${piece.after}`, value: piece.bytes.slice() });
    }
    return this.writer.write(changes, false, series);
  }

  private inTurn(channel: string, work: () => Promise<void>): Promise<void> {
    return this.rewriting.get(channel)?.then(work) ?? work();
  }

  private idle(channel: string): Promise<void> {
    return this.inTurn(channel, () => this.writer.idle());
  }

  /** Runs after the channel's writes so far, and before any later one. */
  private rewrite(channel: string, work: () => Promise<void>): Promise<void> {
    const done = this.idle(channel).then(work);
    const over = done.catch(() => {});
    this.rewriting.set(channel, over);
    void over.then(() => this.rewriting.get(channel) === over && this.rewriting.delete(channel));
    return done;
  }

  private async dropPayloads(channel: string, seqs: readonly number[], series?: Series): Promise<void> {
    const changes = await this.erasures(channel, seqs).catch((error) => {
      if (isDamage(error)) return [{ clear: under(runsPrefix(channel)) }];
      throw error;
    });
    if (changes.length > 0) await this.writer.write([...changes, ...this.purger.owe()], false, series);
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

  /** The newest `most` stored messages, oldest first, back to any entry that is damaged or missing. */
  async newest(channel: string, most: number): Promise<Message[]> {
    await this.idle(channel);
    const steps = this.unstored.of(channel);
    for (const step of steps) step.shown = true;
    const limit = steps.length > 0 ? Math.min(most, this.keep) : most;
    const deleted = steps.flatMap(({ over }) => over?.records.deleted ?? []);
    const runs: Message[][] = [];
    let count = 0;
    for await (const { records, after } of this.backwardFrom(channel, steps)) {
      const shown = records.erase(deleted).messagesSince(after);
      const messages = shown.slice(Math.max(shown.length - (limit - count), 0));
      runs.push(messages);
      count += messages.length;
      if (count >= limit) break;
    }
    const messages = runs.reverse().flat();
    const place = messages.at(-1)?.epoch ? await this.place(channel).catch(() => undefined) : undefined;
    // A reset may have come meanwhile.
    const ends = place?.epoch === messages.at(-1)?.epoch ? place?.ends : undefined;
    return messages.map((message) => withEnds(message, ends));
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

  /** Goes back through the steps that the storage lacks, and on through what it has before them. */
  private async *backwardFrom(channel: string, steps: Step[]): AsyncGenerator<Required<Step>["over"]> {
    let reached: number | undefined;
    for (const { over } of [...steps].reverse()) {
      if (!over) return;
      reached = over.after;
      yield over;
    }
    for await (const records of this.backward(channel)) {
      // A step may have been stored meanwhile.
      if (reached !== undefined && records.after >= reached) continue;
      if (reached !== undefined && records.through !== reached) return;
      reached = records.after;
      yield { records, after: reached };
    }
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
