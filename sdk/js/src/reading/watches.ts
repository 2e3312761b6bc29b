import { Appeal, type Review } from "../access/appeal.js";
import type { Link } from "../connection/link.js";
import type { Uplink } from "../connection/uplink.js";
import { ShardlineError } from "../errors.js";
import type { Watched as News, Preview as PreviewFrame, Problem } from "../gen/wire_pb.js";
import { checkCount, MAX_CHANNELS } from "../limits.js";
import { withEnds } from "../protocol/cursor.js";
import { epochAt, formatId, ID_BYTES, seqAt, shardAt, timeAt } from "../protocol/id.js";
import { fromProblem } from "../protocol/problem.js";
import { Backoff } from "../util/backoff.js";
import { view } from "../util/bytes.js";
import type { Reads } from "./reads.js";
import { RequestWait } from "./request-wait.js";
import { TrailChecks } from "./trail-checks.js";
import type { Head, Interest, Preview, Watch, Watched, WatchHandler, Watchlist, WatchOptions } from "./watch.js";
import { MAX_PREVIEW_BYTES, Watcher } from "./watch.js";

interface Channel extends Watched {
  /** Its name on the link. */
  readonly number: number;
  readonly appeal: Appeal;
  /** That of the first request that named it. News from before that is of another channel with its number. */
  firstSerial?: bigint;
  /** That of the last. */
  serial: bigint;
  /** A request that is due, or else the last one, has yet to be answered. */
  asking: boolean;
  review?: Review;
  /** The head's. */
  stamp: bigint;
  /** It came with the head, and lets the next bridge tell whether that is of its home's history. */
  gapEnd?: bigint;
  home?: number;
  /** Whether its heads come from the standby, or the standby has ended it. Only the primary can deny it. */
  loan?: "lent" | "refused";
}

function previewOf({ id: named, user, payload, truncated }: PreviewFrame, headId: Uint8Array): Preview {
  const id = named.length > 0 ? named : headId;
  // The copy holds on to no frame.
  return { id: formatId(id), time: timeAt(view(id), 0), user, payload: new Uint8Array(payload), truncated };
}

function headOf(channel: string, id: Uint8Array, posts: number, preview?: PreviewFrame): Head {
  const data = view(id);
  const seq = seqAt(data, 0);
  if (seq === 0) return { channel, seq, epoch: 0, posts };
  const head = { channel, seq, epoch: epochAt(data, 0), time: timeAt(data, 0), id: formatId(id), posts };
  return preview ? { ...head, preview: previewOf(preview, id) } : head;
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
  /** In a split, the standby tells the heads of the channels that have stalled at the primary. */
  private lender?: Link;
  /** Those whose denial is not final, which are due after the backoff. */
  private readonly appealed = new Set<Channel>();
  private readonly backoff = new Backoff();
  private readonly checks: TrailChecks;
  private serial = 0n;
  private wait = new RequestWait(0n);

  constructor(
    private readonly uplink: Pick<Uplink, "primary" | "standby" | "watchdog" | "map" | "grants">,
    reads: Reads,
    private readonly wake: () => void,
    readonly isSubscribedAt: Watchlist["isSubscribedAt"],
  ) {
    this.checks = new TrailChecks(reads);
  }

  start(channels: string | readonly string[], handler: WatchHandler, options: WatchOptions): Watch {
    const previewBytes = options.previewBytes || (options.preview ? MAX_PREVIEW_BYTES : 0);
    checkCount("previewBytes", previewBytes, MAX_PREVIEW_BYTES);
    const watcher = new Watcher(this, channels, handler, previewBytes);
    this.watchers.add(watcher);
    return {
      ready: watcher.ready.promise,
      add: (more) => watcher.add(more),
      remove: (some) => watcher.remove(some),
      mark: (channel, marker) => watcher.mark(channel, marker),
      close: () => void watcher.close(),
    };
  }

  open(names: readonly string[]): Watched[] {
    const total = this.channels.size + names.filter((name) => !this.channels.has(name)).length;
    checkCount("the number of watched channels", total, MAX_CHANNELS);
    const opened = names.map((name) => this.channels.get(name) ?? this.create(name));
    // Only the answer to the last request gives first heads, so a stream of newcomers would starve the earlier ones.
    for (const channel of opened) if (!channel.asking) this.wantAnswer(channel);
    this.wake();
    return opened;
  }

  release(released: Watched): void {
    const channel = this.channels.get(released.name);
    if (channel !== released || channel.interests.size > 0) return;
    this.forget(channel);
    this.endLoans([channel]);
    this.dropped.add(channel.number);
    this.wake();
  }

  check(interest: Interest): void {
    this.checks.add(interest, performance.now());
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

  /** The primary has been pinged, because it has not shown that it has had a request. */
  get late(): boolean {
    return this.wait.late;
  }

  attached(): void {
    this.endLoans([...this.channels.values()]);
    this.lender = undefined;
    this.wait = new RequestWait(this.serial);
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
    const stall = primary?.welcomed ? undefined : grants.stall;
    if (stall) for (const channel of this.channels.values()) if (!channel.stall) this.tell(channel, stall);
    if (!primary) return;
    this.checks.tick(now, primary);
    this.borrow(now);
    this.wait.tick(now, primary, (heard) =>
      this.byNumber.some((channel) => channel?.asking && channel.loan !== "lent" && channel.serial > heard),
    );
    if (now >= this.backoff.notBefore) {
      for (const channel of this.appealed) this.due.add(channel);
      this.appealed.clear();
    }
    this.askLender();
    if (this.due.size + this.dropped.size === 0) return;
    const serial = ++this.serial;
    const interests = [...this.due].map((channel) => this.ask(channel, serial));
    if ([...this.due].some(({ asking }) => asking)) this.wait.include(serial, now);
    const drops = [...this.dropped].filter((number) => !this.byNumber[number]);
    this.due.clear();
    this.dropped.clear();
    primary.send({ case: "watch", value: { serial, interests, drops } });
  }

  take(news: News, from: Link): void {
    const fromLender = from !== this.uplink.primary;
    if (fromLender && from !== this.lender) return;
    const { numbers, ids, posts, previewed, previews } = news;
    if (ids.length !== numbers.length * ID_BYTES || posts.length !== numbers.length) throw new Error("garbled heads");
    const named = (number: number) => {
      const channel = this.byNumber[number];
      const heeded = (channel?.loan === "lent") === fromLender;
      return heeded && channel?.firstSerial !== undefined && channel.firstSerial <= news.serial ? channel : undefined;
    };
    if (!fromLender) this.wait.hear(news.serial, performance.now());
    const previewsByNumber = new Map(previewed.map((number, i) => [number, previews[i]]));
    const [pastGap, lost] = [new Set(news.pastGap), new Set(news.lost)];
    for (const [i, number] of numbers.entries()) {
      const id = ids.subarray(i * ID_BYTES, (i + 1) * ID_BYTES);
      const channel = named(number);
      if (!channel) continue;
      const last = channel.head;
      const head = headOf(channel.name, id, Number(posts[i]), previewsByNumber.get(number));
      const ends = news.ends[shardAt(view(id), 0)] ?? (last?.epoch === head.epoch ? last.ends : undefined);
      [channel.head, channel.stamp] = [withEnds(head, ends), view(id).getBigUint64(0)];
      if (head.seq > 0) channel.gapEnd = news.gapEnds[shardAt(view(id), 0)] ?? channel.gapEnd;
      if (channel.serial <= news.serial) this.noteAnswer(channel);
      this.tell(channel, undefined);
      if (!last || !pastGap.has(number)) continue;
      for (const { trail } of channel.interests) trail.passGap(last, head, lost.has(number));
    }
    for (const number of news.stalled) {
      this.tell(named(number), new ShardlineError("unavailable", "the bridge has no news from the channel's shard"));
    }
    for (const { number, problem } of news.ended) this.takeRefusal(named(number), news.serial, problem);
  }

  /** A channel heeds one link at a time, and goes from one to the other as in a failover. */
  private borrow(now: number): void {
    const { standby, watchdog, map } = this.uplink;
    // A silent standby would tell of no stall either.
    const homes = standby?.welcomed && !watchdog.overdue(standby, now) ? watchdog.borrowedHomes : [];
    const lender = homes.length > 0 ? standby : undefined;
    if (!map || (!lender && !this.lender)) return;
    const wanted = (channel: Channel) => homes.includes(channel.home ?? -1);
    const all = [...this.channels.values()];
    for (const channel of all) channel.home ??= map.home(channel.name);
    this.endLoans(all.filter((channel) => lender !== this.lender || !wanted(channel)));
    this.lender = lender;
    for (const channel of all) if (!channel.loan && channel.stall && wanted(channel)) this.move(channel, "lent");
  }

  private endLoans(channels: Channel[], next?: "refused"): void {
    const lent = channels.filter(({ loan }) => loan === "lent");
    const drops = lent.map(({ number }) => number);
    if (drops.length > 0) this.lender?.send({ case: "watch", value: { serial: ++this.serial, drops } });
    for (const channel of channels) channel.loan = undefined;
    for (const channel of lent) if (this.channels.get(channel.name) === channel) this.move(channel, next);
  }

  private move(channel: Channel, loan: Channel["loan"]): void {
    // What is still on its way may be older than the head from the other link.
    [channel.loan, channel.firstSerial] = [loan, undefined];
    this.due.add(channel);
  }

  private askLender(): void {
    const lent = this.lender ? [...this.due].filter(({ loan }) => loan === "lent") : [];
    if (lent.length === 0) return;
    const serial = ++this.serial;
    const interests = lent.map((channel) => this.ask(channel, serial));
    for (const channel of lent) this.due.delete(channel);
    this.lender?.send({ case: "watch", value: { serial, interests } });
  }

  private create(name: string): Channel {
    const number = this.free.pop() ?? this.byNumber.length;
    const appeal = new Appeal(this.uplink.grants, { channel: name, rights: ["read"] });
    const channel: Channel = { name, number, appeal, interests: new Set(), serial: 0n, asking: false, stamp: 0n };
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
    channel.firstSerial ??= serial;
    channel.asking ||= waiting.length > 0;
    Object.assign(channel, { serial, review: channel.appeal.attempt() });
    this.appealed.delete(channel);
    const previewBytes = Math.max(0, ...interests.map(({ watcher }) => watcher.previewBytes));
    const request = {
      channel: channel.name,
      number: channel.number,
      preview: previewBytes > 0,
      previewBytes,
      gapEnd: channel.gapEnd,
    };
    // An empty channel's head counts too, and 0 would mean none.
    if (channel.asking) return { ...request, had: channel.head ? channel.stamp || 1n : 0n };
    return { ...request, has: channel.stamp, hasEpoch: channel.head?.epoch, stalled: channel.stall !== undefined };
  }

  private wantAnswer(channel: Channel): void {
    channel.asking = true;
    this.due.add(channel);
  }

  private noteAnswer(channel: Channel): void {
    channel.asking = false;
    channel.appeal.succeeded();
    for (const interest of channel.interests) {
      if (interest.stage === "unasked") this.wantAnswer(channel);
      else interest.stage = "answered";
    }
  }

  private takeRefusal(channel: Channel | undefined, serial: bigint, problem?: Problem): void {
    if (!channel || !problem) return;
    if (channel.loan === "lent") {
      this.endLoans([channel], "refused");
      const detail = `${problem.detail}, at the only bridge with news from the channel's shard`;
      return void this.tell(channel, new ShardlineError("unavailable", detail));
    }
    if (serial < channel.serial) {
      const detail = `${problem.detail}, and the channel has been asked for again`;
      return void this.tell(channel, new ShardlineError("unavailable", detail));
    }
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
