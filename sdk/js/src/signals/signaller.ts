import { Appeal, type Review } from "../access/appeal.js";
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
/** How often a denied signal is tried while the backend is asked for a new grant. */
const APPEAL_MS = 250;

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
  readonly appeal: Appeal;
  /** A repeat keeps it, so that it replaces no later signal. */
  stamp?: bigint;
  /** Set while the signal awaits its answer. */
  review?: Review;
  denied?: { at: number; error: ShardlineError };
}

export const unanswered = () =>
  new ShardlineError(
    "unavailable",
    "the bridges give no answer about signals: they are busy, out of reach or older than 0.9.0",
  );

/** Gives each signal to the primary once, and again only while a denial of it is not final. */
export class Signaller {
  private readonly calls = new Map<bigint, Call>();
  private lastId = 0n;
  /** Stamps never go back, so they go by the clock that cannot leap. */
  private lastStamp = 0;

  constructor(private readonly uplink: Pick<Uplink, "primary" | "steadyMs" | "grants">) {}

  add(channel: string, payload: Uint8Array, { lifetimeMs = 10_000, as: user }: SignalOptions): Promise<void> {
    checkName("channel name", channel);
    if (user !== undefined) checkName("user name", user);
    const fits = Number.isInteger(lifetimeMs) && lifetimeMs > 0 && lifetimeMs <= MAX_LIFETIME_MS;
    checkKind("lifetimeMs", fits, "a whole number from 1 to 60000");
    if (payload.length > MAX_SIGNAL_BYTES)
      throw new ShardlineError("too_large", "a signal's payload is over the limit of 256 bytes");
    const [signal, answer] = [{ channel, user, payload, lifetimeMs }, new Deferred<void>()];
    const appeal = new Appeal(this.uplink.grants, { channel, rights: ["post"], as: user });
    this.calls.set(++this.lastId, { signal, answer, appeal, madeAt: performance.now() });
    return answer.promise;
  }

  /** `linked`: the client is connected, or trying to be. */
  tick(now: number, linked: boolean): void {
    const { primary } = this.uplink;
    for (const [id, call] of this.calls) {
      if (!linked) this.end(id, new ShardlineError("unavailable", "the client is offline or in the background"));
      else if (now - call.madeAt > PATIENCE_MS) this.end(id, call.denied?.error ?? unanswered());
      else if (!primary?.welcomed) {
        const denial = call.appeal.shutOut();
        if (denial) this.end(id, denial);
      } else if (!call.review && (!call.denied || now >= call.denied.at + APPEAL_MS)) {
        this.lastStamp = Math.max(this.lastStamp + 1, Math.floor(this.uplink.steadyMs(now)) * 1000);
        call.stamp ??= BigInt(this.lastStamp);
        call.review = call.appeal.attempt();
        primary.send({ case: "signal", value: { id, stamp: call.stamp, ...call.signal } });
      }
    }
  }

  take({ id, problem }: Signalled): void {
    const call = this.calls.get(id);
    const reviewed = problem && call?.review?.(problem);
    if (call && reviewed && reviewed !== problem) {
      [call.review, call.denied] = [undefined, { at: performance.now(), error: fromProblem(reviewed) }];
    } else this.end(id, problem && fromProblem(problem));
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
