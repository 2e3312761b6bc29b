import { CLIENT_EVENTS, type Client } from "../client.js";
import { type Internals, internalsOf } from "../internals.js";
import { copyCursor } from "../protocol/cursor.js";
import type { Readers } from "../reading/readers.js";
import type { Post } from "../sending/post.js";
import { markOf } from "../util/handle.js";
import { HostChannel, positionIn } from "./host-channels.js";
import { HostPosts } from "./host-posts.js";
import { released } from "./locks.js";
import type { Timing, Welcome } from "./messages.js";
import { invoke, Session } from "./session.js";

/** What a host begins with. `alone` is set if no tab can have a call left from an earlier host. */
export type Terms = Pick<Welcome, "term" | "owner" | "grant"> & { alone: boolean };

/** Serves a client to all the tabs. A call goes to the client as it is, unless tabs would get in each other's way. */
export class Host {
  private readonly sessions = new Map<string, Session>();
  private readonly channels = new Map<string, HostChannel>();
  private readonly internals: Internals;
  private readonly readers: Readers;
  private readonly posts: HostPosts;
  private readonly stopped = new AbortController();
  private inBackground = false;

  constructor(
    private readonly client: Client,
    private readonly terms: Terms,
    private readonly pinged: () => void,
    private readonly makeWay: () => void,
  ) {
    this.internals = internalsOf.get(markOf(client)) as Internals;
    const { readers, writer, grants } = this.internals;
    [this.readers, this.posts] = [readers, new HostPosts(client, this.internals, terms.alone)];
    if (terms.grant) grants.inherit(terms.grant);
    grants.watcher = (token) => this.emit("grant", token);
    // Whatever it would tell the tabs from now on may be wrong, and the next host does it all again.
    writer.taken = () => {
      this.stopped.abort();
      for (const session of this.sessions.values()) session.close();
      makeWay();
    };
    for (const name of CLIENT_EVENTS) {
      client.on(name, (value) => (name !== "status" || client.status.state !== "closed") && this.emit(name, value));
    }
  }

  private emit(name: string, value: unknown): void {
    for (const session of this.sessions.values()) session.send({ kind: "emit", name, value });
  }

  admit(name: string): void {
    const { signal } = this.stopped;
    if (this.sessions.has(name) || signal.aborted) return;
    const { term, owner } = this.terms;
    const session = new Session(name, term, (...call) => this.call(...call), this.makeWay);
    this.sessions.set(name, session);
    this.applyBackground();
    const { identity, status, outbox } = this.client;
    const grant = this.internals.grants.current?.token;
    session.send({ kind: "welcome", term, owner, identity, status, outbox, grant });
    void released(name, signal).then(() => {
      if (signal.aborted) return;
      session.close();
      this.sessions.delete(name);
      this.applyBackground();
    });
  }

  async stop(): Promise<void> {
    this.stopped.abort();
    for (const session of this.sessions.values()) session.stopServing();
    await this.client.close().finally(() => {
      for (const session of this.sessions.values()) session.close();
    });
  }

  private call(session: Session, method: string, args: unknown[], timing: Timing): unknown {
    const { posts } = this;
    const own = {
      send: posts.send.bind(posts, timing),
      delete: posts.delete.bind(posts, timing),
      setState: posts.setState.bind(posts, timing),
      clearState: posts.clearState.bind(posts, timing),
      cancel: (post: Post) => posts.cancel(post),
      subscribe: (name: string, ...rest: Parameters<HostChannel["subscribe"]>) => this.channel(name).subscribe(...rest),
      forget: (name: string) => this.channel(name).forget(),
      stored: (name: string, limit?: number) => this.stored(name, limit),
      ping: this.pinged,
      makeWay: this.makeWay,
      setBackground: (inBackground: boolean) => {
        session.inBackground = inBackground;
        this.applyBackground();
      },
    };
    if (method in own) return invoke(own, method, args);
    // A tab reports its handler's errors itself, and the host's own page is not at fault if a tab dies.
    const quiet = (arg: unknown) => (typeof arg === "function" ? (event: unknown) => arg(event).catch(() => {}) : arg);
    return invoke(this.client, method, args.map(quiet));
  }

  private async stored(name: string, limit?: number) {
    // A damaged cursor is reported by the subscription.
    const before = await positionIn(this.readers.storing.archive, name).catch(() => undefined);
    const messages = await this.client.stored(name, limit);
    const last = messages.at(-1);
    return { messages, position: last ? { place: copyCursor(last) } : before };
  }

  private channel(name: string): HostChannel {
    const channel = this.channels.get(name) ?? new HostChannel(name, this.readers);
    this.channels.set(name, channel);
    return channel;
  }

  private applyBackground(): void {
    const all = [...this.sessions.values()].every(({ inBackground }) => inBackground);
    if (all === this.inBackground) return;
    this.inBackground = all;
    if (all) this.client.background();
    else this.client.foreground();
  }
}
