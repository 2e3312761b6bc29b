import { Client } from "../client.js";
import { closedError, maybeSavedError } from "../errors.js";
import type { Status } from "../options.js";
import { randomKey } from "../sending/outbox.js";
import type { Cancellation, Post } from "../sending/post.js";
import { Deferred } from "../util/deferred.js";
import type { ToTab, Welcome } from "./messages.js";
import { unpack } from "./pack.js";
import { Remote } from "./remote.js";
import { TabChannels } from "./tab-channels.js";
import { isSettled, original, TabPosts } from "./tab-posts.js";
import { followState, openStream, openWatch } from "./tab-streams.js";

/** How long `close` waits for the host to store the posts that are on their way to it. */
const LAST_SENDS_MS = 2000;

/** What one tab has in place of the client. */
export class TabClient {
  readonly remote = new Remote();
  /** As the last host reported it. */
  hostStatus: Status = { state: "connecting" };
  /** The last that a host had, so that the next needs no answer from the backend. */
  grant?: string;
  private readonly posts = new TabPosts();
  private readonly channels = new TabChannels(this.remote);
  private readonly events = new EventTarget();
  private readonly sends = new Set<Promise<unknown>>();
  /** What the tab shows in place of that while it lacks a host. */
  private trouble?: Partial<Status>;
  private identity = "";
  private inBackground = false;
  private ended?: Status;

  /** Any call of `Client` that is not named here goes to the host as it is, so a new one works from every tab. */
  facade(close: () => Promise<void>): Client {
    const { channels, remote } = this;
    const tell = (method: string) => () => void remote.call(method).catch(() => {});
    const immediate: Partial<Client> = {
      subscribe: (...args) => channels.subscribe(...args),
      watch: (...args) => openWatch(remote, ...args),
      followState: (...args) => followState(remote, ...args),
      connect: tell("connect"),
      background: () => this.setBackground(true),
      foreground: () => this.setBackground(false),
    };
    const promised: Partial<Client> = {
      send: (channel, payload, options) => this.send("send", [channel, payload], options),
      setState: (channel, name, value, options) => this.send("setState", [channel, name, value], options),
      clearState: (channel, name, options) => this.send("clearState", [channel, name], options),
      delete: (...args) => this.keep(remote.call("delete", ...args)),
      signal: (...args) => remote.callOnce("signal", ...args),
      cancel: (post) => this.cancel(post),
      stored: (...args) => channels.stored(...args),
      forget: (name) => channels.forget(name),
    };
    const methodFor =
      (name: string) =>
      (...args: unknown[]) => {
        const isStream = args.some((arg) => typeof arg === "function");
        const refusal = this.ended && (this.ended.error ?? closedError());
        if (refusal && (isStream || name in immediate)) throw refusal;
        if (refusal) return Promise.reject(refusal);
        const own = Reflect.get(immediate, name) ?? Reflect.get(promised, name);
        if (own) return own(...args);
        return isStream ? openStream(remote, name, args) : remote.call(name, ...args).then();
      };
    const members: object = {
      ...Object.fromEntries(
        Object.getOwnPropertyNames(Client.prototype).map((name) => [name, { value: methodFor(name) }]),
      ),
      constructor: { value: Client },
      identity: { get: () => this.identity, enumerable: true },
      status: { get: () => this.status },
      outbox: { get: () => this.posts.unsettled },
      on: { value: (name: string, listener: (value: unknown) => void) => this.on(name, listener) },
      disconnect: { value: tell("disconnect") },
      close: { value: close },
    };
    return Object.create(Client.prototype, members as PropertyDescriptorMap);
  }

  private get status(): Status {
    return (
      this.ended ?? (this.hostStatus.state === "offline" ? this.hostStatus : { ...this.hostStatus, ...this.trouble })
    );
  }

  setTrouble(trouble: Partial<Status> | undefined): void {
    if (trouble?.state === this.trouble?.state || this.ended) return;
    this.trouble = trouble;
    this.emit("status", this.status);
  }

  /** Takes a message from the host. */
  take(packed: unknown, port: BroadcastChannel): void {
    const message = unpack(packed, (news) => this.posts.take(news)) as ToTab;
    if (message.kind === "welcome") this.attach(message, port);
    else if (message.kind === "answer") this.remote.takeAnswer(message);
    else if (message.kind === "event") this.remote.takeEvent(message);
    else if (message.name === "status") this.takeStatus(message.value as Status);
    else if (message.name === "grant") this.grant = message.value as string;
    else this.emit(message.name, message.value);
  }

  async close(error?: Error): Promise<void> {
    this.ended = { state: "closed", error };
    this.channels.close();
    const stored = new Deferred<unknown>();
    void Promise.allSettled(this.sends).then(stored.resolve);
    await stored.within(LAST_SENDS_MS);
    this.posts.close(error ?? closedError());
    await this.remote.close(error ?? closedError());
    this.emit("status", this.status);
  }

  private attach({ identity, status, outbox, term, grant }: Welcome, port: BroadcastChannel): void {
    [this.identity, this.trouble, this.grant] = [identity, undefined, grant ?? this.grant];
    this.remote.attach(port, term);
    if (this.inBackground) this.setBackground(true);
    for (const post of this.posts.dropAllBut(outbox)) this.emit("post", post);
    for (const post of outbox) this.emit("post", post);
    this.takeStatus(status);
  }

  private takeStatus(status: Status): void {
    this.hostStatus = status;
    if (!this.ended) this.emit("status", this.status);
  }

  /** The tab chooses the key, so that the call's repeat with the next host is the same post. */
  private async send(method: string, args: unknown[], options?: { key?: string }): Promise<Post> {
    const key = options?.key ?? randomKey();
    return this.keep(this.remote.call(method, ...args, { ...options, key })).catch((error) =>
      Promise.reject(this.ended && error.code === "closed" ? maybeSavedError(error, key) : error),
    );
  }

  /** Has `close` wait for it. */
  private keep(sending: Promise<Post>): Promise<Post> {
    this.sends.add(sending);
    return sending.finally(() => this.sends.delete(sending));
  }

  private async cancel(given: Post): Promise<Cancellation> {
    const post = original(given);
    try {
      if (!post || !isSettled(post)) return await this.remote.call("cancel", { ...post, saved: undefined });
    } catch (error) {
      // It may have left the outbox meanwhile.
      if (!post || !isSettled(post)) throw error;
    }
    return post.state === "saved" ? "saved" : post.maybeSaved ? "maybe-saved" : "cancelled";
  }

  private setBackground(inBackground: boolean): void {
    this.inBackground = inBackground;
    void this.remote.call("setBackground", inBackground);
  }

  private on(name: string, listener: (value: unknown) => void): () => void {
    const take = (event: Event) => listener((event as CustomEvent).detail);
    this.events.addEventListener(name, take);
    return () => this.events.removeEventListener(name, take);
  }

  private emit(name: string, detail: unknown): void {
    this.events.dispatchEvent(new CustomEvent(name, { detail }));
  }
}
