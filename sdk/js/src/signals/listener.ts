import type { ShardlineError } from "../errors.js";
import type { Board } from "../gen/wire_pb.js";
import { Deferred } from "../util/deferred.js";
import { MAX_LIFETIME_MS } from "./signaller.js";

/** This many signals wait for a handler that is slow. */
const MOST_UNTOLD = 64;

export type SignalEvent =
  /** Show it for `lifetimeMs`, in place of that user's last. An empty payload withdraws that. */
  | { readonly kind: "signal"; readonly user: string; readonly payload: Uint8Array; readonly lifetimeMs: number }
  /** How many users have a signal. One follows the first signals, and the end of a stall. */
  | { readonly kind: "count"; readonly count: number }
  | { readonly kind: "stalled"; readonly error: ShardlineError }
  /** The last event: no grant covers the channel. */
  | { readonly kind: "ended"; readonly error: ShardlineError };

export type SignalHandler = (event: SignalEvent) => unknown;

export interface Listener {
  /** Resolves once the handler has had the signals that were there at the start, or a problem, or the listener is closed. */
  readonly ready: Promise<void>;
  close(): void;
}

interface Latest {
  readonly stamp: bigint;
  readonly payload: Uint8Array;
  readonly endsAt: number;
  /** When the last one that the handler was given ends. */
  shownUntil: number;
}

/** Runs one listener's handler. It keeps only each user's latest signal, so a slow handler costs nothing. */
export class Hearing {
  readonly ready = new Deferred<void>();
  /** For as long as any bridge may repeat them. */
  private readonly latest = new Map<string, Latest>();
  private untold: string[] = [];
  private count?: number;
  private toldCount?: number;
  private problem?: SignalEvent;
  private stalled = false;
  private running?: Promise<void>;
  private closed = false;

  constructor(
    private readonly handler: SignalHandler,
    /** Its counts are of the users who are online, and it gets no signals. */
    readonly online: boolean,
  ) {}

  take({ signals, count, online }: Board, now: number): void {
    [this.count, this.stalled, this.problem] = [this.online ? online : count, false, undefined];
    for (const [user, { endsAt }] of this.latest) if (now - endsAt > 2 * MAX_LIFETIME_MS) this.latest.delete(user);
    for (const { user, stamp, payload, lifetimeMs } of signals) {
      const { stamp: last = 0n, shownUntil = 0 } = this.latest.get(user) ?? {};
      if (stamp <= last) continue;
      this.latest.set(user, { stamp, payload: new Uint8Array(payload), endsAt: now + lifetimeMs, shownUntil });
      this.untold = [...this.untold.filter((other) => other !== user), user].slice(-MOST_UNTOLD);
    }
    this.notify();
  }

  stall(error: ShardlineError): void {
    if (this.stalled) return;
    [this.stalled, this.problem] = [true, { kind: "stalled", error }];
    this.notify();
  }

  end(error: ShardlineError): void {
    [this.untold, this.problem] = [[], { kind: "ended", error }];
    this.notify();
  }

  /** Resolves when a running handler has returned. */
  async close(): Promise<void> {
    this.closed = true;
    this.ready.resolve();
    await this.running;
  }

  private notify(): void {
    this.running ??= Promise.resolve().then(() => this.run());
  }

  /** A handler that throws is reported as any uncaught error is, and the listener goes on. */
  private async run(): Promise<void> {
    for (let event = this.next(); event && !this.closed; event = this.next()) {
      try {
        await this.handler(event);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
      if (event.kind !== "signal") this.ready.resolve();
    }
    this.running = undefined;
  }

  private next(): SignalEvent | undefined {
    const now = performance.now();
    for (let user = this.untold.shift(); user !== undefined; user = this.untold.shift()) {
      const signal = this.latest.get(user);
      if (!signal || Math.max(signal.endsAt, signal.shownUntil) <= now) continue;
      signal.shownUntil = signal.endsAt;
      const lifetimeMs = Math.max(Math.ceil(signal.endsAt - now), 0);
      return { kind: "signal", user, payload: lifetimeMs > 0 ? signal.payload : new Uint8Array(), lifetimeMs };
    }
    const { problem, count, toldCount } = this;
    if (problem) this.problem = this.count = undefined;
    this.toldCount = this.count;
    return problem ?? (count === undefined || count === toldCount ? undefined : { kind: "count", count });
  }
}
