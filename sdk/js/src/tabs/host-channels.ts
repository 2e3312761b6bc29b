import type { Archive } from "../device/archive.js";
import { asError, closedError } from "../errors.js";
import type { ReaderSet, Readers } from "../reading/readers.js";
import type { ChannelEvent, SubscribeOptions, Subscription } from "../reading/subscription.js";
import { Deferred } from "../util/deferred.js";
import { type PlacedEvent, type Position, placeAfter } from "./messages.js";

/** One tab's subscription. */
interface TabReader {
  readonly handler: (event: PlacedEvent) => Promise<void>;
  readonly ready: Deferred<void>;
  options: SubscribeOptions;
  /** Just after all that it has been sent. Without one it begins at the stored cursor. */
  position?: Position;
  set?: ReaderSet;
  subscription?: Subscription;
  /** Ends the wait for the event that the tab has in hand. */
  abandon?: () => void;
}

export async function positionIn(archive: Archive, channel: string): Promise<Position> {
  const place = await archive.place(channel);
  return place ? { place } : { anchor: await archive.anchor(channel) };
}

const summary = ({ place, anchor }: Position) => [place?.seq, place?.epoch, place?.time, anchor?.stamp].join();
const isEmpty = (position?: Position) => !position?.place && !position?.anchor;

/**
 * The tabs' subscriptions to one channel. Each is a whole subscription with a cursor of its own. One that begins at
 * the stored cursor also moves it. While there is no such one, a keeper stores what the others have handled.
 */
export class HostChannel {
  private readonly tabs = new Set<TabReader>();
  private keeper?: Subscription;
  /** The tab whose handler holds up the storing set, even if it has closed its subscription, and where that event begins. */
  private inHand?: { tab: TabReader; from?: Position };
  private handledSeq = 0;
  private moved = new Deferred<void>();
  private queue: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly name: string,
    private readonly readers: Readers,
  ) {}

  subscribe(handler: TabReader["handler"], options: SubscribeOptions, position?: Position): Subscription {
    const tab: TabReader = { handler, options, position, ready: new Deferred() };
    this.tabs.add(tab);
    void this.inTurn(() => this.start(tab));
    return { ready: tab.ready.promise, close: () => this.remove(tab) };
  }

  /** Other tabs go on from where they are. */
  forget(): Promise<void> {
    return this.inTurn(async () => {
      for (const tab of this.tabs)
        if (tab.set && !tab.options.after) await this.tellStart(tab, tab.set).catch(() => {});
      const storer = this.storer;
      this.stopKeeper();
      this.inHand?.tab.abandon?.();
      if (storer) this.stop(storer);
      await this.readers.storing.subscriptions.forget(this.name).finally(() => storer && this.start(storer));
    });
  }

  private get storer(): TabReader | undefined {
    return [...this.tabs].find(({ set }) => set === this.readers.storing);
  }

  private inTurn(work: () => Promise<void>): Promise<void> {
    const done = this.queue.then(work);
    this.queue = done.finally(() => this.staffKeeper()).catch(() => {});
    return done;
  }

  private async start(tab: TabReader): Promise<void> {
    try {
      const { set, options } = await this.prepare(tab);
      if (!this.tabs.has(tab)) return;
      const subscription = set.subscriptions.add(this.name, (event) => this.pass(tab, set, event), options);
      [tab.set, tab.subscription] = [set, subscription];
      subscription.ready
        .then(() => this.tellStart(tab, set))
        .then(tab.ready.resolve, (error) => tab.subscription === subscription && this.end(tab, error));
    } catch (thrown) {
      this.end(tab, asError(thrown));
    }
  }

  private async prepare(tab: TabReader): Promise<{ set: ReaderSet; options: SubscribeOptions }> {
    const { name, readers } = this;
    const { after } = tab.options;
    const vacant = !this.keeper && !this.storer && !this.inHand;
    // "Now" would pass over what has come since another tab stored a cursor.
    const own = isEmpty(tab.position) && (tab.options.start ?? "now") === "now" ? undefined : tab.position;
    if (vacant && (after || !own)) return { set: readers.storing, options: tab.options };
    const unhandled = this.storer ? undefined : this.inHand?.from;
    const stored = unhandled?.place ? unhandled : await positionIn(readers.storing.archive, name);
    const { place, anchor }: Position = after ? { place: after } : (own ?? stored);
    const isStored = summary(stored) === summary({ place, anchor });
    const stores = vacant && (isStored || isEmpty(stored));
    const set = stores ? readers.storing : readers.otherThan([...this.tabs].map((other) => other.set));
    if (!stores) await set.subscriptions.forget(name);
    if (anchor && !(stores && isStored)) await set.archive.putAnchor(name, anchor);
    if (place && !after && !(stores && isStored)) await set.archive.jump(name, place);
    // A cursor of the first stored format has no time, so it can serve only from an archive.
    return { set, options: { ...tab.options, after: after ?? (place?.time ? place : undefined) } };
  }

  private async tellStart(tab: TabReader, { archive }: ReaderSet): Promise<void> {
    const position = await positionIn(archive, this.name);
    if (!tab.position?.place) {
      tab.position = position;
      tab.handler({ kind: "placed", position }).catch(() => {});
    }
    this.noteHandled(position.place?.seq);
  }

  private async pass(tab: TabReader, set: ReaderSet, event: ChannelEvent): Promise<void> {
    if (event.kind === "ended") return this.end(tab, event.error);
    if (event.kind === "stalled") await this.tellStart(tab, set);
    const [place, inHand] = [placeAfter(event), { tab, from: tab.position }];
    if (place) [tab.position, tab.options] = [{ place }, { ...tab.options, after: undefined }];
    const handled = new Deferred<void>();
    tab.abandon = () => handled.reject(closedError());
    const erased = set === this.readers.storing ? Promise.resolve() : this.eraseDeleted(event);
    erased.then(() => tab.handler(event)).then(handled.resolve, handled.reject);
    if (set === this.readers.storing) this.inHand = inHand;
    try {
      await handled.promise;
    } finally {
      if (this.inHand === inHand) this.inHand = undefined;
    }
    if (event.kind === "reset") this.handledSeq = 0;
    this.noteHandled(place?.seq);
  }

  /** The tab that stores may be frozen, far short of these deletions. It is the one to report a failing storage. */
  private async eraseDeleted(event: ChannelEvent): Promise<void> {
    const ids = event.kind === "messages" ? event.messages.flatMap(({ deletes }) => deletes ?? []) : [];
    await Promise.allSettled(ids.map((id) => this.readers.storing.archive.eraseEarly(this.name, id)));
  }

  private end(tab: TabReader, error: Error): void {
    if (!this.tabs.has(tab)) return;
    tab.ready.reject(error);
    tab.handler({ kind: "ended", error }).catch(() => {});
    this.remove(tab);
  }

  private stop(tab: TabReader): void {
    const { subscription, set } = tab;
    tab.subscription = tab.set = undefined;
    subscription?.close();
    if (set !== this.readers.storing) tab.abandon?.();
  }

  private remove(tab: TabReader): void {
    this.tabs.delete(tab);
    this.stop(tab);
    if (this.tabs.size > 0) return void this.inTurn(async () => {});
    this.stopKeeper();
    this.handledSeq = 0;
  }

  private noteHandled(seq = 0): void {
    this.handledSeq = Math.max(this.handledSeq, seq);
    this.moved.resolve();
    this.moved = new Deferred();
  }

  private staffKeeper(): void {
    const first = [...this.tabs].find(({ set }) => set);
    if (!first || this.keeper || this.storer) return;
    const awaitTabs = async (event: ChannelEvent) => {
      if (event.kind === "ended" && this.keeper === keeper) this.keeper = undefined;
      while ((placeAfter(event)?.seq ?? 0) > this.handledSeq) {
        if (this.keeper !== keeper) throw closedError();
        await this.moved.promise;
      }
    };
    const keeper = this.readers.storing.subscriptions.add(this.name, awaitTabs, { ...first.options, after: undefined });
    this.keeper = keeper;
  }

  private stopKeeper(): void {
    this.keeper?.close();
    this.keeper = undefined;
    this.noteHandled();
  }
}
