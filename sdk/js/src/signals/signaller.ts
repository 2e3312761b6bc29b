import type { Uplink } from "../connection/uplink.js";
import { closedError, ShardlineError } from "../errors.js";
import type { Signalled } from "../gen/wire_pb.js";
import { checkKind, checkName } from "../limits.js";
import { fromProblem } from "../protocol/problem.js";
import { Deferred } from "../util/deferred.js";

const MAX_SIGNAL_BYTES = 256;
export const MAX_LIFETIME_MS = 60_000;
/** How long a signal is worth waiting for a link and an answer. */
const PATIENCE_MS = 3000;

export interface SignalOptions {
  /** 10,000 by default, and 60,000 at most. */
  lifetimeMs?: number;
  /** The user for whom a backend signals. */
  as?: string;
}

interface Call {
  readonly signal: { channel: string; user?: string; payload: Uint8Array; lifetimeMs: number };
  readonly madeAt: number;
  readonly answer: Deferred<void>;
  sent: boolean;
}

export const unanswered = () =>
  new ShardlineError(
    "unavailable",
    "the bridges give no answer about signals: they are busy, out of reach or older than 0.9.0",
  );

/** Gives each signal to the primary, once. */
export class Signaller {
  private readonly calls = new Map<bigint, Call>();
  private lastId = 0n;
  private lastStamp = 0;

  constructor(private readonly uplink: Pick<Uplink, "primary" | "networkMs">) {}

  add(channel: string, payload: Uint8Array, { lifetimeMs = 10_000, as: user }: SignalOptions): Promise<void> {
    checkName("channel name", channel);
    if (user !== undefined) checkName("user name", user);
    const fits = Number.isInteger(lifetimeMs) && lifetimeMs > 0 && lifetimeMs <= MAX_LIFETIME_MS;
    checkKind("lifetimeMs", fits, "a whole number from 1 to 60000");
    if (payload.length > MAX_SIGNAL_BYTES)
      throw new ShardlineError("too_large", "a signal's payload is over the limit of 256 bytes");
    const [signal, answer] = [{ channel, user, payload, lifetimeMs }, new Deferred<void>()];
    this.calls.set(++this.lastId, { signal, answer, madeAt: performance.now(), sent: false });
    return answer.promise;
  }

  /** `linked`: the client is connected, or trying to be. */
  tick(now: number, linked: boolean): void {
    const { primary } = this.uplink;
    for (const [id, call] of this.calls) {
      if (!linked) this.end(id, new ShardlineError("unavailable", "the client is offline or in the background"));
      else if (now - call.madeAt > PATIENCE_MS) this.end(id, unanswered());
      else if (!call.sent && primary?.welcomed) {
        call.sent = true;
        this.lastStamp = Math.max(this.lastStamp + 1, Math.floor(this.uplink.networkMs()) * 1000);
        primary.send({ case: "signal", value: { id, stamp: BigInt(this.lastStamp), ...call.signal } });
      }
    }
  }

  take({ id, problem }: Signalled): void {
    this.end(id, problem && fromProblem(problem));
  }

  closeAll(): void {
    for (const id of this.calls.keys()) this.end(id, closedError());
  }

  private end(id: bigint, error?: Error): void {
    const answer = this.calls.get(id)?.answer;
    this.calls.delete(id);
    if (error) answer?.reject(error);
    else answer?.resolve();
  }
}
