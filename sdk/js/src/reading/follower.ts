import type { Anchor } from "../device/archive.js";
import { ShardlineError } from "../errors.js";
import type { Span } from "../gen/wire_pb.js";
import type { Run } from "../protocol/chain.js";
import { type Cursor, copyCursor, cursorFrame, type Place, toCursor, withEnds } from "../protocol/cursor.js";
import { firstIdOf, seqAt } from "../protocol/id.js";
import { equal, view } from "../util/bytes.js";
import { Footprints } from "./footprints.js";
import type { Query } from "./reads.js";

/** Live runs that wait for a read to close the gap before them, or for a slow handler. */
const MAX_HELD_BYTES = 1 << 20;

/** Where a subscription without a cursor begins. */
export type Start = "now" | "beginning" | { readonly last: number };

interface Head {
  readonly seq: number;
  readonly hash: Uint8Array;
}

/** What a follower has decided, to be carried out in order. */
export interface Sink {
  /** Whether the application has fallen behind what it was given. */
  readonly congested: boolean;
  /** The starting place is fixed; `fresh` if it was only now worked out. */
  placed(place: Place, fresh: boolean): void;
  /** The run's records that follow `after` lead to the place. */
  messages(run: Run, after: number, place: Place): void;
  jumped(why: "reset" | "expired", place: Place): void;
  /** The messages between the two places are left out. */
  skipped(from: Cursor, to: Place): void;
  caughtUp(): void;
}

/**
 * One channel's place in its log. Live runs and pages alike count only where they continue that
 * place, which is all that makes delivery exactly-once. It does no IO.
 */
export class Follower {
  /** The highest seq that is known to exist. */
  head = 0;
  /** The catch-up in progress: from where it began to the head that a quorum confirmed. */
  catchUp?: { from: number; through: number };
  /** What "now" means, if it was fixed before a read could find the place. */
  anchor?: Anchor;
  /** The highest seq that live runs have named since the last query. */
  private heard = 0;
  /** The channel's silence may not mean that nothing is new. */
  private suspected = false;
  /** A read has found the place on the present chain, since the last change of link or epoch. */
  confirmed = false;
  /** One has done so in this epoch. */
  private onChain = false;
  /** Those of that read. */
  private ends?: string;
  /** The last query asked only for the newest of what follows the place. */
  private skipping = false;
  /** The last head that the present link has named, and one from a link on which that was the confirmed place. */
  private named?: Head;
  private quiet?: Head;
  /** What the bridge brings from its memory may have been deleted unknown to it, so that waits for the home's word. */
  private returning = false;
  private held: Run[] = [];
  private heldBytes = 0;
  private footprints = new Footprints();

  constructor(
    readonly channel: string,
    public place: Place | undefined,
    private readonly start: Start,
    private readonly sink: Sink,
    /** How many of the messages that it has missed it wants after a change of link. */
    private readonly newest = Infinity,
  ) {}

  get seq(): number {
    return this.place?.seq ?? 0;
  }

  /** Whether a live run can be shown to continue the place. Until a read has found it, only its hash can do that. */
  get trusted(): boolean {
    return this.onChain || this.place?.hash !== undefined;
  }

  get needsRead(): boolean {
    return !this.sink.congested && (!this.confirmed || !this.keepsUp);
  }

  /** Whether live runs alone bring all that it is known to lack. */
  get keepsUp(): boolean {
    return this.trusted && !this.suspected && this.head <= this.reach;
  }

  /** How far it has come, with the runs that wait only for the home's word. */
  private get reach(): number {
    if (!this.returning) return this.seq;
    return this.held.reduce((seq, run) => (run.after <= seq ? Math.max(seq, run.through) : seq), this.seq);
  }

  /** A join asks a bridge for what has been missed in an absence. */
  beginReturn(): void {
    this.returning = true;
  }

  /** Runs that may have the text of a deleted message are left to a read. */
  private endReturn(sound: boolean): void {
    if (this.returning && !sound) this.dropHeld();
    this.returning = false;
  }

  /** Whether a bridge can find the place on the chain by its hash, and a read would tell no more than that. */
  get resumable(): boolean {
    const plain = this.newest === Infinity && !this.catchUp && !this.sink.congested;
    return plain && this.onChain && this.keepsUp && this.hash !== undefined;
  }

  /** A place that a read has found has no hash of its own until a message comes. */
  private get hash(): Uint8Array | undefined {
    return this.place?.hash ?? (this.quiet?.seq === this.seq ? this.quiet.hash : undefined);
  }

  /** Whether the start still moves with time. */
  get floats(): boolean {
    return !this.place && !this.anchor && this.start !== "beginning";
  }

  /** Asks for pushes. With the place's hash, the bridge sees a rollback that has left the channel at the same length. */
  want(resumes: boolean) {
    const { channel, hash } = this;
    if (!resumes || !this.trusted) return { channel, eager: true };
    return { channel, eager: true, after: BigInt(this.seq), hash: hash && view(hash).getBigUint64(0) };
  }

  /** The answer will cover all that has been heard so far, but for what the home has lost. */
  query(): Query {
    const { channel, place, start, anchor } = this;
    this.dropHeld();
    this.heard = 0;
    if (!place && start !== "beginning") {
      const bound = anchor && { beforeId: firstIdOf(anchor.stamp), beforeIsGuess: anchor.guessed };
      return { channel, newest: true, limit: BigInt(start === "now" ? 0 : start.last), ...bound };
    }
    const query = { channel, after: cursorFrame(place ?? toCursor()), earlier: this.footprints.encode(channel) };
    this.skipping = !this.confirmed && this.newest !== Infinity;
    return this.skipping ? { ...query, newest: true, limit: BigInt(this.newest) } : query;
  }

  /** Starts afresh from a stored place that has only its number, which a rollback may have given to another message. */
  dropUnprovable(): void {
    if (this.seq > 0 && !this.place?.time && !this.place?.hash) this.jump("reset", { seq: 0, epoch: 0 });
  }

  /** The link has changed, so the channel may have moved on unseen. */
  doubt(): void {
    if (this.confirmed && this.named?.seq === this.seq) this.quiet = this.named;
    this.named = undefined;
    this.endReturn(false);
    this.confirmed = false;
  }

  /** Has a read find out whether the channel can be reached. */
  suspect(): void {
    this.suspected = true;
  }

  /** The home's epoch rose, or it was rolled back: numbers may be reused, so nothing heard before counts. */
  forget(): void {
    this.confirmed = this.onChain = false;
    this.head = this.heard = 0;
    this.named = this.quiet = undefined;
    this.dropHeld();
    this.catchUp = undefined;
    this.place &&= copyCursor(this.place);
  }

  takeSpan(span: Span): void {
    const fresh = !this.place;
    this.endReturn(false);
    // A new place starts before what retention has removed, so that the gap has its event.
    this.place ??= toCursor(span.expiredThrough > 0 || this.skipping ? undefined : span.after);
    // A force that gives up a damaged message changes the hashes after it, and the home has checked the place by its time.
    if (this.place.time && this.place.epoch < span.epoch) this.place = { ...this.place, hash: undefined };
    const found = toCursor(span.after);
    this.sink.placed(this.place, fresh);
    if (span.resetTo) {
      this.dropHeld();
      this.catchUp = undefined;
      this.jump("reset", toCursor(span.resetTo));
    }
    if (this.skipping && found.seq > Math.max(this.seq, Number(span.expiredThrough))) this.skip(found);
    if (span.expiredThrough > this.seq) this.jump("expired", toCursor(span.after));
    const through = Number(span.through);
    this.head = Math.max(this.heard, through);
    this.suspected = false;
    this.onChain = true;
    this.ends = span.ends;
    // A span that ends at the anchor only finds the place. The catch-up is the next read's.
    if (fresh && this.anchor && span.headId.length > 0 && seqAt(view(span.headId), 0) > through) return;
    if (!this.confirmed || span.resetTo || through < (this.catchUp?.through ?? 0))
      this.catchUp = { from: Math.min(this.catchUp?.from ?? this.seq, this.seq, through), through };
    this.confirmed = true;
    this.release();
  }

  /** The bridge has found the place that was wanted on a chain that ends at `through`. */
  takeConfirmation(through: number): void {
    this.endReturn(!this.held.some(({ deleted }) => deleted.some((seq) => seq > this.seq)));
    this.head = Math.max(this.head, through);
    this.catchUp = { from: Math.min(this.seq, through), through };
    this.confirmed = true;
    this.release();
  }

  takePage(run: Run): void {
    if (run.after <= this.seq && this.seq < run.through && !this.advance(run)) {
      throw new ShardlineError("diverged", "the channel's history does not continue what this device has seen");
    }
    this.release();
  }

  takeLive(run: Run): void {
    this.head = Math.max(this.head, run.through);
    this.heard = Math.max(this.heard, run.through);
    if (run.through > run.after) this.held.push(run);
    else this.named = { seq: run.through, hash: run.hashAt(run.through).slice() };
    this.heldBytes += run.bytes.length;
    this.release();
    while (this.heldBytes > MAX_HELD_BYTES) this.heldBytes -= this.held.shift()?.bytes.length ?? 0;
  }

  /** Takes the held runs that now continue the place. */
  release(): void {
    for (let run = this.held[0]; this.trusted && run && run.after <= this.seq; run = this.held[0]) {
      if (this.sink.congested || this.returning || this.unprovable || this.lacksEndsFor(run)) break;
      this.held.shift();
      this.heldBytes -= run.bytes.length;
      if (run.through > this.seq) this.advance(run);
    }
    if (this.catchUp && this.seq >= this.catchUp.through) {
      this.catchUp = undefined;
      this.sink.caughtUp();
    }
  }

  /** A new link's runs may follow a rollback, which only a hash or a read can show. */
  private get unprovable(): boolean {
    return !this.confirmed && this.seq > 0 && !this.hash;
  }

  /** Only a read tells what a later epoch than the place's descends from. */
  private lacksEndsFor(run: Run): boolean {
    return !this.onChain && run.through > this.seq && run.cursorAt(run.through)?.epoch !== this.place?.epoch;
  }

  private dropHeld(): void {
    this.held = [];
    this.heldBytes = 0;
  }

  private advance(run: Run): boolean {
    const hash = this.confirmed ? this.place?.hash : this.hash;
    if (hash && !equal(hash, run.hashAt(this.seq))) return false;
    const [after, last] = [this.seq, run.cursorAt(run.through)];
    if (this.place) this.footprints.note(this.place);
    for (let seq = after + 1; seq <= run.through; seq++) this.footprints.note(run.cursorAt(seq) ?? toCursor());
    const place = { seq: run.through, epoch: last?.epoch ?? 0, time: last?.time, hash: run.hashAt(run.through) };
    this.place = withEnds(place, this.onChain ? this.ends : this.place?.ends);
    this.sink.messages(run, after, this.place);
    return true;
  }

  private skip(to: Place): void {
    const from = copyCursor(this.place ?? toCursor());
    this.place = to;
    this.catchUp = undefined;
    this.sink.skipped(from, to);
  }

  private jump(why: "reset" | "expired", place: Place): void {
    this.place = place;
    this.named = this.quiet = undefined;
    if (why === "reset") this.footprints = new Footprints();
    this.sink.jumped(why, place);
  }
}
