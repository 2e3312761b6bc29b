import { Appeal, type Review } from "../access/appeal.js";
import type { Uplink } from "../connection/uplink.js";
import { ShardlineError } from "../errors.js";
import type { Watched as News, Preview as PreviewFrame, Problem } from "../gen/wire_pb.js";
import { checkCount, MAX_CHANNELS } from "../limits.js";
import { epochAt, formatId, ID_BYTES, seqAt, timeAt } from "../protocol/id.js";
import { fromProblem } from "../protocol/problem.js";
import { Backoff } from "../util/backoff.js";
import { view } from "../util/bytes.js";
import type { Head, Preview, Watch, Watched, WatchHandler, Watchlist, WatchOptions } from "./watch.js";
import { Watcher } from "./watch.js";

interface Channel extends Watched {
  /** Its name on the link. */
  readonly number: number;
  readonly appeal: Appeal;
  /** That of the last request that named it. News from before that may be of another channel with its number. */
  serial?: bigint;
  /** That request has yet to be answered. */
  asking: boolean;
  review?: Review;
  /** The head's. */
  stamp: bigint;
  home?: number;
}

function previewOf({ id, user, payload, truncated }: PreviewFrame): Preview {
  // The copy holds on to no frame.
  return { id: formatId(id), time: timeAt(view(id), 0), user, payload: new Uint8Array(payload), truncated };
}

function headOf(channel: string, id: Uint8Array, posts: number, preview?: PreviewFrame): Head {
  const data = view(id);
  const seq = seqAt(data, 0);
  if (seq === 0) return { channel, seq, epoch: 0, posts };
  const head = { channel, seq, epoch: epochAt(data, 0), time: timeAt(data, 0), id: formatId(id), posts };
  return preview ? { ...head, preview: previewOf(preview) } : head;
}

/** Asks the primary for the channels of all of a client's watches, each once, and keeps their heads across links. */
export class Watches implements Watchlist {
  private readonly watchers = new Set<Watcher>();
  private readonly channels = new Map<string, Channel>();
  private readonly byNumber: (Channel | undefined)[] = [];
  private readonly free: number[] = [];
  /** What the primary has yet to be told. */
  private readonly due = new Set<Channel>();
  private readonly dropped = new Set<number>();
  /** Those whose denial is not final, which are due after the backoff. */
  private readonly appealed = new Set<Channel>();
  private readonly backoff = new Backoff();
  private serial = 0n;

  constructor(
    private readonly uplink: Pick<Uplink, "primary" | "map" | "grants">,
    private readonly wake: () => void,
  ) {}

  start(channels: string | readonly string[], handler: WatchHandler, { preview = false }: WatchOptions): Watch {
    const watcher = new Watcher(this, channels, handler, Boolean(preview));
    this.watchers.add(watcher);
    return {
      ready: watcher.ready.promise,
      add: (more) => watcher.add(more),
      remove: (some) => watcher.remove(some),
      close: () => void watcher.close(),
    };
  }

  open(names: readonly string[]): Watched[] {
    const total = this.channels.size + names.filter((name) => !this.channels.has(name)).length;
    checkCount("the number of watched channels", total, MAX_CHANNELS);
    const opened = names.map((name) => this.channels.get(name) ?? this.create(name));
    // Each request voids the answers to the last, so a stream of newcomers would starve a channel's other watches.
    for (const channel of opened) if (!channel.asking) this.due.add(channel);
    this.wake();
    return opened;
  }

  release(released: Watched): void {
    const channel = this.channels.get(released.name);
    if (channel !== released || channel.interests.size > 0) return;
    this.forget(channel);
    this.dropped.add(channel.number);
    this.wake();
  }

  closed(watcher: Watcher): void {
    this.watchers.delete(watcher);
  }

  async closeAll(): Promise<void> {
    await Promise.all([...this.watchers].map((watcher) => watcher.close()));
  }

  followsHome(shard: number): boolean {
    for (const channel of this.channels.values()) {
      channel.home ??= this.uplink.map?.home(channel.name);
      if (channel.home === shard) return true;
    }
    return false;
  }

  attached(): void {
    this.dropped.clear();
    for (const channel of this.channels.values()) this.due.add(channel);
  }

  tick(now: number): void {
    const { primary, grants } = this.uplink;
    if (grants.ban?.whole && !primary?.welcomed) {
      for (const channel of this.channels.values()) {
        const denial = channel.appeal.shutOut();
        if (denial) this.end(channel, denial);
      }
    }
    if (!primary) return;
    if (now >= this.backoff.notBefore) {
      for (const channel of this.appealed) this.due.add(channel);
      this.appealed.clear();
    }
    if (this.due.size + this.dropped.size === 0) return;
    const serial = ++this.serial;
    const interests = [...this.due].map((channel) => this.ask(channel, serial));
    const drops = [...this.dropped].filter((number) => !this.byNumber[number]);
    this.due.clear();
    this.dropped.clear();
    primary.send({ case: "watch", value: { serial, interests, drops } });
  }

  take(news: News): void {
    const { numbers, ids, posts, previewed, previews } = news;
    if (ids.length !== numbers.length * ID_BYTES || posts.length !== numbers.length) throw new Error("garbled heads");
    const named = (number: number) => {
      const channel = this.byNumber[number];
      return channel?.serial !== undefined && channel.serial <= news.serial ? channel : undefined;
    };
    const previewsByNumber = new Map(previewed.map((number, i) => [number, previews[i]]));
    for (const [i, number] of numbers.entries()) {
      const id = ids.subarray(i * ID_BYTES, (i + 1) * ID_BYTES);
      this.takeHead(named(number), id, Number(posts[i]), previewsByNumber.get(number));
    }
    for (const number of news.stalled) {
      this.tell(named(number), new ShardlineError("unavailable", "the bridge has no news from the channel's shard"));
    }
    for (const { number, problem } of news.ended) this.takeRefusal(named(number), problem);
  }

  private create(name: string): Channel {
    const number = this.free.pop() ?? this.byNumber.length;
    const appeal = new Appeal(this.uplink.grants, { channel: name, rights: ["read"] });
    const channel: Channel = { name, number, appeal, interests: new Set(), asking: false, stamp: 0n };
    this.byNumber[number] = channel;
    this.channels.set(name, channel);
    return channel;
  }

  private forget(channel: Channel): void {
    this.channels.delete(channel.name);
    this.byNumber[channel.number] = undefined;
    this.free.push(channel.number);
    this.due.delete(channel);
    this.appealed.delete(channel);
  }

  private ask(channel: Channel, serial: bigint) {
    const interests = [...channel.interests];
    const waiting = interests.filter(({ stage }) => stage !== "answered");
    for (const interest of waiting) interest.stage = "asked";
    Object.assign(channel, { serial, asking: waiting.length > 0, review: channel.appeal.attempt() });
    const preview = interests.some(({ watcher }) => watcher.preview);
    const request = { channel: channel.name, number: channel.number, preview };
    return channel.asking ? request : { ...request, has: channel.stamp, stalled: channel.stall !== undefined };
  }

  private takeHead(channel: Channel | undefined, id: Uint8Array, posts: number, preview?: PreviewFrame): void {
    if (!channel) return;
    channel.head = headOf(channel.name, id, posts, preview);
    channel.stamp = view(id).getBigUint64(0);
    channel.asking = false;
    channel.appeal.succeeded();
    for (const interest of channel.interests) {
      if (interest.stage === "unasked") this.due.add(channel);
      else interest.stage = "answered";
    }
    this.tell(channel, undefined);
  }

  private takeRefusal(channel: Channel | undefined, problem?: Problem): void {
    if (!channel || !problem) return;
    const error = fromProblem(channel.review?.(problem) ?? problem);
    if (!error.transient) return void this.end(channel, error);
    if (this.appealed.size === 0) this.backoff.fail(performance.now());
    this.appealed.add(channel);
    this.tell(channel, error);
  }

  private end(channel: Channel, error: ShardlineError): void {
    channel.ended = error;
    this.forget(channel);
    this.tell(channel, error);
  }

  private tell(channel: Channel | undefined, stall: ShardlineError | undefined): void {
    if (!channel) return;
    channel.stall = stall;
    for (const interest of channel.interests) interest.watcher.notify(interest);
  }
}
