import type { Appeal } from "../access/appeal.js";
import { closedError, ShardlineError } from "../errors.js";
import { checkKind } from "../limits.js";
import { epochAt, formatId, parseId } from "../protocol/id.js";
import { view } from "../util/bytes.js";
import { Deferred } from "../util/deferred.js";
import { compareStamps, PastReads, STAMP_BYTES } from "./past-reads.js";
import { type ChannelState, frameOf, type QueryFrame, type StateFilter, type StateQuery, stateOf } from "./query.js";
import { Asker, StateRequests } from "./requests.js";

const PATIENCE_MS = 12_000;
const MAX_FOLLOWERS = 200;
/** No name has a NUL. */
const NO_NAME = "\0";

export interface FollowStateOptions extends StateFilter {
  /** The cursor of a read, or of earlier changes. */
  after: string;
}

/** A "reset" or an "ended" is the last event. After a "reset", read the state again. */
export type StateEvent =
  | ({ readonly kind: "changes" } & ChannelState)
  | { readonly kind: "reset" }
  | { readonly kind: "ended"; readonly error: ShardlineError };

export type StateHandler = (event: StateEvent) => unknown;

export interface StateFollower {
  /** Resolves once the handler has had its first event, or the follower is closed. */
  readonly ready: Promise<void>;
  close(): void;
}

/** Reads and follows channels' state. It stores no entry. */
export class StateReader {
  readonly requests = new StateRequests();
  private readonly loops = new Set<Promise<void>>();
  private readonly following = new Set<Asker>();
  private readonly pastReads = new PastReads();
  private closed = false;

  constructor(
    private readonly newAppeal: (channel: string) => Appeal,
    private readonly wake: () => void,
  ) {}

  async read(channel: string, query: StateQuery): Promise<ChannelState> {
    const frame = frameOf(channel, query);
    // An empty screen has no entries, and needs only the cursor.
    if (query.about?.length === 0) frame.prefix = NO_NAME;
    const asker = new Asker(this.newAppeal(channel), PATIENCE_MS);
    let page = await this.ask(asker, frame);
    const [whole, cursor] = [stateOf(page), page.cursor.slice()];
    while (page.more) {
      page = await this.ask(asker, { ...frame, from: page.next, since: page.cursor });
      if (page.lost || epochAt(view(page.cursor), 0) !== epochAt(view(cursor), 0)) {
        throw new ShardlineError("unavailable", "the channel's shard was restored during the read");
      }
      const { entries, counts } = stateOf(page);
      whole.entries.push(...entries);
      whole.counts.push(...counts);
    }
    this.pastReads.note(channel, page.cursor);
    // A follower needs the changes since the first page, and a reset if the shard loses any of the last.
    if (page.cursorsMaySpan) cursor.set(page.cursor.subarray(0, STAMP_BYTES));
    return { ...whole, cursor: formatId(cursor) };
  }

  follow(channel: string, options: FollowStateOptions, handler: StateHandler): StateFollower {
    checkKind("`after`", /^[0-7][0-9A-HJKMNP-TV-Z]{25}$/.test(options?.after), "the cursor of a read of the state");
    checkKind("the handler", typeof handler === "function", "a function");
    const frame = { ...frameOf(channel, { ...options, about: [] }), after: parseId(options.after) };
    if (this.following.size >= MAX_FOLLOWERS) {
      throw new ShardlineError("invalid", `a client can follow state ${MAX_FOLLOWERS} times at once`);
    }
    const [asker, ready] = [new Asker(this.newAppeal(channel), Infinity), new Deferred<void>()];
    const close = () => {
      this.following.delete(asker);
      this.requests.fail(asker, closedError());
      ready.resolve();
    };
    const tell = async (event: StateEvent) => {
      try {
        if (this.following.has(asker)) await handler(event);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
      ready.resolve();
    };
    this.following.add(asker);
    const loop = this.keepAsking(asker, frame, this.pastReads.beyond(frame, frame.after), tell)
      .catch((error) => tell({ kind: "ended", error }))
      .finally(() => {
        close();
        this.loops.delete(loop);
      });
    this.loops.add(loop);
    return { ready: ready.promise, close };
  }

  /** Resolves once the running handlers have returned. */
  async closeAll(): Promise<void> {
    this.closed = true;
    this.following.clear();
    this.requests.failAll(closedError());
    await Promise.all(this.loops);
  }

  private async keepAsking(
    asker: Asker,
    frame: QueryFrame & { after: Uint8Array },
    laterReads: Set<Uint8Array>,
    tell: (event: StateEvent) => Promise<void>,
  ): Promise<void> {
    for (let first = true, { after } = frame; this.following.has(asker); first = false) {
      const page = await this.ask(asker, { ...frame, after });
      if (page.lost || (laterReads.size > 0 && (await this.hasLost(asker, frame.channel, laterReads, page.cursor)))) {
        this.pastReads.spend(frame);
        return tell({ kind: "reset" });
      }
      if (first || page.entries.length + page.counts.length > 0) await tell({ kind: "changes", ...stateOf(page) });
      after = page.cursor;
    }
  }

  /**
   * Asks whether the shard still has some reads, and leaves those that a follower has yet to reach. It comes after the
   * follower's page, whose cursor vouches from then on for those that it has passed.
   */
  private async hasLost(asker: Asker, channel: string, reads: Set<Uint8Array>, reached: Uint8Array): Promise<boolean> {
    if (!this.following.has(asker)) return false;
    const asked = [...reads].filter((read) => compareStamps(read, reached) !== 0);
    for (const read of reads) if (compareStamps(read, reached) <= 0) reads.delete(read);
    const check = (after: Uint8Array) => this.ask(asker.aside(), { ...frameOf(channel, {}), prefix: NO_NAME, after });
    const pages = await Promise.all(asked.map(check));
    asker.asides.length = 0;
    return pages.some(({ lost }) => lost);
  }

  private ask(asker: Asker, frame: QueryFrame) {
    if (this.closed) throw closedError();
    this.wake();
    return this.requests.ask(asker, frame);
  }
}
