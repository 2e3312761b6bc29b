import { Client } from "../client.js";
import { asError, ShardlineError } from "../errors.js";
import { checkKind, checkName } from "../limits.js";
import type { Options } from "../options.js";
import { IndexedDbStorage } from "../storage/browser/indexeddb.js";
import { Deferred } from "../util/deferred.js";
import { Host } from "./host.js";
import {
  depose,
  heldLocks,
  holdNewLock,
  hostLock,
  offlineLock,
  released,
  seize,
  tabPrefix,
  termPrefix,
  tryLock,
} from "./locks.js";
import { isOfTerm, type Notice, type Numbered, type ToTab, type Welcome } from "./messages.js";
import { TabClient } from "./tab-client.js";

/** How often a tab that has no host looks for one. */
const SEARCH_MS = 250;
/** How often a tab that is in sight pings the host. */
const PING_MS = 2000;
/** A host that is silent for this long is deposed. It is counted in turns of a timer, since this tab may freeze too. */
const SILENCE_MS = 4000;
const FIRST_ANSWER_MS = 10_000;

export type SharedOptions = Omit<Options, "storage"> & { user: string };

const silentHost = () => new ShardlineError("locked", "the tab that has the storage does not answer");
const isHidden = () => globalThis.document?.hidden === true;

/**
 * Opens one client for all the tabs that give this name. Each of them can read and post, and any can be closed.
 * `open` makes the real client, in whichever tab's turn it is. By default that has the IndexedDB storage of the name.
 */
export async function openShared(
  name: string,
  options: SharedOptions,
  open = async () => Client.open({ ...options, storage: await IndexedDbStorage.open(name) }),
): Promise<Client> {
  checkName("user name", options.user);
  checkKind("the caller of openShared", !!globalThis.navigator?.locks, "a page from https:// or localhost");
  return new Tab(name, JSON.stringify([options.network, options.user]), open).start();
}

/**
 * Keeps one tab attached to a host, and makes it the host when there is none. No tab queues for that, since the
 * browser would also give the turn to one that it has frozen.
 */
class Tab {
  private readonly client = new TabClient();
  private readonly notices: BroadcastChannel;
  private readonly attached = new Deferred<void>();
  private readonly left = new AbortController();
  private readonly closed = new Deferred<void>();
  private news = new Deferred<void>();
  private host?: Host;
  private hosting?: { over: Deferred<void>; ended: Promise<void> };
  /** The last host's stays open until the next has answered, for what it said just before its end. */
  private port?: BroadcastChannel;
  private closing?: Promise<void>;

  constructor(
    private readonly name: string,
    private readonly owner: string,
    private readonly open: () => Promise<Client>,
  ) {
    this.notices = new BroadcastChannel(hostLock(name));
    this.notices.onmessage = ({ data }: MessageEvent<Notice>) =>
      "hello" in data ? this.host?.admit(data.hello) : this.news.resolve();
  }

  async start(): Promise<Client> {
    this.stayAttached().catch((thrown) => this.fail(asError(thrown)));
    const timer = setTimeout(() => this.hosting || this.fail(silentHost()), FIRST_ANSWER_MS);
    await this.attached.promise.finally(() => clearTimeout(timer));
    return this.client.facade(() => this.close());
  }

  private async stayAttached(): Promise<void> {
    const { signal } = this.left;
    const presence = await holdNewLock(tabPrefix(this.name));
    void this.closed.promise.then(presence.release);
    while (!signal.aborted) {
      const session = await holdNewLock();
      try {
        const term = await this.findHost(session.name);
        const stopPinging = this.startPinging();
        if (term) await released(term, signal);
        stopPinging();
      } finally {
        session.release();
      }
      this.client.remote.attach(undefined);
      this.client.setTrouble({ state: "connecting", bridge: undefined, standby: undefined });
      // A tab that is in sight makes the better host, since browsers slow down the others and may freeze them.
      if (isHidden()) await this.awaitNews();
    }
  }

  /** Returns the host's term, unless the tab has left first. */
  private async findHost(session: string): Promise<string | undefined> {
    const port = new BroadcastChannel(session);
    let welcome: Pick<Welcome, "term" | "owner"> | undefined;
    port.onmessage = ({ data }) => {
      welcome = data;
      port.onmessage = null;
      if (data.owner === this.owner && !this.left.signal.aborted) this.attach(port, data);
      else this.fail(new ShardlineError("incompatible", "another tab has this storage for another user or network"));
      this.news.resolve();
    };
    for (let waitedMs = 0; !welcome && !this.left.signal.aborted; waitedMs += SEARCH_MS) {
      if (waitedMs === SILENCE_MS) this.deposeHost();
      await this.offerToHost();
      const news = this.awaitNews();
      if (this.host) this.host.admit(session);
      else this.announce({ hello: session });
      if (!welcome) await news;
    }
    if (port !== this.port) port.close();
    return welcome?.term;
  }

  private attach(port: BroadcastChannel, welcome: Welcome): void {
    this.port?.close();
    this.port = port;
    let received = 1;
    port.onmessage = ({ data }: MessageEvent<Numbered<ToTab>>) => {
      if (!isOfTerm(data, welcome.term)) return;
      if (data.number > ++received) {
        port.onmessage = null;
        this.client.remote.callOnce("makeWay").catch(() => {});
      } else this.client.take(data, port);
    };
    this.client.take(welcome, port);
    this.attached.resolve();
  }

  private awaitNews(): Promise<void> {
    this.news = new Deferred();
    return this.news.within(SEARCH_MS);
  }

  private announce(notice: Notice): void {
    if (!this.left.signal.aborted) this.notices.postMessage(notice);
  }

  /** If it fails, as on a full disk, the tab goes on waiting for the host. */
  private deposeHost(): void {
    if (!this.hosting) depose(this.name).catch(() => {});
  }

  private async offerToHost(): Promise<void> {
    const over = new Deferred<void>();
    const unlock = this.hosting ? undefined : await tryLock(hostLock(this.name), over.resolve);
    if (!unlock || this.left.signal.aborted) return unlock?.();
    const ended = this.serve(over, unlock)
      .catch((thrown) => {
        // The last host's hold on the storage can outlast its term.
        if (thrown?.code !== "locked" || !this.port) this.fail(asError(thrown));
      })
      .finally(() => {
        this.hosting = undefined;
      });
    this.hosting = { over, ended };
  }

  private async serve(over: Deferred<void>, unlock: () => void): Promise<void> {
    const term = await holdNewLock(termPrefix(this.name));
    try {
      const held = await heldLocks();
      const client = await this.open();
      if (this.client.hostStatus.state === "offline" || held.includes(offlineLock(this.name))) client.disconnect();
      this.showOffline(client);
      client.on("status", ({ state, error }) => state === "closed" && error && over.reject(error));
      const pinged = () => isHidden() && over.resolve();
      const alone = !this.port && held.filter((lock) => lock.startsWith(tabPrefix(this.name))).length === 1;
      const terms = { term: term.name, owner: this.owner, grant: this.client.grant, alone };
      this.host = new Host(client, terms, pinged, over.resolve);
      this.announce({ hosting: true });
      this.news.resolve();
      await over.promise;
    } finally {
      const { host } = this;
      this.host = undefined;
      await Promise.resolve(host?.stop()).finally(unlock).finally(term.release);
    }
  }

  /** Holds the lock that says so, until the client connects or closes. */
  private showOffline(client: Client): void {
    let release: (() => void) | undefined;
    const follow = () => {
      if ((client.status.state === "offline") === !!release) return;
      release?.();
      release = release ? undefined : seize(offlineLock(this.name));
    };
    client.on("status", follow);
    follow();
  }

  /** A ping asks a host that is out of sight to make way, and shows whether it is frozen. */
  private startPinging(): () => void {
    let waitedMs: number | undefined;
    const timer = setInterval(async () => {
      if (waitedMs !== undefined) {
        waitedMs += PING_MS;
        this.client.setTrouble({ state: "stale", error: silentHost() });
        if (waitedMs === SILENCE_MS) this.deposeHost();
      } else if (!this.host && !isHidden()) {
        waitedMs = 0;
        await this.client.remote.call("ping").catch(() => {});
        waitedMs = undefined;
        this.client.setTrouble(undefined);
      }
    }, PING_MS);
    return () => clearInterval(timer);
  }

  private fail(error: Error): void {
    const report = () => this.attached.reject(error);
    this.close(error).then(report, report);
  }

  private close(error?: Error): Promise<void> {
    this.closing ??= this.client.close(error).then(async () => {
      this.left.abort();
      this.news.resolve();
      this.client.remote.attach(undefined);
      this.hosting?.over.resolve();
      await this.hosting?.ended;
      this.port?.close();
      this.notices.close();
      this.closed.resolve();
    });
    return this.closing;
  }
}
