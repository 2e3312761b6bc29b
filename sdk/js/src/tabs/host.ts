import { CLIENT_EVENTS, type Client } from "../client.js";
import { asError, closedError } from "../errors.js";
import { copyCursor } from "../protocol/cursor.js";
import { type Readers, readersOf } from "../reading/readers.js";
import { Deferred } from "../util/deferred.js";
import { markOf } from "../util/handle.js";
import { HostChannel, positionIn } from "./host-channels.js";
import { released } from "./locks.js";
import type { Numbered, ToHost, ToTab, Welcome } from "./messages.js";
import { pack, unpack } from "./pack.js";

type Stream = { ready: Promise<unknown>; close(): void };

const invoke = (target: object, method: string, args: unknown[]): unknown =>
  Reflect.get(target, method).apply(target, args);

/** The host's end of one tab's session. */
class Session {
  inBackground = false;
  private readonly port: BroadcastChannel;
  private readonly streams = new Map<number, Stream>();
  private readonly inHand = new Map<number, Deferred<void>>();
  private lastEvent = 0;
  private sent = 0;
  private open = true;

  constructor(
    name: string,
    private readonly call: (session: Session, method: string, args: unknown[]) => unknown,
    missed: () => void,
  ) {
    this.port = new BroadcastChannel(name);
    let received = 0;
    this.port.onmessage = ({ data }: MessageEvent<Numbered<ToHost>>) => {
      received++;
      if (data.number > received) {
        this.stopServing();
        // A session that begins with a gap may be the last host's.
        if (received > 1) missed();
      } else this.take(unpack(data) as ToHost);
    };
  }

  send(message: ToTab): void {
    if (this.open) this.port.postMessage(pack({ ...message, number: ++this.sent }));
  }

  /** The tab then repeats its unanswered calls with the next host. It still gets news of its posts. */
  stopServing(): void {
    this.port.onmessage = null;
    for (const stream of this.streams.values()) stream.close();
    this.streams.clear();
    for (const handled of this.inHand.values()) handled.reject(closedError());
  }

  close(): void {
    this.stopServing();
    this.open = false;
    this.port.close();
  }

  private take(message: ToHost): void {
    if (message.kind === "call") {
      const answer = (result: object) =>
        this.port.onmessage && this.send({ kind: "answer", id: message.id, ...result });
      this.perform(message).then(
        (value) => answer({ value }),
        (thrown) => answer({ error: asError(thrown) }),
      );
    } else if (message.kind === "tell") {
      this.tell(message);
    } else if (message.kind === "handled") {
      const handled = this.inHand.get(message.event);
      this.inHand.delete(message.event);
      if (message.error) handled?.reject(message.error);
      else handled?.resolve();
    }
  }

  /** The tab has checked the arguments, but all the tabs together can add more channels than a client may have. */
  private tell({ id, method, args }: ToHost & { kind: "tell" }): void {
    const stream = this.streams.get(id);
    if (method === "close") this.streams.delete(id);
    try {
      if (stream) invoke(stream, method, args);
    } catch (error) {
      if (method !== "add") throw error;
      for (const channel of args.flat()) void this.deliver(id, { kind: "ended", channel, error });
    }
  }

  private async perform({ id, method, args, handlerAt }: ToHost & { kind: "call" }): Promise<unknown> {
    if (handlerAt === undefined) return this.call(this, method, args);
    args[handlerAt] = (value: unknown) => this.deliver(id, value);
    const stream = this.call(this, method, args) as Stream;
    this.streams.set(id, stream);
    return stream.ready;
  }

  private deliver(id: number, value: unknown): Promise<void> {
    if (!this.port.onmessage) return Promise.reject(closedError());
    const handled = new Deferred<void>();
    this.inHand.set(++this.lastEvent, handled);
    this.send({ kind: "event", id, event: this.lastEvent, value });
    return handled.promise;
  }
}

/** Serves a client to all the tabs. A call goes to the client as it is, unless tabs would get in each other's way. */
export class Host {
  private readonly sessions = new Map<string, Session>();
  private readonly channels = new Map<string, HostChannel>();
  private readonly readers: Readers;
  private readonly stopped = new AbortController();
  private inBackground = false;

  constructor(
    private readonly client: Client,
    private readonly terms: Pick<Welcome, "term" | "owner">,
    private readonly pinged: () => void,
    private readonly makeWay: () => void,
  ) {
    this.readers = readersOf.get(markOf(client)) as Readers;
    for (const name of CLIENT_EVENTS) {
      client.on(name, (value) => {
        if (name === "status" && client.status.state === "closed") return;
        for (const session of this.sessions.values()) session.send({ kind: "emit", name, value });
      });
    }
  }

  admit(name: string): void {
    const { signal } = this.stopped;
    if (this.sessions.has(name) || signal.aborted) return;
    const session = new Session(name, (...call) => this.call(...call), this.makeWay);
    this.sessions.set(name, session);
    this.applyBackground();
    const { identity, status, outbox } = this.client;
    session.send({ kind: "welcome", ...this.terms, identity, status, outbox });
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

  private call(session: Session, method: string, args: unknown[]): unknown {
    const own = {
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
