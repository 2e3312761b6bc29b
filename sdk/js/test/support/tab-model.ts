// Tabs in one process. A tab can be paused, as a busy or frozen page is: what reaches it meanwhile waits, and nothing is dropped.
import { AsyncLocalStorage } from "node:async_hooks";
import { vi } from "vitest";
import { Client, MemoryStorage, type Options, openShared } from "../../src/index.js";
import { takenError } from "../../src/storage/browser/fence.js";
import type { Storage } from "../../src/storage/storage.js";

const current = new AsyncLocalStorage<Page>();

export class Page {
  client!: Client;
  /** Fails this page's writes from now on, as a takeover does. Opening the storage again ends that. */
  fenced = false;
  hosts = 0;
  /** As a browser's debugger does while it has paused a page. */
  dropsMessages = false;
  private waiting?: (() => void)[];

  get unread(): number {
    return this.waiting?.length ?? 0;
  }

  run<T>(work: (client: Client) => T): T {
    return current.run(this, () => work(this.client));
  }

  /** Returns the function that lets it go on. */
  pause(): () => void {
    const waiting: (() => void)[] = [];
    this.waiting = waiting;
    return () => {
      this.waiting = undefined;
      for (const task of waiting) this.queue(task);
    };
  }

  queue(task: () => void): void {
    setImmediate(() => (this.waiting ? this.waiting.push(task) : current.run(this, task)));
  }
}

const here = () => current.getStore() as Page;

class Channel {
  static readonly open = new Set<Channel>();
  onmessage: ((event: { data: unknown }) => void) | null = null;
  private readonly page = here();

  constructor(readonly name: string) {
    Channel.open.add(this);
  }

  postMessage(message: unknown): void {
    for (const other of Channel.open) {
      const data = other !== this && other.name === this.name && !other.page.dropsMessages && structuredClone(message);
      if (data) other.page.queue(() => Channel.open.has(other) && other.onmessage?.({ data }));
    }
  }

  close(): void {
    Channel.open.delete(this);
  }
}

class Locks {
  private readonly holders = new Map<string, { page: Page; freed: Promise<unknown>; lose(error: Error): void }>();

  async query() {
    await new Promise<void>((resolve) => here().queue(resolve));
    return { held: [...this.holders].map(([name, { page }]) => ({ name, clientId: page })) };
  }

  async request(name: string, options: LockOptions, work: (lock: object | null) => unknown) {
    const [page, holder] = [here(), this.holders.get(name)];
    const turn = () => new Promise<void>((resolve) => page.queue(resolve));
    if (options.mode === "shared") {
      await Promise.race([holder?.freed, new Promise((aborted) => options.signal?.addEventListener("abort", aborted))]);
      return turn().then(() => work({}));
    }
    if (holder && !options.steal) return turn().then(() => work(null));
    holder?.lose(new Error("the lock was stolen"));
    const own = { page, freed: Promise.resolve<unknown>(undefined), lose(_: Error) {} };
    const held = new Promise((resolve, reject) => {
      own.lose = reject;
      turn()
        .then(() => work({}))
        .then(resolve, reject);
    });
    own.freed = held.catch(() => {}).then(() => this.holders.get(name) === own && this.holders.delete(name));
    this.holders.set(name, own);
    return held.finally(turn);
  }

  holderOf(name: string): Page | undefined {
    return this.holders.get(name)?.page;
  }

  /** As a takeover does. */
  steal(page: Page, prefixes: string[]): void {
    for (const [name, holder] of this.holders) {
      if (holder.page === page && prefixes.some((prefix) => name.startsWith(prefix))) holder.lose(new Error("stolen"));
    }
  }
}

/** One browser's tabs of one app. */
export class Browser {
  readonly locks = new Locks();
  private readonly storage = new MemoryStorage();
  private readonly pages: Page[] = [];

  constructor(private readonly options: Omit<Options, "storage"> & { user: string }) {
    vi.stubGlobal("BroadcastChannel", Channel);
    vi.stubGlobal("reportError", (error: unknown) => Promise.reject(error));
    vi.stubGlobal("navigator", { locks: this.locks });
  }

  get host(): Page | undefined {
    return this.locks.holderOf("shardline-host app");
  }

  async open(page = new Page()): Promise<Page> {
    this.pages.push(page);
    const open = () => Client.open({ ...this.options, storage: this.storageFor(page) });
    page.client = await page.run(() => openShared("app", this.options, open));
    return page;
  }

  /** Does to the host what a tab does that has had no answer from it. */
  depose(): void {
    const host = this.host as Page;
    host.fenced = true;
    this.locks.steal(host, ["shardline-host", "shardline-term"]);
  }

  /** Returns the list to which the values of later writes are added. */
  recordWrites(): string[] {
    const [{ storage }, written] = [this, [] as string[]];
    const write = storage.write.bind(storage);
    storage.write = (changes) => {
      for (const change of changes) if ("put" in change) written.push(Buffer.from(change.value).toString("latin1"));
      return write(changes);
    };
    return written;
  }

  async close(): Promise<void> {
    await Promise.all(this.pages.map((page) => page.run((client) => client?.close())));
    vi.unstubAllGlobals();
  }

  private storageFor(page: Page): Storage {
    const { storage } = this;
    [page.fenced, page.hosts] = [false, page.hosts + 1];
    return {
      get: (key) => storage.get(key),
      last: (range, limit) => storage.last(range, limit),
      write: (changes) => (page.fenced ? Promise.reject(takenError()) : storage.write(changes)),
      close: async () => {},
    };
  }
}
