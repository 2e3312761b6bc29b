import { asError, closedError, ShardlineError } from "../errors.js";
import { Deferred } from "../util/deferred.js";
import type { ToHost, ToTab } from "./messages.js";
import { pack } from "./pack.js";

type Handler = (event: never) => unknown;

interface Request {
  readonly method: string;
  /** For each host anew. A stream's handler is among them. */
  readonly args: () => unknown[];
  readonly answer: Deferred<unknown>;
  readonly calledAt: number;
  /** It has been put to a host. */
  asked: boolean;
  answered: boolean;
  /** Ends a stream that a host has refused after an earlier one had opened it. */
  readonly refused?: (error: Error) => unknown;
  handler?: Handler;
  handling: Promise<unknown>;
}

export interface RemoteStream {
  readonly ready: Promise<void>;
  /** Calls a method of the present host's stream. */
  tell(method: string, ...args: unknown[]): void;
  close(): void;
}

const hostChanging = () => new ShardlineError("unavailable", "the client is moving to another tab");

/** A tab's calls and streams. They outlast a host: the next one gets all that are open, in their order. */
export class Remote {
  private readonly requests = new Map<number, Request>();
  private readonly running = new Set<Promise<unknown>>();
  private readonly unrepeatable = new Set<number>();
  private lastId = 0;
  private sent = 0;
  private port?: BroadcastChannel;
  private term?: string;

  /** It may be carried out twice, if its first host dies before it answers. */
  call<T>(method: string, ...args: unknown[]): Promise<T> {
    const copy = pack(args) as unknown[];
    return this.add(method, () => copy).answer.promise as Promise<T>;
  }

  /** It goes to the present host or to none. */
  async callOnce(method: string, ...args: unknown[]): Promise<void> {
    if (!this.port) throw hostChanging();
    const { id, answer } = this.add(method, () => args);
    this.unrepeatable.add(id);
    await answer.promise.finally(() => this.unrepeatable.delete(id));
  }

  open(method: string, args: () => unknown[], refused?: Request["refused"]): RemoteStream {
    const { id, answer } = this.add(method, args, refused);
    const tell = (method: string, ...args: unknown[]) => this.send({ kind: "tell", id, method, args });
    const close = () => {
      this.requests.delete(id);
      answer.reject(closedError());
      tell("close");
    };
    return { ready: answer.promise as Promise<void>, tell, close };
  }

  attach(port: BroadcastChannel | undefined, term?: string): void {
    [this.port, this.term, this.sent] = [port, term, 0];
    for (const id of this.unrepeatable) this.takeAnswer({ kind: "answer", id, error: hostChanging() });
    for (const [id, request] of this.requests) this.ask(id, request, true);
  }

  takeAnswer({ id, value, error, refused }: ToTab & { kind: "answer" }): void {
    const request = this.requests.get(id);
    if (!request) return;
    if (!request.handler || refused) this.requests.delete(id);
    if (error && refused && request.answered) void request.handling.then(() => request.refused?.(error));
    request.answered = true;
    if (error) request.answer.reject(error);
    else request.answer.resolve(value);
  }

  takeEvent({ id, event, value }: ToTab & { kind: "event" }): void {
    const [{ port }, request] = [this, this.requests.get(id)];
    const report = (error?: Error) => this.port === port && this.send({ kind: "handled", event, error });
    const handling = Promise.resolve(request?.handling)
      .then(() => {
        if (this.port !== port || !this.requests.has(id)) throw closedError();
        return request?.handler?.(value as never);
      })
      .then(
        () => report(),
        (thrown) => report(asError(thrown)),
      )
      .finally(() => this.running.delete(handling));
    this.running.add(handling);
    if (request) request.handling = handling;
  }

  /** Ends the streams and calls, and waits for the handlers that are running. */
  async close(error: Error): Promise<void> {
    for (const [id, { answer, handler }] of this.requests) {
      if (handler) this.send({ kind: "tell", id, method: "close", args: [] });
      answer.reject(error);
    }
    this.requests.clear();
    await Promise.all(this.running);
  }

  private add(method: string, args: () => unknown[], refused?: Request["refused"]) {
    const [id, answer, handling] = [++this.lastId, new Deferred<unknown>(), Promise.resolve()];
    const request = { method, args, answer, handling, refused, calledAt: Date.now(), asked: false, answered: false };
    this.requests.set(id, request);
    this.ask(id, request, false);
    return { id, answer };
  }

  private ask(id: number, request: Request, late: boolean): void {
    if (!this.port) return;
    const args = request.args();
    const at = args.findIndex((arg) => typeof arg === "function");
    request.handler = args[at] as Handler | undefined;
    const timing = { calledAt: request.calledAt, late, repeated: request.asked };
    request.asked = true;
    this.send({ kind: "call", id, method: request.method, args, handlerAt: at < 0 ? undefined : at, timing });
  }

  private send(message: ToHost): void {
    this.port?.postMessage(pack({ ...message, number: ++this.sent, term: this.term }));
  }
}
