import { Appeal, type Review } from "../access/appeal.js";
import type { Link } from "../connection/link.js";
import type { Uplink } from "../connection/uplink.js";
import type { Archive } from "../device/archive.js";
import { ShardlineError } from "../errors.js";
import { Code, type Confirmed, type Joined, type Run as RunFrame, type Span } from "../gen/wire_pb.js";
import { checkCount, checkKind, checkName, MAX_CHANNELS } from "../limits.js";
import type { Run } from "../protocol/chain.js";
import { type Cursor, checkCursor, copyCursor } from "../protocol/cursor.js";
import { stampAt } from "../protocol/id.js";
import type { NetworkMap } from "../protocol/netmap.js";
import { fromProblem } from "../protocol/problem.js";
import { Backoff } from "../util/backoff.js";
import { Follower } from "./follower.js";
import { Loan } from "./loan.js";
import type { Reader, Reads } from "./reads.js";
import { Delivery, type Handler, type SubscribeOptions, type Subscription } from "./subscription.js";

/** How long before a moment a message can have been stamped, if it is committed after it. As in the Go peer. */
const COMMIT_REACH_MS = 15_000;
/** A home of which there has been no news for longer than an election takes is asked. */
const NEWSLESS_MS = 1900;
/** How long a channel waits for a place among the reads before the catch-ups must share one. */
const PLACE_MS = 1000;
/** A failover has passed by then. The reads that have waited for that are spread over three times as long. */
const CONFIRM_MS = 5000;
/** A bridge keeps a little more than this of each channel, so a client that has been away for longer reads at once. */
const KEPT_MS = 100_000;
/** A bridge answers a join in half of this. After it, a read finds out why it has not. */
const JOIN_ANSWER_MS = 1000;

/** Names the joins of all sets of subscriptions, since they share a link. */
let lastJoin = 0n;

/** Messages of the present catch-up, over all channels. It is over when the two are equal. */
export interface Progress {
  readonly done: number;
  readonly total: number;
}

interface Channel {
  readonly follower: Follower;
  readonly delivery: Delivery;
  readonly backoff: Backoff;
  readonly appeal: Appeal;
  /** For the answer to the last join. */
  review?: Review;
  /** The stored cursor has been looked up. */
  loaded: boolean;
  joined: boolean;
  /** The latest for the read that confirms its place after a failover, if that can wait. */
  confirmBy?: number;
  /** The join whose answer is to confirm its place, and its index there. */
  confirming?: { serial: bigint; want: number; until: number };
  /** The home's epoch when the channel was joined. */
  epoch?: number;
  /** The network's time at the first answer that had a problem, and what the home had committed by those answers. */
  unanswered?: { ms: number; committed: bigint };
  /** When that time was reckoned without a link, by both of the device's clocks. */
  reckoned?: { at: number; wallMs: number };
  /** The read that is serving the channel, and how far it goes. */
  read?: { reader: Reader; through: number; review: Review };
  /** The read whose credit its last page holds. */
  paged?: { reader?: Reader };
  progress?: { from: number; at: number; through: number };
}

interface Owner {
  wake(): void;
  progress(progress: Progress): void;
  leave?(): Promise<void> | undefined;
  /** All that share the link, and so each channel's join. */
  readonly siblings?: readonly Subscriptions[];
}

const isAt = (place: Cursor | undefined, { seq, epoch, time }: Cursor) =>
  place?.seq === seq && place.epoch === epoch && (!time || place.time === time);

/** Joins the subscribed channels on the primary link, and reads whatever its pushes leave out. */
export class Subscriptions {
  private readonly channels = new Map<string, Channel>();
  /** Closed subscriptions whose handler may still be running, and will then store its cursor. */
  private readonly leaving = new Map<string, Promise<void>>();
  /** Those of them whose handler is running, unless they are being forgotten. */
  private readonly handling = new Set<string>();
  private readonly forgetting = new Map<string, Promise<void>>();
  /** Since when the primary has had no news of each home. */
  private newslessSince = new Map<number, number>();
  private readonly loan = new Loan();
  private loading = 0;
  /** Since when a channel has needed a read, and found no place. */
  private shutOutAt?: number;
  /** The primary was the standby a moment ago, so its memory has the little that was missed. */
  private promoted = false;
  /** The last beat, by the clock that goes on in a sleep, and whether the primary came soon after that. */
  private beatMs = 0;
  private backSoon = false;
  /** A join's answer comes behind its runs, which a read would bring again. So it is not late while they arrive. */
  private answeringUntil = 0;

  constructor(
    private readonly uplink: Pick<
      Uplink,
      "primary" | "standby" | "watchdog" | "map" | "grants" | "steadyMs" | "knowsTime"
    >,
    private readonly reads: Reads,
    private readonly archive: Archive,
    private readonly client: Owner,
  ) {}

  add(name: string, handler: Handler, { start = "now", after, newest }: SubscribeOptions): Subscription {
    checkName("channel name", name);
    checkCount("the number of subscriptions", this.channels.size + 1, MAX_CHANNELS);
    if (typeof start === "object") checkCount("last", start.last);
    else checkKind("start", ["now", "beginning"].includes(start), '"now", "beginning" or { last }');
    if (after) checkCursor(after);
    if (after && "channel" in after) checkKind("after", after.channel === name, "a message of the same channel");
    if (newest !== undefined) checkCount("newest", newest);
    if (this.channels.has(name)) throw new ShardlineError("invalid", `${JSON.stringify(name)} is already subscribed`);
    const delivery: Delivery = new Delivery(name, handler, this.archive, {
      stored: (seq) => this.stored(channel, seq),
      stalled: () => this.anchor(channel),
      ended: () => this.remove(channel),
    });
    const follower = new Follower(
      name,
      undefined,
      typeof start === "object" ? { last: start.last } : start,
      delivery,
      newest,
    );
    const appeal = new Appeal(this.uplink.grants, { channel: follower.channel, rights: ["read"], outlastsBan: true });
    const channel: Channel = { follower, delivery, appeal, backoff: new Backoff(), loaded: false, joined: false };
    this.channels.set(name, channel);
    void this.load(channel, after && copyCursor(after));
    return { ready: delivery.ready, close: () => delivery.close() };
  }

  /** Closes the channel's subscription, and removes what it has stored. One that is added meanwhile starts afresh. */
  forget(name: string): Promise<void> {
    checkName("channel name", name);
    this.channels.get(name)?.delivery.close();
    const forgotten = Promise.all([this.leaving.get(name), this.client.leave?.()]).then(() =>
      this.archive.forget(name),
    );
    this.holdSuccessor(name, forgotten);
    this.handling.delete(name);
    this.forgetting.set(name, forgotten);
    return forgotten.finally(() => this.forgetting.get(name) === forgotten && this.forgetting.delete(name));
  }

  /** Whether a channel's subscription is at a place, and has been found on the home's chain over the present link. */
  isAt(name: string, place: Cursor): boolean {
    const follower = this.channels.get(name)?.follower;
    return !!this.uplink.primary && !!follower?.confirmed && isAt(follower.place, place);
  }

  forgets(name: string): boolean {
    return this.forgetting.has(name);
  }

  /** Erases a message that this client has deleted, also if it is still on its way through a handler. */
  async erase(name: string, id: string): Promise<void> {
    // A full disk is reported by the next post, and the channel's next subscription erases the message too.
    await Promise.allSettled([this.archive.eraseEarly(name, id).finally(this.client.wake)]);
  }

  /** The primary has named the homes of which it has no news. Only a read can tell a channel that it is stalled. */
  noteNewsless(homes: number[], now: number): void {
    this.beatMs = Date.now();
    this.newslessSince = new Map(homes.map((home) => [home, this.newslessSince.get(home) ?? now]));
    const overdue = homes.filter((home) => now - (this.newslessSince.get(home) ?? now) > NEWSLESS_MS);
    if (overdue.length === 0) return;
    for (const [name, { follower }] of this.channels) {
      if (overdue.includes(this.uplink.map?.home(name) ?? -1)) follower.suspect();
    }
  }

  followsHome(shard: number): boolean {
    return [...this.channels.keys()].some((name) => this.uplink.map?.home(name) === shard);
  }

  attached(promoted: boolean): void {
    this.promoted = promoted;
    this.backSoon = Date.now() - this.beatMs < KEPT_MS;
    const confirmBy = performance.now() + CONFIRM_MS * (1 + 3 * Math.random());
    for (const channel of this.channels.values()) {
      channel.confirmBy =
        promoted && !channel.delivery.congested && !channel.follower.needsRead ? confirmBy : undefined;
      channel.joined = false;
      channel.follower.doubt();
      channel.backoff.reset();
    }
  }

  mapChanged(map: NetworkMap): void {
    const channels = [...this.channels.values()];
    this.startAfresh(
      channels.filter(({ epoch, follower }) => epoch !== undefined && epoch !== map.epochOf(follower.channel)),
    );
  }

  private startAfresh(channels: Channel[]): void {
    const catchingUp = channels.some(({ progress }) => progress);
    for (const channel of channels) {
      this.cancelReads(channel);
      channel.follower.forget();
      channel.joined = false;
      channel.progress = undefined;
    }
    if (catchingUp) this.reportProgress();
  }

  tick(now: number): void {
    const { primary, map } = this.uplink;
    const stall = primary?.welcomed ? undefined : this.uplink.grants.stall;
    if (stall) for (const channel of this.channels.values()) this.stallWithoutLink(channel, stall, now);
    // Channels that were added together wait for each other, to share one request.
    if (!primary || !map || this.loading > 0) return;
    // A screenful that left with the Hello gets a round trip's start, or pages would come between its own.
    if (!primary.welcomed && this.reads.urgent) return;
    if (now - (this.shutOutAt ?? now) > PLACE_MS) this.poolCatchUps();
    const unjoined: Channel[] = [];
    const unread: Channel[] = [];
    for (const channel of this.channels.values()) {
      // Its pages would use up the credit of the other channels in the read, so they go on without it.
      if (channel.delivery.congested) this.cancelReads(channel);
      if (primary.welcomed) this.correctStart(channel, now);
      if (!channel.loaded || channel.reckoned || now < channel.backoff.notBefore) continue;
      if (!channel.joined) unjoined.push(channel);
      if (!channel.read && channel.follower.needsRead && !this.sparesBridge(channel, now)) unread.push(channel);
    }
    if (unjoined.length > 0) this.join(primary, map, unjoined, now);
    const awaited = ({ confirming }: Channel) => confirming && now < Math.max(confirming.until, this.answeringUntil);
    const behind = unread.filter((channel) => !channel.follower.keepsUp || !awaited(channel));
    const shutOut = behind.length > 0 && !this.reads.hasRoom(false);
    this.shutOutAt = shutOut ? (this.shutOutAt ?? now) : undefined;
    this.borrow(map);
    const sourceOf = ({ follower }: Channel) => this.loan.lenderOf(follower.channel) ?? primary;
    for (const link of new Set(behind.map(sourceOf))) {
      const own = behind.filter((channel) => sourceOf(channel) === link);
      if (this.reads.hasRoom(false)) this.read(link, own);
    }
  }

  /** After a failover the join brings what was missed. A read would bring it again, just when the bridge is fullest. */
  private sparesBridge({ follower, confirmBy = -Infinity }: Channel, now: number): boolean {
    return follower.keepsUp && this.uplink.watchdog.slackMs > 0 && now < confirmBy;
  }

  private borrow(map: NetworkMap): void {
    const { standby, watchdog } = this.uplink;
    const lender = standby?.welcomed ? standby : undefined;
    const homes = watchdog.borrowedHomes;
    const isRead = (name: string) => this.channels.has(name) || this.namesakes(name).length > 0;
    const needed = (name: string) => homes.includes(map.home(name)) && isRead(name);
    const borrowers = (lender && homes.length > 0 ? [...this.channels.values()] : [])
      .filter(({ joined, follower }) => joined && needed(follower.channel))
      .map(({ follower, review }) => ({ follower, join: review }));
    this.loan.cover(lender, borrowers, needed);
  }

  /** Ends the reads that bring pages, so that their channels go on in one. Taking turns would resend pages without end. */
  private poolCatchUps(): void {
    const catchingUp = [...this.channels.values()].filter(({ read }) => read && read.through < Infinity);
    if (this.reads.hasRoom(false) || new Set(catchingUp.map(({ read }) => read?.reader)).size < 2) return;
    for (const channel of catchingUp) this.cancelReads(channel);
    for (const { backoff } of catchingUp) backoff.reset();
  }

  async takeRun(frame: RunFrame, map: NetworkMap): Promise<void> {
    const channel = this.channels.get(frame.channel);
    if (!channel?.joined) return;
    const run = await map.check(frame);
    if (!channel.joined || frame.seal?.epoch !== channel.epoch) return;
    if (run.firstTime !== undefined) {
      this.uplink.primary?.noteLag(this.uplink.steadyMs(performance.now()) - run.firstTime);
      this.uplink.primary?.download.liveArrived(performance.now(), run.firstTime);
    }
    if (channel.confirming) this.answeringUntil = performance.now() + JOIN_ANSWER_MS;
    const before = channel.follower.seq;
    channel.follower.takeLive(run);
    if (channel.confirming && this.countMissed(channel, before, channel.follower.seq)) this.reportProgress();
  }

  /** What a join brings is a catch-up, as a read's pages are. Returns whether there was anything to count. */
  private countMissed(channel: Channel, from: number, through: number): boolean {
    if (through <= from) return false;
    channel.progress = { from, at: from, ...channel.progress, through };
    return true;
  }

  takeConfirmed({ serial, places }: Confirmed): void {
    const found = new Map(places.map((place) => [place.want, place]));
    const answered = [...this.channels.values()].filter(({ confirming }) => confirming?.serial === serial);
    for (const channel of answered) {
      const place = channel.confirming && found.get(channel.confirming.want);
      channel.confirming = undefined;
      if (!place || place.epoch !== channel.epoch || !channel.joined || channel.follower.confirmed || channel.read)
        continue;
      channel.appeal.succeeded();
      channel.delivery.answered();
      this.countMissed(channel, channel.follower.seq, Number(place.through));
      channel.follower.takeConfirmation(Number(place.through));
    }
    if (answered.some(({ progress }) => progress)) this.reportProgress();
  }

  takeJoined({ channel: name, problem }: Joined): void {
    const channel = this.channels.get(name);
    if (!channel || !problem) return;
    channel.joined = false;
    if (problem.code === Code.UNAVAILABLE) this.startAfresh([channel]);
    const error = fromProblem(channel.review?.(problem) ?? problem);
    channel.follower.suspect();
    // Nothing says which join this answers, so only the denial of a read is final.
    if (error.code === "denied") channel.backoff.fail(performance.now());
    else this.setBack(channel, error);
  }

  /** Waits for the handlers that are running, so that their cursors are stored. */
  async closeAll(): Promise<void> {
    for (const { delivery } of this.channels.values()) delivery.close();
    await Promise.all(this.leaving.values());
  }

  private async load(channel: Channel, after: SubscribeOptions["after"]): Promise<void> {
    const { follower, delivery } = channel;
    const predecessor = this.leaving.get(follower.channel);
    // That handler may be waiting for `ready`.
    if (this.handling.has(follower.channel)) delivery.inherited();
    if (predecessor) await predecessor;
    this.loading++;
    try {
      await this.client.leave?.();
      follower.place = await this.archive.place(follower.channel).catch((error) => {
        if (after) return undefined;
        throw error;
      });
      if (!follower.place && !after) follower.anchor = await this.archive.anchor(follower.channel);
      const open = this.channels.get(follower.channel) === channel;
      if (open && after && !isAt(follower.place, after)) {
        follower.place = after;
        await this.archive.jump(follower.channel, follower.place);
      } else if (open) await this.archive.mend(follower.channel);
      follower.dropUnprovable();
      channel.loaded = true;
    } catch (thrown) {
      delivery.fail(thrown);
    }
    this.loading--;
    this.client.wake();
  }

  private remove(channel: Channel): void {
    const name = channel.follower.channel;
    this.channels.delete(name);
    const { settled, inHand } = channel.delivery;
    // With no start fixed, the handler has nothing to store and a successor nothing to go on from.
    if (!inHand) this.holdSuccessor(name, settled);
    else if (channel.follower.place || channel.follower.anchor) {
      this.handling.add(name);
      this.holdSuccessor(
        name,
        settled.then(() => void this.handling.delete(name)),
      );
    }
    // The refusal of an earlier join may have hidden that the last one holds.
    const leaves = channel.epoch !== undefined && this.namesakes(name).length === 0;
    if (leaves) this.uplink.primary?.send({ case: "leave", value: { channels: [name] } });
    channel.joined = false;
    this.cancelReads(channel);
    if (channel.progress) this.reportProgress();
  }

  /** Fixes a start that no read has placed, so that it does not move on while the channel gives no answer. */
  private anchor({ follower, delivery, unanswered }: Channel): void {
    if (!follower.floats || !unanswered) return;
    const { ms, committed } = unanswered;
    follower.anchor = { stamp: committed ? committed + 1n : stampAt(ms - COMMIT_REACH_MS), guessed: !committed };
    delivery.anchored(follower.anchor);
  }

  /** A stall fixes a floating start, so that needs a time which is sure not to be ahead. */
  private stallWithoutLink(channel: Channel, stall: ShardlineError, now: number): void {
    if (channel.follower.floats && !channel.unanswered) {
      if (!channel.loaded || !this.uplink.knowsTime) return;
      channel.unanswered = { ms: this.uplink.steadyMs(now), committed: 0n };
      channel.reckoned = { at: now, wallMs: Date.now() };
    }
    channel.delivery.answered(stall);
  }

  /** A time that was reckoned after a sleep is behind by its length, which only the next link shows. */
  private correctStart(channel: Channel, now: number): void {
    const { reckoned, unanswered, follower } = channel;
    if (!reckoned || !unanswered) return;
    channel.reckoned = undefined;
    const elapsedMs = Math.max(now - reckoned.at, Date.now() - reckoned.wallMs);
    unanswered.ms = Math.max(unanswered.ms, this.uplink.steadyMs(now) - elapsedMs);
    if (!follower.anchor) return;
    follower.anchor = undefined;
    this.anchor(channel);
  }

  private holdSuccessor(name: string, work: Promise<void>): void {
    const left = Promise.allSettled([this.leaving.get(name), work]).then(() => {
      if (this.leaving.get(name) === left) this.leaving.delete(name);
    });
    this.leaving.set(name, left);
  }

  private cancelReads(channel: Channel): void {
    const readers = [channel.read?.reader, channel.paged?.reader];
    channel.paged = undefined;
    for (const reader of readers) {
      if (reader) this.reads.cancel(reader, new ShardlineError("unavailable", "the read was cancelled"));
    }
  }

  private setBack(channel: Channel, error: ShardlineError): void {
    if (error.transient) channel.backoff.fail(performance.now(), error.retryAfterMs);
    else channel.delivery.fail(error);
  }

  private join(link: Link, map: NetworkMap, channels: Channel[], now: number): void {
    const wants: ReturnType<Follower["want"]>[] = [];
    const [serial, until] = [++lastJoin, now + JOIN_ANSWER_MS + 3 * link.rttMs + this.uplink.watchdog.slackMs];
    for (const channel of channels) {
      const { follower } = channel;
      // A second join would make the bridge forget what it still owes the first.
      const shared = this.namesakes(follower.channel).some(({ joined }) => joined);
      channel.joined = true;
      channel.review = channel.appeal.attempt();
      channel.epoch = map.epochOf(follower.channel);
      const resumes = !shared && link.confirms && this.backSoon && follower.resumable && !follower.confirmed;
      channel.confirming = resumes ? { serial, want: wants.length, until } : undefined;
      if (resumes && !this.promoted) follower.beginReturn();
      if (!shared) wants.push(follower.want(resumes || (this.promoted && follower.head === follower.seq)));
    }
    const resumed = channels.filter(({ confirming }) => confirming).length;
    // Any other channel that names a place may want only the newest of what it has missed.
    const returns = resumed > 0 && resumed === wants.filter(({ after }) => after !== undefined).length;
    if (wants.length > 0) link.send({ case: "join", value: { wants, returns, confirm: resumed > 0 ? serial : 0n } });
  }

  /** The subscriptions to a channel that have joined it on this device. */
  private namesakes(name: string): Channel[] {
    const all = this.client.siblings?.flatMap(({ channels }) => channels.get(name) ?? []) ?? [];
    return all.filter(({ epoch }) => epoch !== undefined);
  }

  private read(link: Link, channels: Channel[]): void {
    const served = (i: number) => (channels[i]?.read?.reader === reader ? channels[i] : undefined);
    const reader: Reader = {
      urgent: false,
      queries: channels.map(({ follower }) => follower.query()),
      spans: (spans) => {
        for (const [i, span] of spans.entries()) this.takeSpan(served(i), span);
        if (channels.some(({ progress }) => progress)) this.reportProgress();
      },
      page: (i, run) =>
        this.takePage(
          served(i),
          run,
          channels.some((_, other) => other !== i && served(other)),
        ),
      end: (error = new ShardlineError("unavailable", "the read was cut short")) => {
        for (const channel of channels.filter((_, i) => served(i))) {
          channel.read = undefined;
          this.setBack(channel, error);
        }
      },
    };
    for (const channel of channels) channel.read = { reader, through: Infinity, review: channel.appeal.attempt() };
    this.reads.start(link, reader);
  }

  private takeSpan(channel: Channel | undefined, span: Span): void {
    if (!channel?.read) return;
    const { follower } = channel;
    const { review } = channel.read;
    const brought = channel.confirming && !span.resetTo ? channel.progress : undefined;
    channel.confirming = undefined;
    // A span of another epoch would confirm a place that a force has undone, and hide the reset.
    if (span.problem || span.epoch !== channel.epoch) {
      channel.read = undefined;
      const otherEpoch = new ShardlineError("unavailable", "a span is from another epoch");
      const error = span.problem ? fromProblem(review(span.problem)) : otherEpoch;
      follower.suspect();
      channel.unanswered ??= { ms: this.uplink.steadyMs(performance.now()), committed: 0n };
      const committed = span.problem?.committed ?? 0n;
      if (committed > channel.unanswered.committed) channel.unanswered.committed = committed;
      if (error.transient) channel.delivery.answered(error, span.problem?.electingMs);
      this.setBack(channel, error);
      return;
    }
    channel.appeal.succeeded();
    channel.delivery.answered();
    channel.read.through = Number(span.through);
    follower.takeSpan(span);
    if (follower.catchUp && brought) {
      brought.through = follower.catchUp.through;
    } else if (follower.catchUp) {
      const { from, through } = follower.catchUp;
      const at = span.resetTo ? from : Math.max(channel.progress?.at ?? from, from);
      channel.progress = { from, at: Math.min(at, through), through };
    } else if (channel.progress) {
      channel.progress.through = Math.max(Math.min(channel.progress.through, follower.seq), channel.progress.at);
    }
    this.freeIfServed(channel);
  }

  private takePage(channel: Channel | undefined, run: Run, othersWait: boolean): Promise<void> | undefined {
    if (!channel) return undefined;
    const paged = { reader: channel.read?.reader };
    channel.paged = paged;
    try {
      channel.follower.takePage(run);
    } catch (thrown) {
      channel.delivery.fail(thrown);
    }
    this.freeIfServed(channel);
    return (othersWait ? channel.delivery.turn() : channel.delivery.settled).then(() => {
      paged.reader = undefined;
    });
  }

  /** A club that has had its pages need not wait for the end of a read that it shares with the town square. */
  private freeIfServed(channel: Channel): void {
    if (!channel.read || channel.follower.seq < channel.read.through) return;
    channel.read = undefined;
    channel.backoff.reset();
  }

  private stored(channel: Channel, seq: number): void {
    channel.follower.release();
    const { progress } = channel;
    if (progress && progress.at < progress.through) {
      progress.at = Math.min(Math.max(seq, progress.at), progress.through);
      this.reportProgress();
    }
    this.client.wake();
  }

  private reportProgress(): void {
    let [done, total] = [0, 0];
    for (const { progress } of this.channels.values()) {
      done += progress ? progress.at - progress.from : 0;
      total += progress ? progress.through - progress.from : 0;
    }
    // Until a join is answered, it may bring more.
    if (done === total && [...this.channels.values()].some(({ confirming, progress }) => confirming && progress))
      return;
    if (done === total) for (const channel of this.channels.values()) channel.progress = undefined;
    this.client.progress({ done, total });
  }
}
