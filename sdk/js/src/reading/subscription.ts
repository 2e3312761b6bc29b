import type { Anchor, Archive } from "../device/archive.js";
import type { Step } from "../device/unstored.js";
import type { Series } from "../device/writer.js";
import { asError, type ShardlineError } from "../errors.js";
import type { Message, Run } from "../protocol/chain.js";
import type { Bound, Cursor, Place } from "../protocol/cursor.js";
import { copyCursor, withEnds } from "../protocol/cursor.js";
import { Deferred } from "../util/deferred.js";
import type { Sink, Start } from "./follower.js";

/** Above a read's largest window, so that a catch-up that keeps pace never meets it. */
const MAX_BACKLOG_BYTES = 12 << 20;
const STUCK_MS = 1000;
/** How long a handler may hold up the pages of the channels that share its read. */
const TURN_MS = 100;
/** A channel that has had only problems for this long, beyond what its bridge allows for an election, is stalled. */
const STALLED_MS = 1500;

export type ChannelEvent =
  /** The next messages, in order of `seq`, with none missing and no repeat. Deletions are among them. */
  | { readonly kind: "messages"; readonly messages: readonly Message[] }
  /** Everything that was saved before the last (re)connection has been delivered. */
  | { readonly kind: "caught-up" }
  /** The channel's shard was forced or rolled back. Forget what came after the cursor; delivery goes on from it. */
  | { readonly kind: "reset"; readonly cursor: Cursor }
  /** Retention removed the messages up to the cursor before this device had them. */
  | { readonly kind: "expired"; readonly cursor: Cursor }
  /** `newest` has left out the messages between `after` and `before`. `history` takes the two as they are. */
  | { readonly kind: "gap"; readonly cursor: Cursor; readonly after: Cursor; readonly before: Bound }
  /** The channel's shard gives no answer, or its access awaits the backend. The client goes on trying. */
  | { readonly kind: "stalled"; readonly error: ShardlineError }
  /** It follows "stalled", and nothing has been missed. */
  | { readonly kind: "resumed" }
  /** The last event: access was denied, or the handler or the storage failed. */
  | { readonly kind: "ended"; readonly error: Error };

/** Called for one event at a time. The cursor is stored once it has returned, and a slow one slows only its channel. */
export type Handler = (event: ChannelEvent) => unknown;

export interface SubscribeOptions {
  /** Where to begin if the storage has no cursor for the channel. The default is "now". */
  start?: Start;
  /** Begin here, whatever the storage says: for an application that stores cursors with its own state. */
  after?: Cursor;
  /** Of what was missed before each connection, deliver only this many, after a "gap" event for the rest. */
  newest?: number;
}

export interface Subscription {
  /** Resolves when the starting place is fixed: nothing that is saved later is missed. */
  readonly ready: Promise<void>;
  /** Stops delivery. The stored cursor stays. */
  close(): void;
}

export interface DeliveryOwner {
  /** Messages up to `seq` have been handled and stored. */
  stored(seq: number): void;
  /** The application is about to be told that nothing is missed. */
  stalled(): void;
  ended(): void;
}

/** Hands one channel's events to the application in order, and stores the cursor behind each. */
export class Delivery implements Sink {
  private readonly fixed = new Deferred<void>();
  readonly ready = this.fixed.promise;
  /** Resolves when everything so far has been handled and stored. */
  settled = Promise.resolve();
  /** The event with which the handler is busy, by the step that it makes. */
  inHand?: { step?: Step };
  private handled = Promise.resolve();
  private placeStored = Promise.resolve();
  private readonly writes: Series = { broken: false };
  private backlogBytes = 0;
  private movedAt = 0;
  /** When each event that the handler has not finished was queued. */
  private readonly queuedAt: number[] = [];
  private open = true;
  private trouble?: { since: number; told: boolean };

  constructor(
    private readonly channel: string,
    private readonly handler: Handler,
    private readonly archive: Archive,
    private readonly owner: DeliveryOwner,
  ) {}

  get congested(): boolean {
    const since = Math.min(this.movedAt, this.queuedAt[0] ?? Infinity);
    const stuck = this.backlogBytes > 0 && performance.now() - since > STUCK_MS;
    return stuck || this.backlogBytes > MAX_BACKLOG_BYTES;
  }

  /** As `settled`, but it does not wait long for the handler. A slow one falls behind, until it is congested. */
  async turn(): Promise<void> {
    const [{ handled, settled }, over] = [this, new Deferred<void>()];
    let prompt = false;
    void handled.then(() => {
      prompt = true;
      over.resolve();
    });
    await over.within(TURN_MS);
    if (prompt) await settled;
  }

  placed(place: Place, fresh: boolean): void {
    if (fresh) this.storeStart(this.store({ place }));
    void this.placeStored.then(this.fixed.resolve);
  }

  anchored(anchor: Anchor): void {
    this.storeStart(this.archive.putAnchor(this.channel, anchor));
  }

  /** For a subscription that will go on from where the last one ends. */
  inherited(): void {
    this.fixed.resolve();
  }

  messages(run: Run, after: number, place: Place): void {
    if (this.backlogBytes === 0) this.movedAt = performance.now();
    this.backlogBytes += run.bytes.length;
    const messages = run.messagesSince(after).map((message) => withEnds(message, place.ends));
    const { deleted } = run;
    // First, so that a handler that is told of a deletion finds no payload in the storage.
    if (deleted.length > 0) this.interpose(() => this.archive.erase(this.channel, deleted, this.writes));
    this.enqueue({ kind: "messages", messages }, { place, over: { records: run, after } }, () => {
      this.backlogBytes -= run.bytes.length;
      this.movedAt = performance.now();
      this.owner.stored(place.seq);
    });
  }

  jumped(kind: "reset" | "expired", place: Place): void {
    this.jump({ kind, cursor: place });
  }

  skipped(after: Cursor, cursor: Place): void {
    this.jump({ kind: "gap", cursor, after, before: { seq: cursor.seq + 1, time: cursor.time } });
  }

  caughtUp(): void {
    this.enqueue({ kind: "caught-up" });
  }

  /** A bridge has answered a read of the channel, with this problem or with none. */
  answered(error?: ShardlineError, electingMs = 0): void {
    if (!error) {
      if (this.trouble?.told) this.enqueue({ kind: "resumed" });
      this.trouble = undefined;
      return;
    }
    this.trouble ??= { since: performance.now() + electingMs, told: false };
    if (this.trouble.told || performance.now() - this.trouble.since < STALLED_MS) return;
    this.trouble.told = true;
    this.owner.stalled();
    this.enqueue({ kind: "stalled", error });
  }

  close(): void {
    this.stop(new Error("the subscription was closed"));
  }

  fail(thrown: unknown): void {
    const error = asError(thrown);
    if (!this.open) return;
    this.stop(error);
    this.handled.then(() => this.handler({ kind: "ended", error })).catch(() => {});
  }

  private jump(event: Extract<ChannelEvent, { cursor: Cursor }>): void {
    const place = event.cursor;
    this.enqueue({ ...event, cursor: copyCursor(place) }, { place }, () => this.owner.stored(place.seq));
  }

  private store(step: Step): Promise<void> {
    return this.archive.take(this.channel, step, this.writes);
  }

  /** It waits for no handler, which may itself be waiting for `ready`. Later events wait for it. */
  private storeStart(write: Promise<void>): void {
    const written = write.catch((thrown) => this.fail(thrown));
    this.placeStored = written;
    this.interpose(() => written);
    this.settled = Promise.all([this.settled, written]).then(() => {});
  }

  private stop(error: Error): void {
    if (!this.open) return;
    this.open = false;
    this.fixed.reject(error);
    if (this.inHand?.step) this.archive.unstored.add(this.channel, this.inHand.step);
    this.owner.ended();
  }

  private interpose(work: () => Promise<void>): void {
    this.handled = this.handled.then(() => (this.open ? work() : undefined)).catch((thrown) => this.fail(thrown));
  }

  /** The next event waits for the handler but not for the write, so that writes can share a transaction. */
  private enqueue(event: ChannelEvent, step?: Step, stored?: () => void): void {
    let written: Promise<void> | undefined;
    this.queuedAt.push(performance.now());
    this.handled = this.handled.then(async () => {
      if (!this.open) return;
      this.inHand = { step };
      try {
        // Records that are all skipped only move the cursor.
        if (event.kind !== "messages" || event.messages.length > 0) await this.handler(event);
      } catch (thrown) {
        this.fail(thrown);
        // What `stored` has shown must not come again.
        if (step && !step.shown) return this.archive.unstored.remove(this.channel, step);
      } finally {
        this.inHand = undefined;
        this.queuedAt.shift();
      }
      written = step && this.store(step).then(stored, (thrown) => this.fail(thrown));
    });
    this.settled = Promise.all([this.settled, this.handled.then(() => written)]).then(() => {});
  }
}
