import type { Ack } from "../gen/wire_pb.js";
import { predatesRenewal } from "../protocol/salts.js";
import { digestOf } from "../sending/doubts.js";
import { draftNumber } from "../sending/drafts.js";
import type { Entry, Receipt, TabCall } from "../sending/post.js";
import type { Riders } from "../sending/riders.js";
import type { Storage } from "../storage/storage.js";
import { numberBefore } from "./late-calls.js";
import { OrderRows, type Saved, type Write } from "./order-rows.js";
import { entryOf } from "./write.js";

/**
 * A client remembers so many writes that their homes may not know, and so many that they do. Only a force, or a
 * home that does not say which answers are to repeats, makes the second kind matter.
 */
const MAX_UNKNOWN = 50_000;
const MAX_KNOWN = 10_000;
/** A repeat names up to so many later writes, each with up to so many salts. */
const MAX_LATER = 128;
const MAX_SALTS = 8;
/** A home lets no attempt live longer. */
const LAPSE_MS = 30_000;

/** What is known of the writes to one entry. */
interface Book {
  readonly writes: Map<string, Write>;
  /** Those that have a row. `saved` has one while there are any. */
  readonly stored: Set<Write>;
  /** Its tries in the order of their calls. */
  readonly open: Set<Try>;
  saved?: Saved;
  /** The same for answers through bridges up to 0.9.0. Those may be to the repeat of an earlier run's write, so they overtake only this run's. */
  answered?: Saved;
  /** That write, and the later ones that are in doubt. */
  readonly maybeSaved: Set<Write>;
  /** When the last attempt lapses of the tries that have failed in doubt, in network time. */
  lapsesMs: number;
}

/** One stay of a write in the outbox. */
interface Try {
  readonly entry: Entry;
  readonly write: Write;
  readonly serial: number;
  /** Set if an earlier run of the program may have sent it, with this salt or with one that it has renewed. */
  readonly restoredSalt?: Uint8Array;
  readonly attempted: Set<Uint8Array>;
  expiresMs: number;
}

/** An attempt's `WriteOrder`, and the writes that it names. */
export interface Order {
  readonly later: Pick<Write, "key" | "salts">[];
  readonly more: boolean;
  readonly named: Write[];
}

/** How a try has ended. */
export type Ending =
  | ({ receipt: Receipt } & Partial<Pick<Ack, "repeat" | "overtaken" | "ordered">>)
  | { receipt?: undefined; maybeSaved: boolean; keyUsed: boolean };

const placeOnly = ({ channel: _, ...receipt }: Receipt) => receipt;
const repeats = (made: Try | undefined): made is Try => !!made && made.serial !== made.write.number;

/**
 * Keeps the repeat of a write to state from overwriting a later one, also after a restart. A write has its number from its
 * first try. Only a home's word shows that a later one is saved: its answer to that one, or else to the repeat, which names
 * those in doubt. It ignores posts. See journal/order-of-writes.md.
 */
export class WriteOrder {
  /** The highest number that an earlier run has left. */
  lastStored = 0;
  private readonly books = new Map<string, Book>();
  /** The writes that have no open try, by when they were last used. */
  private readonly unknown = new Set<Write>();
  private readonly known = new Set<Write>();
  private readonly tries = new Map<Entry, Try>();
  /** How many of those name each user. */
  private readonly acting = new Map<string | undefined, number>();
  /** Until when a failed write of the client's own user can be saved, if it has named that user and if not. */
  private readonly lapses = { named: -Infinity, unnamed: -Infinity };
  private readonly rows: OrderRows;

  constructor(
    riders: Riders,
    private readonly ownUser: () => string | undefined,
  ) {
    this.rows = new OrderRows(riders);
  }

  async restore(storage: Storage): Promise<void> {
    const { writes, saved } = await OrderRows.load(storage);
    for (const write of writes) {
      const book = this.bookOf(write.entry);
      book.saved = saved.get(write.entry);
      book.writes.set(write.name, write);
      book.stored.add(write);
      if (write.anySalt || write.salts.length > 0) book.maybeSaved.add(write);
      if (write.answer) book.answered = { number: write.number, receipt: write.answer };
      this.shelfOf(write).add(write);
      this.lastStored = Math.ceil(Math.max(this.lastStored, write.number, book.saved?.number ?? 0));
    }
  }

  /** For when no tab is left that can bring a late call. */
  forgetCalls(): void {
    for (const book of this.books.values()) {
      for (const write of [...book.stored].filter(({ calledAt }) => calledAt !== undefined)) {
        write.calledAt = write.answer = undefined;
        this.store(book, write);
      }
    }
  }

  /** `restored`: an earlier run of the program may have sent it. A late call is as the repeat of a try that failed when it was made. */
  begin(entry: Entry, restored: boolean, call?: TabCall): void {
    if (!entry.keyed) return;
    const [serial, name] = [draftNumber(entry.storedAs), digestOf(entry.key, entry.payload)];
    const spellings = this.spellingsOf(entry);
    const known = spellings.map((of) => this.books.get(of)?.writes.get(name)).find(Boolean);
    const first = { entry: spellings[0], name, key: entry.key, keyUsed: false, anySalt: false, salts: [] };
    const write = known ?? { ...first, number: this.lateNumber(entry, call) ?? serial, calledAt: call?.calledAt };
    const made = {
      entry,
      write,
      serial,
      restoredSalt: restored ? entry.salt : undefined,
      attempted: new Set<Uint8Array>(),
      expiresMs: 0,
    };
    const book = this.bookOf(write.entry);
    book.writes.set(name, write);
    book.open.add(made);
    this.shelfOf(write).delete(write);
    this.tries.set(entry, made);
    this.count(entry, +1);
    if (call && !known) this.store(book, write);
  }

  private lateNumber(entry: Entry, call?: TabCall): number | undefined {
    if (!call?.late) return undefined;
    const writes = this.booksOf(entry).flatMap((book) => [...book.writes.values()]);
    return numberBefore(writes, call.calledAt);
  }

  /** The receipt of a later write. The repeat is then done without an attempt, as if it had been saved just before that. */
  overtakerOf(entry: Entry): Receipt | undefined {
    const made = this.tries.get(entry);
    if (!repeats(made) || made.write.keyUsed) return undefined;
    const { number, calledAt } = made.write;
    // The hosts of some tabs are one run.
    const ofThisRun = number > this.lastStored || calledAt !== undefined;
    const saved = this.booksOf(entry)
      .flatMap((book) => [book.saved, ofThisRun ? book.answered : undefined])
      .find((each) => each && each.number > number);
    return saved && { ...saved.receipt, channel: entry.channel };
  }

  /**
   * Whether a try is to have no attempt for now. It waits for the outcomes of the tries before it that are of later writes,
   * or in another lane, as those are that name the client's own user.
   */
  holds(entry: Entry): boolean {
    const made = this.tries.get(entry);
    const twinLapses = made && this.isOwn(entry) ? this.lapses[entry.as ? "unnamed" : "named"] : -Infinity;
    if (performance.now() < twinLapses) return true;
    const hasTwoLanes = this.acting.has(undefined) && this.acting.has(this.ownUser() ?? "");
    if (!made || (made.serial === made.write.number && !hasTwoLanes)) return false;
    for (const book of this.booksOf(entry)) {
      for (const other of book.open) {
        if (other.serial >= made.serial) break;
        if (other.write.number > made.write.number || other.entry.as !== entry.as) return true;
      }
    }
    return !!this.overtakerOf(entry);
  }

  /**
   * Notes an attempt, and names the writes that it must not be saved behind. If there are more, it only looks these up.
   * They are the first and the last, since a cut lets through those before it or those after it.
   */
  attempt(entry: Entry, expiresMs = 0): Order | undefined {
    const made = this.tries.get(entry);
    made?.attempted.add(entry.salt);
    if (made) made.expiresMs = Math.max(made.expiresMs, expiresMs);
    if (!repeats(made)) return made && { later: [], more: false, named: [] };
    const named = this.laterThan(entry, made.write);
    const more = named.splice(MAX_LATER / 2, named.length - MAX_LATER).length > 0;
    return { later: named.map(({ key, salts, anySalt }) => ({ key, salts: anySalt ? [] : salts })), more, named };
  }

  /** Ends the doubt about some writes that were unsaved at a network time, if all their attempts had lapsed by then. */
  ruleOut(entry: Entry, { named }: Order, atMs: number, runBeganMs: number): void {
    const books = this.booksOf(entry);
    if (atMs <= Math.max(runBeganMs + LAPSE_MS, ...books.map(({ lapsesMs }) => lapsesMs))) return;
    for (const { maybeSaved, saved } of books) {
      for (const write of named) if (write.number !== saved?.number) maybeSaved.delete(write);
    }
  }

  /** Takes a try's outcome, and returns the repeats that this has overtaken. */
  end(entry: Entry, ending: Ending): Entry[] {
    const made = this.tries.get(entry);
    if (!made) return [];
    const { write, restoredSalt, attempted } = made;
    const book = this.bookOf(write.entry);
    this.tries.delete(entry);
    this.count(entry, -1);
    book.open.delete(made);
    const keySaved = !!ending.receipt && !ending.overtaken;
    const saved = keySaved && !ending.repeat && !!ending.ordered;
    write.keyUsed ||= ending.receipt ? keySaved : ending.keyUsed;
    // An answer tells only of the salt of its own attempt.
    if (restoredSalt) attempted.add(restoredSalt);
    const renewed = !!restoredSalt && !(ending.receipt && predatesRenewal(restoredSalt, ending.receipt.time));
    const inDoubt = ending.receipt ? keySaved && (renewed || attempted.size > 1) : ending.maybeSaved;
    if ((saved || inDoubt) && attempted.size > 0) {
      write.anySalt ||= renewed || write.salts.length + attempted.size > MAX_SALTS;
      write.salts = write.anySalt ? [] : [...write.salts, ...attempted];
      if (write.number >= (book.saved?.number ?? 0)) book.maybeSaved.add(write);
    }
    if (inDoubt && !ending.receipt) book.lapsesMs = Math.max(book.lapsesMs, made.expiresMs);
    if (inDoubt && !ending.receipt && this.isOwn(entry))
      this.lapses[entry.as ? "named" : "unnamed"] = performance.now() + LAPSE_MS;
    const books = ending.receipt ? this.takeAnswer(made, ending) : [];
    this.store(book, write);
    this.shelve(write);
    // A write that can be overtaken has failed, and so has a row.
    const open = books.flatMap((each) => (each.stored.size > 0 ? [...each.open] : []));
    return open.map((other) => other.entry).filter((other) => this.overtakerOf(other));
  }

  /** Notes what an answer shows to be saved, and returns the books that this is news to. */
  private takeAnswer(
    { entry, write }: Try,
    { receipt, repeat, overtaken, ordered }: Ending & { receipt: Receipt },
  ): Book[] {
    if (repeat || (overtaken && !ordered)) return [];
    const books = this.booksOf(entry);
    // The first write that an overtaken repeat has named is saved, or one that is later still.
    const number = overtaken ? this.laterThan(entry, write)[0]?.number : write.number;
    if (number === undefined) return [];
    if (!ordered && write.calledAt !== undefined) write.answer = placeOnly(receipt);
    for (const book of books) {
      if (ordered) this.noteSaved(book, number, receipt);
      else if (number > (book.answered?.number ?? 0)) book.answered = { number, receipt };
    }
    return books;
  }

  private laterThan(entry: Entry, write: Write): Write[] {
    return this.booksOf(entry)
      .flatMap((book) => [...book.maybeSaved].filter(({ number }) => number > write.number))
      .sort((a, b) => a.number - b.number);
  }

  private noteSaved(book: Book, number: number, receipt: Receipt): void {
    if (number <= (book.saved?.number ?? 0)) return;
    book.saved = { number, receipt: placeOnly(receipt) };
    for (const earlier of book.maybeSaved) {
      if (earlier.number < number && book.maybeSaved.delete(earlier) && earlier.keyUsed) this.unstore(book, earlier);
    }
    const [stored] = book.stored;
    if (stored) this.rows.putSaved(stored.entry, book.saved);
  }

  /** The next run needs the writes that the home may not know, those in doubt, and the tabs' latest. */
  private store(book: Book, write: Write): void {
    const savedThrough = book.saved?.number ?? 0;
    const inDoubt = book.maybeSaved.has(write) && write.number > savedThrough;
    if (write.keyUsed && !inDoubt && (write.calledAt === undefined || write.number < savedThrough)) {
      this.unstore(book, write);
      return;
    }
    if (book.stored.size === 0 && book.saved) this.rows.putSaved(write.entry, book.saved);
    book.stored.add(write);
    this.rows.putWrite(write);
  }

  private unstore(book: Book, write: Write): void {
    if (!book.stored.delete(write)) return;
    this.rows.removeWrite(write);
    if (book.stored.size === 0) this.rows.removeSaved(write.entry);
  }

  private shelve(write: Write): void {
    this.unknown.delete(write);
    const shelf = this.shelfOf(write).add(write);
    if (shelf.size <= (write.keyUsed ? MAX_KNOWN : MAX_UNKNOWN)) return;
    const [oldest = write] = shelf;
    const book = this.bookOf(oldest.entry);
    shelf.delete(oldest);
    book.writes.delete(oldest.name);
    book.maybeSaved.delete(oldest);
    this.unstore(book, oldest);
    if (book.writes.size === 0) this.books.delete(oldest.entry);
  }

  private isOwn({ as }: Entry): boolean {
    return as === undefined || as === this.ownUser();
  }

  private count({ as }: Entry, change: number): void {
    const count = (this.acting.get(as) ?? 0) + change;
    if (count > 0) this.acting.set(as, count);
    else this.acting.delete(as);
  }

  private shelfOf({ keyUsed }: Write): Set<Write> {
    return keyUsed ? this.known : this.unknown;
  }

  private bookOf(entry: string): Book {
    const book = this.books.get(entry) ?? {
      writes: new Map(),
      stored: new Set(),
      open: new Set(),
      maybeSaved: new Set(),
      lapsesMs: 0,
    };
    this.books.set(entry, book);
    return book;
  }

  private booksOf(entry: Entry): Book[] {
    return this.spellingsOf(entry).flatMap((of) => this.books.get(of) ?? []);
  }

  /** The names under which an entry can be filed, since `as` may name the client's own user. */
  private spellingsOf({ channel, key, as }: Entry): [string, ...string[]] {
    const [own, nameFor] = [this.ownUser(), (user = "") => digestOf(JSON.stringify([channel, entryOf(key), user]))];
    return own === undefined || (as ?? own) !== own ? [nameFor(as)] : [nameFor(as), nameFor(as ? "" : own)];
  }
}
