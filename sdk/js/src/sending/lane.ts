import type { Review } from "../access/appeal.js";
import type { ShardlineError } from "../errors.js";
import type { Ack } from "../gen/wire_pb.js";
import type { Draft } from "../protocol/statements.js";

/** Longer than a home lets any attempt live. */
export const BARRIER_MS = 60_000;

export interface Behind {
  key: string;
  salt: Uint8Array;
  lapsesMs?: bigint;
}

export interface Attempt<T extends Draft> {
  readonly number: number;
  readonly slot: Slot<T>;
  readonly link: unknown;
  readonly at: number;
  readonly dueAt: number;
  readonly expiresMs: number;
  /** The bytes that were in flight to its home, with its own. */
  readonly ahead: number;
  readonly review: Review;
}

/** An unsettled post. */
export interface Slot<T extends Draft> {
  readonly post: T;
  readonly lane: Lane<T>;
  readonly addedAt: number;
  /** A write to state that no other came just before. A program that awaits each in turn is then not slowed. */
  readonly patient?: boolean;
  /** While this is true it has no attempt, and nor have those behind it. */
  readonly waits?: () => boolean;
  /** When it last went on after the app had been told that it waits. Its age then counts afresh. */
  resumedAt?: number;
  /** Unanswered attempts, oldest first. */
  open: Attempt<T>[];
  /** The attempt whose answer it waits for. It has none while it waits for its turn. */
  flying?: Attempt<T>;
  /** An attempt that is no longer open may have been saved. */
  lost: boolean;
  /** An attempt has expired on its way. Its bridge keeps only a few payloads, so the repeat goes before other posts. */
  lapsed?: boolean;
  /** An earlier run of the program, or an earlier epoch, may have saved it. No error of this home's rules that out. */
  inheritsDoubt: boolean;
  /** When the last of the lost attempts lapses. */
  expiresMs: number;
  /** Its outcome, which is kept until the posts before it are settled too. */
  ack?: Ack;
  error?: ShardlineError;
  /** Why it waits, from when the app is told until its next attempt. */
  held?: ShardlineError;
  /** Set once it has failed. If it is in doubt, it keeps its place until it is first, and then becomes the barrier. */
  exit?: "removing" | "removed";
}

/** A refusal of its next attempt would leave open whether it is saved. */
export const inDoubt = ({ open, lost }: Slot<Draft>) => open.length > 0 || lost;

export const settled = ({ ack, error }: Slot<Draft>) => ack !== undefined || error !== undefined;

/** Drops a flight's attempts before the first that is awaited and later than a given one, and returns that. */
export function oldest<T extends Draft>(flight: Attempt<T>[], after: number): Attempt<T> | undefined {
  while (flight[0] && (flight[0].slot.flying !== flight[0] || flight[0].number <= after)) flight.shift();
  return flight[0];
}

/** Posts with the same name keep their order. One that is held back must delay no write to state, and no other user. */
export const laneNameOf = ({ channel, keyed, as }: Draft) => JSON.stringify([channel, !!keyed, as]);

/** One channel's unsettled posts, or its writes. The first few of them are in flight. */
export class Lane<T extends Draft> {
  readonly slots: Slot<T>[] = [];
  sent = 0;
  inTurn = false;
  /** The first attempt that has not been given up. */
  trustsFrom = 0;
  /** After a setback it rests, and then has no more than `most` in flight, which each saved post raises by `step`. */
  restsUntil = 0;
  most = Infinity;
  step = 0;
  /** The post whose refusal it rests for. */
  refused?: Slot<T>;
  /**
   * A failed post of which an attempt may still be on its way. It must not land after its successors. Only time
   * lifts it, since a successor's ack may be that of a repeat, which passes no barrier.
   */
  barrier?: Behind;
  barredUntil = 0;

  readonly channel: string;
  readonly name: string;

  constructor(first: Draft) {
    [this.channel, this.name] = [first.channel, laneNameOf(first)];
  }

  /** The post whose turn it would be. None passes one that has an error, which a restart would send again. */
  get next(): Slot<T> | undefined {
    const slot = this.slots[this.sent];
    const blocked = slot?.error ?? this.slots[this.sent - 1]?.error;
    return this.restsUntil === 0 && this.sent < this.most && !blocked && !slot?.waits?.() ? slot : undefined;
  }

  drop(at: number): void {
    const [slot] = this.slots.splice(at, 1);
    if (at < this.sent) this.sent--;
    if (slot === this.refused) this.wake();
  }

  wake(): void {
    [this.restsUntil, this.refused] = [0, undefined];
  }

  /**
   * Puts the deletions from a place on before the posts, and reports whether any has moved. It waits until none
   * of them is in doubt, since an attempt that is behind a deletion could then overtake the post before that.
   */
  putDeletionsFirst(from: number): boolean {
    const rest = this.slots.slice(from);
    const deletions = rest.filter(({ post }) => post.deletion);
    if (deletions.length === 0 || rest[0]?.post.deletion || rest.some((slot) => inDoubt(slot) || settled(slot)))
      return false;
    this.slots.splice(from, Infinity, ...deletions, ...rest.filter(({ post }) => !post.deletion));
    return true;
  }

  /** Keeps later posts behind one that leaves in doubt. */
  bar({ post, expiresMs }: Slot<T>, now: number): void {
    const lapsesMs = BigInt(Math.max(expiresMs, Number(this.barrier?.lapsesMs ?? 0)));
    // Without a lost attempt of this run there is nothing to wait for. The home turns away those of earlier runs.
    if (lapsesMs > 0n)
      [this.barrier, this.barredUntil] = [{ key: post.key, salt: post.salt, lapsesMs }, now + BARRIER_MS];
  }

  /** What the next attempt may only be saved behind. */
  get behind(): Behind | undefined {
    for (let at = this.sent - 1, slot = this.slots[at]; slot; slot = this.slots[--at]) {
      // A repeat has saved nothing with its salt.
      if (!slot.ack) return { key: slot.post.key, salt: slot.post.salt };
    }
    return this.barrier;
  }
}
