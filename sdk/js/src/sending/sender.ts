import { LATE_MS } from "../connection/timing.js";
import type { ShardlineError } from "../errors.js";
import type { Ack } from "../gen/wire_pb.js";
import type { Draft } from "../protocol/statements.js";
import { randomBytes, view } from "../util/bytes.js";
import type { Decisions, Moment } from "./decisions.js";
import { Home, type Traffic } from "./home.js";
import { type Attempt, inDoubt, Lane, laneNameOf } from "./lane.js";
import { bytesOf, FARTHEST_MS, LEAST_FLIGHT_BYTES, MAX_WINDOW_BYTES } from "./pace.js";

/** Keeps the attempts to all homes inside a bridge's bound for a link. */
const ALL_FLIGHT_BYTES = 2 * MAX_WINDOW_BYTES;

/** A leader can get a map this much later than the client. */
const MAP_SPREAD_MS = 2000;

/** A write is patient unless another has begun within this. */
const WRITE_GAP_MS = 1000;

export type HomeOf = (channel: string) => { shard: number; epoch: number };

/**
 * Makes attempts until each post is saved or fails. Each attempt names the post before it, so the home
 * saves a channel's posts in order whatever is lost or repeated. It does no IO.
 *
 * The Go peer's outbox is the same machine, and both must replay its transcripts. They differ in how
 * a post ends: where that one refuses a send or gives it up, this one tells the app and goes on.
 */
export class Sender<T extends Draft, L> implements Traffic<T, L> {
  /** Those that await an answer. */
  readonly attempts = new Map<number, Attempt<T>>();
  lastAttempt = 0;
  /** Names this run of the program, whose first attempt was at `beganAt`. */
  readonly boot = view(randomBytes(8)).getBigUint64(0);
  beganAt?: number;
  /** The bytes in flight to all homes. */
  flying = 0;
  /** The least round trip to the bridge since there was last nothing to send. A queue lengthens the present one. */
  distanceMs = FARTHEST_MS;
  private readonly homes = new Map<number, Home<T, L>>();
  /** Counts the turns at the links, and whether a home has been denied one in this tick. */
  private turns = 0;
  private crowded = false;
  private writingUntil = -Infinity;
  /** The last large attempt of which there was word. Later ones may have been queued behind it. */
  private passed = { number: 0, at: 0 };
  /** The lanes that the last map has woken. Their leader may have refused them again by the old one. */
  private woken?: { lanes: Lane<T>[]; at?: number };

  constructor(
    readonly out: Decisions<T, L>,
    private readonly homeOf: HomeOf,
  ) {}

  /** `restored`: an earlier run of the program may have sent it. */
  push(post: T, restored: boolean, now: number, waits?: () => boolean): void {
    const home = this.homeFor(post.channel);
    const lane = home.lanes.get(laneNameOf(post)) ?? new Lane(post);
    const patient = !!post.keyed && now >= this.writingUntil;
    if (post.keyed) this.writingUntil = now + WRITE_GAP_MS;
    lane.slots.push({
      post,
      lane,
      addedAt: now,
      patient,
      waits,
      open: [],
      lost: false,
      inheritsDoubt: restored,
      expiresMs: 0,
    });
    home.adopt(lane);
  }

  withdraw(post: T, error: ShardlineError, now: number): void {
    this.homeFor(post.channel).withdraw(post, error, now);
  }

  /** By an attempt of this run. */
  mayHaveSaved(post: T): boolean {
    const slot = this.homeFor(post.channel).slotOf(post);
    return !!slot && inDoubt(slot);
  }

  dismiss(post: T, now: number): boolean {
    return this.homeFor(post.channel).dismiss(post, now);
  }

  removed(post: T, now: number): void {
    this.homeFor(post.channel).removed(post, now);
  }

  /** Follows a new map. A forced home may have lost what it had saved, so no answer from an earlier epoch settles anything. */
  moveLanes(): void {
    const lanes = [...this.homes.values()].flatMap((home) => [...home.lanes.values()].map((lane) => ({ home, lane })));
    this.woken = { lanes: lanes.map(({ lane }) => lane).filter(({ refused }) => refused) };
    for (const { home, lane } of lanes) {
      const next = this.homeFor(lane.channel);
      home.retryRefused(lane);
      if (next === home) continue;
      home.release(lane);
      next.adopt(lane);
    }
  }

  private retryWoken(now: number): void {
    if (!this.woken) return;
    this.woken.at ??= now;
    if (now - this.woken.at < MAP_SPREAD_MS) return;
    for (const lane of this.woken.lanes) {
      const home = this.homeFor(lane.channel);
      if (home.lanes.get(lane.name) === lane) home.retryRefused(lane);
    }
    this.woken = undefined;
  }

  tick(moment: Moment<L>): void {
    this.retryWoken(moment.now);
    const busy = [...this.homes.values()].filter((home) => home.lanes.size > 0);
    this.crowded = false;
    if (busy.length === 0 || moment.primary === undefined) this.distanceMs = FARTHEST_MS;
    else this.distanceMs = Math.min(this.distanceMs, moment.rttMs);
    for (const home of busy.sort((a, b) => a.lastTurn - b.lastTurn)) home.tick(moment);
  }

  /**
   * Whether a home may have more than a few posts in flight. What it has there already counts against
   * it only while another waits or the upload is slow, since its own pace bounds that.
   */
  takeTurn(home: Home<T, L>, link: L, { roomOn }: Moment<L>): boolean {
    const fits = this.flying < ALL_FLIGHT_BYTES || this.flying - this.scouting < ALL_FLIGHT_BYTES;
    if (!fits || roomOn(link, this.crowded ? 0 : home.flying) <= 0) {
      this.crowded = true;
      return false;
    }
    home.lastTurn = ++this.turns;
    return true;
  }

  /** Until when an attempt may have waited behind those to other homes. */
  queuedUntil(made: Attempt<T>): number {
    return made.number > this.passed.number ? this.passed.at : 0;
  }

  /** Takes the answer to an attempt, or the word that it is held. A tick must follow. */
  takeAck(ack: Ack, moment: Moment<L>): void {
    const made = this.attempts.get(Number(ack.attempt));
    if (!made) return;
    const { number, slot } = made;
    if (bytesOf(slot.post) > LEAST_FLIGHT_BYTES && number > this.passed.number)
      this.passed = { number, at: moment.now };
    this.homeFor(slot.post.channel).take(made, ack, moment);
  }

  /** A bridge has ended a link, and says that it gave no home the attempts from this one on. */
  unpassed(link: L, from: number): void {
    for (const made of this.attempts.values()) if (made.link === link && made.number >= from) this.close(made, false);
  }

  /** Whether a home has taken no post for longer than an election lasts. */
  awaitsHome(shard: number, now: number): boolean {
    return now - (this.homes.get(shard)?.stalledSince ?? now) > LATE_MS;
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
