import { Appeal } from "./access/appeal.js";
import { Duty } from "./connection/duty.js";
import type { Link } from "./connection/link.js";
import { Uplink } from "./connection/uplink.js";
import { Archive } from "./device/archive.js";
import { Owner } from "./device/owner.js";
import { Profile } from "./device/profile.js";
import { Writer } from "./device/writer.js";
import { closedError, ShardlineError } from "./errors.js";
import { internalsOf } from "./internals.js";
import { checkCount, toBytes } from "./limits.js";
import { type Options, type Settings, type Status, settle } from "./options.js";
import { type Message, rehearse } from "./protocol/chain.js";
import type { Incoming } from "./protocol/frames.js";
import { loadSha256 } from "./protocol/sha256.js";
import type { HistoryPage } from "./reading/gathering.js";
import { History, type HistoryOptions } from "./reading/history.js";
import { Readers } from "./reading/readers.js";
import { Reads } from "./reading/reads.js";
import type { Handler, SubscribeOptions, Subscription } from "./reading/subscription.js";
import { type Progress, Subscriptions } from "./reading/subscriptions.js";
import type { Watch, WatchHandler, WatchOptions } from "./reading/watch.js";
import { Watches } from "./reading/watches.js";
import { Outbox } from "./sending/outbox.js";
import type { Cancellation, Post, SendOptions } from "./sending/post.js";
import type { Listener, SignalHandler } from "./signals/listener.js";
import { Listenings } from "./signals/listenings.js";
import { watchOnline } from "./signals/online.js";
import { Signaller, type SignalOptions } from "./signals/signaller.js";
import { askPresence, type Presence } from "./state/presence.js";
import type { ChannelState, StateQuery } from "./state/query.js";
import { type FollowStateOptions, type StateFollower, type StateHandler, StateReader } from "./state/reader.js";
import type { StateOptions } from "./state/write.js";
import { Deferred } from "./util/deferred.js";
import { handleFor, markOf } from "./util/handle.js";
import { startTicker } from "./util/ticker.js";

const TICK_MS = 100;
/** How long `open` waits for the first grant, to learn whose client it is. */
const INTRODUCTION_MS = 1000;

const UNCLAIMED_WARNING = "the storage has unsent posts of an unknown user: call claim or dropUnclaimed";

const storagesInUse = new WeakSet<object>();

export interface ClientEvents {
  status: Status;
  /** A post entered the outbox or changed its state. */
  post: Post;
  progress: Progress;
}

export const CLIENT_EVENTS = ["status", "post", "progress"] as const;

type Listeners = { [Name in (typeof CLIENT_EVENTS)[number]]: Set<(value: ClientEvents[Name]) => void> };

/** One device on a Shardline network. It keeps itself connected until it is closed. */
export class Client {
  /** This device's public key, for which grants are issued. */
  readonly identity: string;

  private readonly listeners: Listeners = { status: new Set(), post: new Set(), progress: new Set() };
  private readonly duty = new Duty();
  private readonly reads = new Reads();
  private readonly appealToRead = (channel: string) => new Appeal(this.uplink.grants, { channel, rights: ["read"] });
  private readonly requests = new History(this.reads, this.appealToRead);
  private readonly states = new StateReader(this.appealToRead, () => this.wake());
  private readonly uplink: Uplink;
  private readonly readers: Readers;
  private readonly subscriptions: Subscriptions;
  private readonly watches: Watches;
  private readonly signaller: Signaller;
  private readonly listenings: Listenings;
  private readonly posts: Outbox;
  private reported: Status = { state: "connecting" };
  /** Unset while the client has nothing to do. */
  private stopTicker?: () => void;
  private started = false;
  private linked = true;
  private closing?: Promise<void>;
  private woken = false;
  /** Resolves when the first call of `grant` has ended. */
  private readonly introduced = new Deferred<void>();
  /** Resolves when the storage's owner is no longer in doubt, or the client closes. */
  private readonly cleared = new Deferred<void>();
  /** Set if the storage has turned out to be another user's. */
  private refusal?: ShardlineError;

  private constructor(
    settings: Settings,
    profile: Profile,
    private readonly writer: Writer,
    private readonly archive: Archive,
    private readonly owner: Owner,
    /** The storage was given, so another client may have had it, or get it. */
    private readonly lasting: boolean,
  ) {
    const { identity } = profile;
    const wake = () => this.wake();
    this.identity = identity.key.text;
    const grant = async (key: string) => this.screen(await settings.grant(key));
    this.uplink = new Uplink({ ...settings, grant }, identity, profile, {
      attached: (promoted) => {
        for (const each of this.readers.all) each.attached(promoted);
        this.watches.attached();
        this.listenings.attached();
        if (promoted) this.requests.hasten();
      },
      detached: () => this.reads.cancelAll("the link was lost"),
      dismissed: (link, goodbye) => this.posts.takeGoodbye(link, goodbye),
      mapChanged: (map) => {
        for (const each of this.readers.all) each.mapChanged(map);
        this.posts.mapChanged();
      },
      received: (frame, from) => this.dispatch(frame, from),
      followsHome: (shard) => [...this.readers.all, this.watches].some((each) => each.followsHome(shard)),
      sending: () => this.posts.posting,
      awaitsHome: (shard) =>
        this.posts.awaitsHome(shard) ||
        this.requests.lateChannels(performance.now()).some((name) => this.uplink.map?.home(name) === shard),
      newsless: (homes) => {
        for (const each of this.readers.all) each.noteNewsless(homes, performance.now());
      },
      ignoredSince: (link) => this.reads.ignoredSince(link, this.watches.late),
      wake,
    });
    const leave = () => this.awaitLeave();
    const progress = (value: Progress) => this.emit("progress", value);
    this.readers = new Readers(
      archive,
      (into, hooks) => new Subscriptions(this.uplink, this.reads, into, { ...hooks, wake, leave }),
      progress,
    );
    this.subscriptions = this.readers.storing.subscriptions;
    this.watches = new Watches(this.uplink, this.reads, wake, (name, place) =>
      this.readers.all.some((each) => each.isAt(name, place)),
    );
    this.signaller = new Signaller(this.uplink);
    this.listenings = new Listenings(this.uplink, wake);
    const changed = (post: Post) => {
      if (post.deletes && post.state === "saved") void this.subscriptions.erase(post.channel, post.deletes);
      if (post.state === "saved") this.duty.renew(performance.now());
      this.emit("post", post);
      wake();
    };
    const hasExpired = async (channel: string, sinceMs: number) =>
      (await this.history(channel, { after: new Date(sinceMs), from: "oldest", limit: 1 })).expiredThrough > 0;
    this.posts = new Outbox(this.uplink, writer, { identity, network: settings.network }, changed, leave, hasExpired);
    const { readers, posts: outbox, uplink } = this;
    internalsOf.set(markOf(this), {
      readers,
      writer,
      outbox,
      grants: uplink.grants,
      networkMs: () => uplink.networkMs(),
    });
  }

  /**
   * Loads the storage and starts to connect. It waits for no bridge, so it also works offline. Given a storage
   * and no `user`, it waits up to a second for the first grant, and rejects if that is another user's. Until a
   * grant has named the user, whatever would read or change the storage waits.
   */
  static async open(options: Options): Promise<Client> {
    const { storage } = options;
    const mark = markOf(Object(storage));
    if (storagesInUse.has(mark)) throw new ShardlineError("locked", "another client has this storage");
    storagesInUse.add(mark);
    const client = await Client.load(options).catch(async (error) => {
      storagesInUse.delete(mark);
      await (await storage)?.close();
      throw error;
    });
    client.start();
    if (client.inDoubt) await client.introduced.within(INTRODUCTION_MS);
    if (!client.refusal) return handleFor(client, ["identity"]);
    await client.close();
    throw client.refusal;
  }

  private static async load(options: Options): Promise<Client> {
    const settings = settle(options);
    const lasting = options.storage !== undefined;
    const writer = new Writer(settings.storage);
    const [profile] = await Promise.all([Profile.load(writer, settings.network), loadSha256()]);
    const archive = new Archive(writer, settings.keep);
    const owner = await Owner.load(writer, archive, profile.identity.key.text);
    const refusal = settings.user && owner.admit(settings.user);
    if (refusal) throw refusal;
    const client = new Client(settings, profile, writer, archive, owner, lasting);
    await client.posts.restoreFailed();
    await Promise.all([client.posts.restore(owner.unclaimed.through), archive.purger.restore()]);
    return client;
  }

  private start(): void {
    this.started = true;
    globalThis.addEventListener?.("online", this.backOnline);
    this.tick();
    this.uplink.grants.forLink().then(
      () => this.introduced.resolve(),
      () => this.introduced.resolve(),
    );
    // After the first dial has left, when there is nothing to do but wait for it.
    setTimeout(rehearse);
  }

  get status(): Status {
    if (this.closing) return { state: "closed", error: this.refusal };
    const { uplink } = this;
    const state = this.duty.offline ? "offline" : this.duty.background ? "background" : uplink.state(performance.now());
    const [bridge, standby] = [uplink.primary, uplink.standby].map((link) =>
      link?.welcomed ? (link.target.gateway?.name ?? link.target.name) : undefined,
    );
    const error = state === "connecting" ? uplink.error : undefined;
    const unclaimed = this.owner.unclaimed.posts || undefined;
    const warning = uplink.warning(performance.now()) ?? (unclaimed ? UNCLAIMED_WARNING : undefined);
    return { state, user: uplink.user, shard: uplink.dialler.shard, bridge, standby, error, warning, unclaimed };
  }

  /** The posts that are not yet saved, oldest first, including those from before a restart. */
  get outbox(): Post[] {
    return this.inDoubt ? this.posts.added : this.posts.posts;
  }

  /** Returns the function that removes the listener. */
  on<Name extends keyof ClientEvents>(name: Name, listener: (value: ClientEvents[Name]) => void): () => void {
    this.listeners[name].add(listener);
    return () => this.listeners[name].delete(listener);
  }

  /**
   * Resolves when the post is in the storage. From then on it is retried, across restarts, until it
   * is saved or turned down for good. A channel's posts are saved in call order.
   */
  async send(channel: string, payload: Uint8Array | string, options: SendOptions = {}): Promise<Post> {
    this.checkOpen();
    this.duty.renew(performance.now());
    return this.posts.add(channel, payload, options);
  }

  /** Deletes one of the user's messages or, as a moderator, anyone's. The deletion goes through the outbox as a post does. */
  async delete(channel: string, id: string, options: Pick<SendOptions, "as"> = {}): Promise<Post> {
    this.checkOpen();
    this.duty.renew(performance.now());
    return this.posts.addDeletion(channel, id, options.as);
  }

  /**
   * Gives the user's entry of a channel's state a value, which may be empty. The write goes through the outbox as a
   * post does, but takes no `seq` and delays no post. The last write to be saved wins.
   */
  async setState(channel: string, name: string, value: Uint8Array | string, options: StateOptions = {}): Promise<Post> {
    this.checkOpen();
    this.duty.renew(performance.now());
    return this.posts.addWrite(channel, name, toBytes("the value", value), options);
  }

  /** Removes an entry, if there is one. It is a write, as `setState` is. */
  async clearState(channel: string, name: string, options: StateOptions = {}): Promise<Post> {
    this.checkOpen();
    this.duty.renew(performance.now());
    return this.posts.addWrite(channel, name, undefined, options);
  }

  /** Reads entries or their counts, with every write that was saved before the call. */
  async state(channel: string, query: StateQuery = {}): Promise<ChannelState> {
    this.checkOpen();
    this.duty.renew(performance.now());
    return this.states.read(channel, query);
  }

  /**
   * Follows what changes after a cursor, about any message or none. The handler gets one event at a time, and
   * changes merge while it runs: each entry and count comes as it is by then.
   */
  followState(channel: string, handler: StateHandler, options: FollowStateOptions): StateFollower {
    this.checkOpen();
    return this.states.follow(channel, options, handler);
  }

  /** Takes a post out of the outbox and the storage, also offline. It then fails as `cancelled`, and later posts go on. */
  async cancel(post: Post): Promise<Cancellation> {
    this.checkOpen();
    return this.posts.cancel(post);
  }

  /** Delivers a channel from its stored cursor on. Channels that are subscribed together share one catch-up. */
  subscribe(channel: string, handler: Handler, options: SubscribeOptions = {}): Subscription {
    this.checkOpen();
    return this.subscriptions.add(channel, handler, options);
  }

  /**
   * Follows channels' heads and counts of posts without their messages, as a sidebar needs. It stores nothing.
   * The handler gets one event at a time, and changes merge while it runs.
   */
  watch(channels: string | readonly string[], handler: WatchHandler, options: WatchOptions = {}): Watch {
    this.checkOpen();
    const start = (taker: WatchHandler) => this.watches.start(channels, taker, options);
    return options.online ? watchOnline(this.listenings, channels, handler, start) : start(handler);
  }

  /**
   * Tells a channel's listeners something that is not worth saving, such as that the user is typing. It replaces the
   * user's last signal there, and an empty one withdraws that. It resolves once a bridge has it, and is never repeated.
   */
  async signal(channel: string, payload: Uint8Array | string, options: SignalOptions = {}): Promise<void> {
    this.checkOpen();
    this.wake();
    return this.signaller.add(channel, toBytes("the payload", payload), options);
  }

  /** For a backend whose grant has that right: which of up to 1,000 users are connected now, in their order. */
  async presence(users: readonly string[]): Promise<Presence[]> {
    this.checkOpen();
    this.duty.renew(performance.now());
    this.wake();
    return askPresence(
      this.states.requests,
      new Appeal(this.uplink.grants, { channel: "", rights: ["presence"] }),
      users,
    );
  }

  /** Hears a channel's signals, beginning with those that still last. A slow handler gets only each user's latest. */
  listen(channel: string, handler: SignalHandler): Listener {
    this.checkOpen();
    return this.listenings.add(channel, handler);
  }

  /**
   * A page of one channel, or of several in one request. It goes ahead of any catch-up.
   * If only some of the channels answer, it rejects with a `PartialHistoryError` that has their pages.
   */
  history(channel: string, options?: HistoryOptions): Promise<HistoryPage>;
  history(channels: readonly string[], options?: HistoryOptions): Promise<HistoryPage[]>;
  async history(channels: string | readonly string[], options: HistoryOptions = {}) {
    this.checkOpen();
    this.duty.renew(performance.now());
    const asked = this.requests.ask([channels].flat(), options);
    this.wake();
    const pages = await asked;
    return typeof channels === "string" ? pages[0] : pages;
  }

  /** One message by its ID or its `firstId`, with `deleted` set if it has been deleted. It is undefined if the channel has no such message. */
  async message(channel: string, id: string): Promise<Message | undefined> {
    this.checkOpen();
    this.duty.renew(performance.now());
    const found = this.requests.find(channel, id);
    this.wake();
    return found;
  }

  /** A channel's newest messages in the storage, oldest first. They end where its next subscription begins. */
  async stored(channel: string, limit = 50): Promise<Message[]> {
    this.checkOpen();
    if (limit !== Infinity) checkCount("the limit", limit);
    await this.awaitRights();
    const hidden = this.owner.unclaimed.hides(channel) || this.subscriptions.forgets(channel);
    return hidden ? [] : this.archive.newest(channel, limit);
  }

  /** The channels of which the storage has a cursor, and perhaps messages. */
  async storedChannels(): Promise<string[]> {
    await this.awaitRights();
    return (await this.archive.channels()).filter((channel) => !this.owner.unclaimed.hides(channel));
  }

  /** Vouches that what the storage held before it knew its user is this user's. Its posts then join the outbox. */
  async claim(): Promise<void> {
    this.checkOpen();
    await this.awaitLeave();
    const through = await this.owner.unclaimed.claim();
    if (through > 0) await this.posts.restore(0, through);
    this.wake();
  }

  /** Removes the posts that `status.unclaimed` counts. */
  async dropUnclaimed(): Promise<void> {
    this.checkOpen();
    await this.awaitLeave();
    await this.owner.unclaimed.dropPosts();
    this.wake();
  }

  /**
   * For a channel that the user has left: closes its subscription, and removes its cursor and messages from the
   * storage. Its unsent posts stay. It waits for the channel's running handler, so that may not await it.
   */
  async forget(channel: string): Promise<void> {
    this.checkOpen();
    await this.subscriptions.forget(channel);
    this.wake();
  }

  /** Calls `grant` now, as when the user has joined a private channel. What follows it has the new rights. */
  async refreshGrant(): Promise<void> {
    this.checkOpen();
    await this.uplink.grants.refresh();
  }

  /** Drops the links until `connect`. Posts queue up and subscriptions keep their places. */
  disconnect(): void {
    this.duty.offline = true;
    this.applyDuty(performance.now());
    this.wake();
  }

  /** Ends a `disconnect`, or cuts short the wait before the next try. */
  connect(): void {
    this.checkOpen();
    this.duty.offline = false;
    this.applyDuty(performance.now());
    if (this.linked) this.uplink.setEnabled(true);
    this.wake();
  }

  /**
   * For an app that is out of sight. Subscriptions keep their places, and once the outbox is empty the client has
   * no link, timer or call of `grant`. A later `send` or `history` connects for as long as it makes progress.
   */
  background(): void {
    this.checkOpen();
    this.duty.background = true;
    this.duty.renew(performance.now());
    this.wake();
  }

  /** Ends `background`. It dials at once, and subscriptions catch up. */
  foreground(): void {
    this.checkOpen();
    this.duty.background = false;
    if (!this.duty.offline) this.connect();
    this.wake();
  }

  /** Unsaved posts stay in the storage for the next client. It waits for running handlers, so none may await it. */
  close(): Promise<void> {
    this.closing ??= this.shutDown();
    return this.closing;
  }

  private async shutDown(): Promise<void> {
    this.stopTicker?.();
    globalThis.removeEventListener?.("online", this.backOnline);
    this.introduced.resolve();
    this.cleared.resolve();
    this.requests.failAll(this.refusal ?? closedError());
    this.uplink.setEnabled(false);
    const handled = Promise.all(
      [...this.readers.all, this.watches, this.states, this.signaller, this.listenings].map((each) => each.closeAll()),
    );
    this.posts.close();
    await handled;
    await this.archive.finish();
    await this.writer.close().finally(() => storagesInUse.delete(markOf(this.writer.storage)));
    this.emit("status", this.status);
  }

  private readonly backOnline = () => {
    if (this.status.state === "connecting") this.connect();
  };

  /** Another user's grant reaches no bridge, and ends the client if it is for this device. */
  private screen(token: string): string {
    const refusal = this.closing ? undefined : this.owner.admitGrant(token, this.identity);
    if (this.owner.confirmed) this.cleared.resolve();
    if (!refusal) return token;
    this.refusal = refusal;
    this.close().catch(() => {});
    throw refusal;
  }

  /** What must resolve before the storage is read or changed, if anything. */
  private awaitLeave(): Promise<void> | undefined {
    return this.inDoubt ? this.cleared.promise.then(() => this.checkOpen()) : undefined;
  }

  /** Unclaimed messages also wait for the first call of `grant`, which says who may see them. */
  private async awaitRights(): Promise<void> {
    await this.awaitLeave();
    if (this.owner.unclaimed.hidesAny) await this.introduced.promise;
    this.checkOpen();
  }

  /** Nothing has shown yet whose client this is. */
  private get inDoubt(): boolean {
    return this.lasting && !this.owner.confirmed;
  }

  private checkOpen(): void {
    if (this.closing) throw this.refusal ?? closedError();
  }

  /** A listener that throws is reported as any uncaught error is, and cannot interrupt the client. */
  private emit<Name extends keyof ClientEvents>(name: Name, value: ClientEvents[Name]): void {
    for (const listener of [...this.listeners[name]]) {
      try {
        listener(value);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }

  /** Frames and calls drive the clock too, so that nothing waits for the next tick. */
  private wake(): void {
    if (this.woken) return;
    this.woken = true;
    queueMicrotask(() => {
      this.woken = false;
      this.tick();
    });
  }

  private applyDuty(now: number): void {
    if (this.closing) return;
    const { duty, requests } = this;
    const posting = duty.background && this.posts.busy;
    const reading = requests.busy || this.states.requests.busy;
    const linked = duty.wantsLinks(now, { reading, posting });
    if (linked !== this.linked) this.uplink.setEnabled(linked);
    this.linked = linked;
    if (linked || reading) {
      this.stopTicker ??= startTicker(() => this.tick(), TICK_MS);
    } else {
      this.stopTicker?.();
      this.stopTicker = undefined;
    }
  }

  private tick(): void {
    if (this.closing || !this.started) return;
    const now = performance.now();
    this.applyDuty(now);
    this.uplink.tick(now);
    this.posts.tick(now);
    this.requests.tick(now, this.uplink);
    this.states.requests.tick(now, this.uplink, !this.duty.background);
    this.signaller.tick(now, this.linked);
    if (!this.duty.background) {
      this.watches.tick(now);
      for (const each of this.readers.all) each.tick(now);
      this.listenings.tick(now);
    }
    this.reads.slackMs = this.uplink.watchdog.slackMs;
    this.reads.tick(now);
    if (this.stopTicker) this.archive.purger.tick(now);
    else void this.archive.purger.finish();
    const { status } = this;
    const summary = (of: Status) => JSON.stringify({ ...of, error: of.error?.message });
    if (summary(status) === summary(this.reported)) return;
    this.reported = status;
    this.emit("status", status);
  }

  private async dispatch(frame: Incoming, from: Link): Promise<void> {
    const { map } = this.uplink;
    if (!map) return;
    switch (frame.case) {
      case "run":
        for (const each of this.readers.all) await each.takeRun(frame.value, map);
        return;
      case "joined":
        for (const each of this.readers.all) each.takeJoined(frame.value);
        return;
      case "confirmed":
        for (const each of this.readers.all) each.takeConfirmed(frame.value);
        return;
      case "watched":
        return this.watches.take(frame.value, from);
      case "signalled":
        return this.signaller.take(frame.value);
      case "heard":
        return this.listenings.take(frame.value);
      case "ack":
        return this.posts.takeAck(frame.value);
      case "spans":
        return this.reads.takeSpans(frame.value);
      case "page":
        return this.reads.takePage(frame.value, map);
      case "statePage":
        return this.states.requests.takePage(frame.value);
      case "present":
        return this.states.requests.takePresent(frame.value);
      case "readEnd":
        this.states.requests.takeEnd(frame.value);
        this.reads.takeEnd(frame.value);
    }
  }
}
