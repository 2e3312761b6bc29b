import type { Review } from "./appeal.js";
import { randomBytes, view } from "./bytes.js";
import type { ShardlineError } from "./errors.js";
import type { Ack } from "./gen/wire_pb.js";
import { Home } from "./home.js";
import { type Attempt, type Behind, Lane } from "./lane.js";
import type { Draft } from "./statements.js";

/** The terms on which the home may save an attempt. */
export interface Terms {
  attempt: bigint;
  epoch: number;
  expiresMs: bigint;
  inDoubt: boolean;
  behind?: Behind;
  /** With these the home keeps the attempts of the user's earlier runs from landing behind this run's posts. */
  boot: bigint;
  ageMs: bigint;
  madeMs: bigint;
}

/** What a sender needs to know of the bridges at one moment. It only compares links. */
export interface Moment<L> {
  now: number;
  networkMs: number;
  rttMs: number;
  primary?: L;
  standby?: L;
  /** Until when a large frame counts as still on its way to a bridge. */
  uploadingUntil: number;
}

/** What a sender has decided. */
export interface Decisions<T, L> {
  /** Sends one attempt, and returns what its problems are to pass through. */
  attempt(post: T, terms: Terms, link: L): Review;
  saved(post: T, ack: Ack): void;
  waiting(post: T, error: ShardlineError): void;
  failed(post: T, error: ShardlineError, maybeSaved: boolean): void;
}

export type HomeOf = (channel: string) => { shard: number; epoch: number };

/**
 * Makes attempts until each post is saved or fails. Each attempt names the post before it, so the home
 * saves a channel's posts in order whatever is lost or repeated. It does no IO.
 *
 * The Go peer's outbox is the same machine, and both must replay its transcripts. They differ in how
 * a post ends: where that one refuses a send or gives it up, this one tells the app and goes on.
 */
export class Sender<T extends Draft, L> {
  /** Those that await an answer. */
  readonly attempts = new Map<number, Attempt<T>>();
  lastAttempt = 0;
  /** Names this run of the program, whose first attempt was at `beganAt`. */
  readonly boot = view(randomBytes(8)).getBigUint64(0);
  beganAt?: number;
  /** The bytes in flight to all homes. */
  flying = 0;
  private readonly homes = new Map<number, Home<T, L>>();

  constructor(
    readonly out: Decisions<T, L>,
    private readonly homeOf: HomeOf,
  ) {}

  /** `restored`: an earlier run of the program may have sent it. */
  push(post: T, restored: boolean, now: number): void {
    const home = this.homeFor(post.channel);
    const lane = home.lanes.get(post.channel) ?? new Lane(post.channel);
    lane.slots.push({ post, lane, addedAt: now, open: [], lost: false, restored, expiresMs: 0 });
    home.adopt(lane);
  }

  withdraw(post: T, error: ShardlineError, now: number): void {
    this.homeFor(post.channel).withdraw(post, error, now);
  }

  /** Follows a new map. A forced home may have lost what it had saved, so no answer from an earlier epoch settles anything. */
  moveLanes(): void {
    const lanes = [...this.homes.values()].flatMap((home) => [...home.lanes.values()].map((lane) => ({ home, lane })));
    for (const { home, lane } of lanes) {
      const next = this.homeFor(lane.channel);
      if (next === home) continue;
      home.release(lane);
      next.adopt(lane);
    }
  }

  tick(moment: Moment<L>): void {
    for (const home of this.homes.values()) if (home.lanes.size > 0) home.tick(moment);
  }

  /** Takes the answer to an attempt, or the word that it is held. A tick must follow. */
  takeAck(ack: Ack, moment: Moment<L>): void {
    const made = this.attempts.get(Number(ack.attempt));
    if (made) this.homeFor(made.slot.post.channel).take(made, ack, moment);
  }

  /** The bytes in flight to the homes that are stalled. */
  get scouting(): number {
    return [...this.homes.values()].reduce((sum, home) => sum + home.scouting, 0);
  }

  /** Stops waiting for an attempt's answer. */
  close(made: Attempt<T>, maybeSaved: boolean): void {
    this.attempts.delete(made.number);
    made.slot.open = made.slot.open.filter((other) => other !== made);
    if (maybeSaved) [made.slot.lost, made.slot.expiresMs] = [true, Math.max(made.slot.expiresMs, made.expiresMs)];
  }

  private homeFor(channel: string): Home<T, L> {
    const { shard, epoch } = this.homeOf(channel);
    let home = this.homes.get(shard);
    if (home?.epoch !== epoch) {
      home = new Home(this, epoch);
      this.homes.set(shard, home);
    }
    return home;
  }
}
