import { asError, closedError } from "../errors.js";
import { Deferred } from "../util/deferred.js";
import { isOfTerm, type Numbered, type Timing, type ToHost, type ToTab } from "./messages.js";
import { pack, unpack } from "./pack.js";

type Stream = { ready: Promise<unknown>; close(): void };

export const invoke = (target: object, method: string, args: unknown[]): unknown =>
  Reflect.get(target, method).apply(target, args);

/** The host's end of one tab's session. */
export class Session {
  inBackground = false;
  private readonly port: BroadcastChannel;
  private readonly streams = new Map<number, Stream>();
  private readonly inHand = new Map<number, Deferred<void>>();
  private lastEvent = 0;
  private sent = 0;
  private open = true;

  constructor(
    name: string,
    private readonly term: string,
    private readonly call: (session: Session, method: string, args: unknown[], timing: Timing) => unknown,
    missed: () => void,
  ) {
    this.port = new BroadcastChannel(name);
    let received = 0;
    this.port.onmessage = ({ data }: MessageEvent<Numbered<ToHost>>) => {
      if (!isOfTerm(data, term)) return;
      if (data.number > ++received) {
        this.stopServing();
        missed();
      } else this.take(unpack(data) as ToHost);
    };
  }

  send(message: ToTab): void {
    if (this.open) this.port.postMessage(pack({ ...message, number: ++this.sent, term: this.term }));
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
        (thrown) => answer({ error: asError(thrown), refused: !this.streams.has(message.id) }),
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

  private async perform(message: ToHost & { kind: "call" }): Promise<unknown> {
    const { id, method, args, handlerAt, timing = { calledAt: Date.now(), late: false, repeated: false } } = message;
    if (handlerAt === undefined) return this.call(this, method, args, timing);
    args[handlerAt] = (value: unknown) => this.deliver(id, value);
    const stream = this.call(this, method, args, timing) as Stream;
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
