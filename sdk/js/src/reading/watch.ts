import { closedError, type ShardlineError } from "../errors.js";
import { checkCount, checkKind, checkName } from "../limits.js";
import { checkCursor, copyCursor } from "../protocol/cursor.js";
import { Deferred } from "../util/deferred.js";
import { type Marker, Trail } from "./trail.js";

export const MAX_PREVIEW_BYTES = 160;

/** The start of a channel's newest post. */
export interface Preview {
  readonly id: string;
  /** Unix milliseconds. */
  readonly time: number;
  readonly user: string;
  /** At most 160 bytes. Text in UTF-8 is cut between characters. */
  readonly payload: Uint8Array;
  /** The post's payload is longer. */
  readonly truncated: boolean;
}

/** A channel's newest record. It is also the cursor just after that. */
export interface Head extends Marker {
  readonly channel: string;
  /** An empty channel has none. */
  readonly id?: string;
  /** All that the channel has ever had, deleted and expired ones too. A deletion takes a `seq`, and adds nothing here. */
  readonly posts: number;
  /** Only if it was asked for, and the newest post has not been deleted and has not expired. */
  readonly preview?: Preview;
}

export type WatchEvent =
  | { readonly kind: "head"; readonly channel: string; readonly head: Head }
  /** A force or a rollback has lost what followed this marker. It replaces one with a higher `seq`. A head follows. */
  | { readonly kind: "reset"; readonly channel: string; readonly marker: Marker }
  /** How many users are online, if the watch has asked. */
  | { readonly kind: "online"; readonly channel: string; readonly count: number }
  /** The channel's last head may be old. */
  | { readonly kind: "stalled"; readonly channel: string; readonly error: ShardlineError }
  /** That is over, and the channel's head follows. */
  | { readonly kind: "resumed"; readonly channel: string }
  /** The channel has left the watch, because no grant covers it. */
  | { readonly kind: "ended"; readonly channel: string; readonly error: ShardlineError };

export type WatchHandler = (event: WatchEvent) => unknown;

export interface WatchOptions {
  preview?: boolean;
  /** Brings each channel's count of the connected users who watch it with this option. */
  online?: boolean;
  /** Asks for previews of at most this size, up to 160. */
  previewBytes?: number;
}

export interface Watch {
  /** Resolves once the handler has had an event for each of the first channels, or the watch is closed. */
  readonly ready: Promise<void>;
  /** Skips those that it has. A channel's first head counts every post that was saved before the call. */
  add(channels: string | readonly string[]): void;
  /** Skips those that it does not have. */
  remove(channels: string | readonly string[]): void;
  /**
   * Says how far the user has read, so that the handler gets a `reset` if that place is lost. Give it a stored marker
   * just after adding its channel, and each new one that is not a head of this watch.
   */
  mark(channel: string, marker: Marker): void;
  close(): void;
}

/** What all of a client's watches know of a channel. */
export interface Watched {
  readonly name: string;
  readonly interests: Set<Interest>;
  head?: Head;
  stall?: ShardlineError;
  ended?: ShardlineError;
}

/** One watch's part in one channel. */
export interface Interest {
  readonly watcher: Watcher;
  readonly channel: Watched;
  /** Its first head must answer a request that left after it began. */
  stage: "unasked" | "asked" | "answered";
  told?: Head;
  toldStall: boolean;
  readonly trail: Trail;
  /** The home is late in settling a doubt about the trail. */
  checkStall?: ShardlineError;
}

export interface Watchlist {
  /** Throws, and opens none, if the client would then have too many. */
  open(names: readonly string[]): Watched[];
  release(channel: Watched): void;
  /** Has the home asked about a trail that is in doubt. */
  check(interest: Interest): void;
  closed(watcher: Watcher): void;
  /** Whether a subscription has just come to this place, which spares the home a check for each post that is read. */
  isSubscribedAt(channel: string, place: Marker): boolean;
}

function listOf(channels: string | readonly string[]): string[] {
  checkKind("the channels", typeof channels === "string" || Array.isArray(channels), "a name or an array of names");
  return [...new Set([channels].flat())];
}

/** Cuts text between characters, as a bridge does. */
function withPreviewOf(head: Head, bytes: number): Head {
  const { preview } = head;
  if (preview && bytes === 0) return { ...head, preview: undefined };
  if (!preview || preview.payload.length <= bytes) return head;
  const continuesCharacter = (at: number) => ((preview.payload[at] ?? 0) & 0xc0) === 0x80;
  let end = bytes;
  while (end > Math.max(bytes - 3, 0) && continuesCharacter(end)) end--;
  return { ...head, preview: { ...preview, payload: preview.payload.slice(0, end), truncated: true } };
}

const isSame = (a: Head, b: Head) => a.id === b.id && a.posts === b.posts && a.preview?.id === b.preview?.id;

/** Runs one watch's handler. It keeps no events, only which channels have news, so a slow handler gets the latest. */
export class Watcher {
  readonly ready = new Deferred<void>();
  private readonly interests = new Map<string, Interest>();
  private readonly news = new Set<Interest>();
  /** The first channels, until each has had an event. */
  private readonly awaited: Set<string>;
  private running?: Promise<void>;
  private closed = false;

  constructor(
    private readonly list: Watchlist,
    channels: string | readonly string[],
    private readonly handler: WatchHandler,
    readonly previewBytes: number,
  ) {
    checkKind("the handler", typeof handler === "function", "a function");
    this.add(channels);
    this.awaited = new Set(this.interests.keys());
    if (this.awaited.size === 0) this.ready.resolve();
  }

  add(channels: string | readonly string[]): void {
    if (this.closed) throw closedError();
    const names = listOf(channels);
    for (const name of names) checkName("channel name", name);
    for (const channel of this.list.open(names.filter((name) => !this.has(name)))) {
      const earlier = this.interests.get(channel.name);
      if (earlier) this.news.delete(earlier);
      const interest: Interest = { watcher: this, channel, stage: "unasked", toldStall: false, trail: new Trail() };
      this.interests.set(channel.name, interest);
      channel.interests.add(interest);
      if (channel.stall) this.notify(interest);
    }
  }

  remove(channels: string | readonly string[]): void {
    for (const name of listOf(channels)) {
      const interest = this.interests.get(name);
      if (interest) this.drop(interest);
      this.stopAwaiting(name);
    }
  }

  mark(channel: string, marker: Marker): void {
    checkCursor(marker);
    checkCount("the marker's posts", marker.posts, marker.seq);
    const interest = this.interests.get(channel);
    if (!interest) return;
    const isConfirmed = interest.told !== undefined && this.list.isSubscribedAt(channel, marker);
    interest.trail.mark({ ...copyCursor(marker), posts: marker.posts }, isConfirmed);
    this.notify(interest);
  }

  /** Resolves when a running handler has returned. */
  async close(): Promise<void> {
    this.closed = true;
    this.remove([...this.interests.keys()]);
    await this.running;
    this.list.closed(this);
  }

  notify(interest: Interest): void {
    this.news.add(interest);
    this.running ??= Promise.resolve().then(() => this.run());
  }

  private has(name: string): boolean {
    const interest = this.interests.get(name);
    return interest !== undefined && !interest.channel.ended;
  }

  private drop(interest: Interest): void {
    this.interests.delete(interest.channel.name);
    this.news.delete(interest);
    interest.channel.interests.delete(interest);
    this.list.release(interest.channel);
  }

  private stopAwaiting(name: string): void {
    this.awaited.delete(name);
    if (this.awaited.size === 0) this.ready.resolve();
  }

  /** A handler that throws is reported as any uncaught error is, and the watch goes on. */
  private async run(): Promise<void> {
    for (const interest of this.news) {
      this.news.delete(interest);
      const event = this.take(interest);
      if (!event) continue;
      // It may have more to tell, after the other channels.
      if (event.kind !== "ended") this.news.add(interest);
      try {
        await this.handler(event);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
      this.stopAwaiting(event.channel);
    }
    this.running = undefined;
  }

  private take(interest: Interest): WatchEvent | undefined {
    const { name: channel, head: whole, ended } = interest.channel;
    const { trail } = interest;
    const stall = interest.channel.stall ?? interest.checkStall;
    if (ended) {
      this.drop(interest);
      return { kind: "ended", channel, error: ended };
    }
    const answered = whole && interest.stage === "answered";
    if (answered && trail.doubt(whole)) this.list.check(interest);
    if (answered && !trail.holdsBack(whole)) {
      if (interest.toldStall && !stall) {
        Object.assign(interest, { toldStall: false, told: undefined });
        return { kind: "resumed", channel };
      }
      const marker = trail.takeReset();
      if (marker) {
        interest.told = undefined;
        return { kind: "reset", channel, marker };
      }
      const head = withPreviewOf(whole, this.previewBytes);
      if (!interest.told || !isSame(head, interest.told)) {
        interest.told = head;
        trail.advance(head);
        return { kind: "head", channel, head };
      }
    }
    if (!stall || interest.toldStall) return undefined;
    interest.toldStall = true;
    return { kind: "stalled", channel, error: stall };
  }
}
