import { Backoff, RETRY_MS } from "./backoff.js";
import { fromProblem, ShardlineError } from "./errors.js";
import { type Ack, Code } from "./gen/wire_pb.js";
import { type Pace, weightOf } from "./pace.js";
import type { Draft } from "./statements.js";

/** Long enough for a large post on a slow link, and within the 30 s that a home allows. */
const ATTEMPT_LIFE_MS = 15_000;
/** Hedges are this far apart at most, as the Go peer's are, besides the time that a slow link needs for the post. */
const LONGEST_HEDGE_MS = 1500;
const SLOW_LINK_BYTES_PER_MS = 16;
/** How long a stall gets quick hedges, which outlasts an election at round trips of 300 ms. */
const QUICK_MS = 3500;
/** A post that has stood in line this long, besides the path's time, may be late. A Go peer would refuse it. */
const HELD_MS = 1000;
const MAX_FLIGHT = 128;
/** A home that cannot take an attempt says so within this, besides the round trips. */
const TURNED_AWAY_MS = 150;
/** A post's oldest unanswered attempts are forgotten beyond this many. */
const MAX_OPEN_ATTEMPTS = 32;

export interface Behind {
  key: string;
  salt: Uint8Array;
  lapsesMs?: bigint;
}

export interface Moment {
  now: number;
  networkMs: number;
  rttMs: number;
}

/** The terms on which the home may save an attempt. */
export interface Terms {
  epoch: number;
  expiresMs: bigint;
  behind?: Behind;
}

/** What a pipeline has decided. */
export interface Decisions<T> {
  /** Sends one attempt, and returns its number. */
  attempt(post: T, terms: Terms, viaStandby: boolean): bigint;
  forget(attempt: bigint): void;
  saved(post: T, ack: Ack): void;
  waiting(post: T, error: ShardlineError): void;
  failed(post: T, error: ShardlineError, maybeSaved: boolean): void;
}

/** One pass over the posts, from the oldest on, over one link. */
interface Round {
  readonly viaStandby: boolean;
}

interface Slot<T> {
  readonly post: T;
  /** Unanswered attempts. */
  readonly open: Map<bigint, { round: Round; at: number }>;
  /** Some attempt that is no longer open may have been saved. */
  uncertain: boolean;
  expiresMs: number;
  ack?: Ack;
  /** When the first tick saw it, or its last wait ended. */
  since?: number;
  /** Why it waits, from when the app is told until its next attempt. */
  held?: ShardlineError;
}

/** An attempt of this run of the program may have been saved. */
const inDoubt = ({ open, uncertain, expiresMs }: Slot<unknown>) => open.size > 0 || (uncertain && expiresMs > 0);

/**
 * One channel's unsettled posts. Each attempt names the post before it, so the home saves them in
 * order whatever is lost or repeated, and any setback simply starts a new round from the oldest.
 * It does no IO.
 */
export class Pipeline<T extends Draft> {
  private readonly slots: Slot<T>[] = [];
  private readonly backoff: Backoff;
  private round: Round = { viaStandby: false };
  /** How many slots this round has attempted, and how many it may. */
  private sent = 0;
  private flight = MAX_FLIGHT;
  /** The last setback was a refusal, after which the flight grows step by step. Else the pace alone limits it. */
  private refused = false;
  /** The round follows a problem that was no refusal, and its first post tries the way for the rest. */
  private scouting = false;
  /** Since the last saved post, an attempt has been lost with its leader. Only once may that widen what follows a scout. */
  private election?: "unused" | "used";
  /** The weight that has gone behind a scout which is still unanswered. */
  following = 0;
  /** Above 0 while the channel is stalled. */
  private hedges = 0;
  /** When the present stall began. It outlasts a change of primary, whose failure may have begun an election. */
  private stalledAt?: number;
  private progressAt = 0;
  /** The home's group time less network time. */
  private skewMs = 0;
  /** A failed post of which an attempt may still be on its way. It must not land after its successors. */
  private barrier?: Behind;

  constructor(
    private readonly out: Decisions<T>,
    private readonly pace: Pace,
    private epoch: number,
    random?: () => number,
  ) {
    this.backoff = new Backoff(RETRY_MS, random);
  }

  get empty(): boolean {
    return this.slots.length === 0 && !this.barrier;
  }

  /** The weight in flight. A stalled channel's does not count, or it would hold the others back. */
  get flying(): number {
    return this.hedges > 0 ? 0 : this.weightOfFirst(this.sent);
  }

  /** `restored`: an earlier run of the program may have sent it. */
  push(post: T, restored: boolean): void {
    this.slots.push({ post, open: new Map(), uncertain: restored, expiresMs: 0 });
  }

  /** The primary has changed. */
  restart(): void {
    this.hedges = 0;
    this.newRound(MAX_FLIGHT, false);
  }

  /** A forced home may have lost what it had saved, so no answer from an earlier epoch settles anything. */
  enterEpoch(epoch: number): void {
    if (epoch === this.epoch) return;
    this.epoch = epoch;
    this.barrier = undefined;
    for (const slot of this.slots) {
      slot.uncertain ||= slot.ack !== undefined;
      slot.ack = undefined;
      this.forgetAllBut(slot, 0);
    }
    this.backoff.reset();
    this.restart();
  }

  tick({ now, networkMs, rttMs }: Moment): void {
    this.holdNew(now);
    if (this.sent > 0) this.hedge(now, rttMs);
    if (this.sent > 0) this.followScout(now, rttMs);
    if (now >= this.backoff.notBefore) this.fill(now, networkMs);
    this.holdLate(now, rttMs);
  }

  takeAck(ack: Ack, { now, networkMs, rttMs }: Moment, savingMs = 0): void {
    const slot = this.slots.find(({ open }) => open.has(ack.attempt));
    const made = slot?.open.get(ack.attempt);
    if (!slot || !made) return;
    const current = made.round === this.round;
    slot.open.delete(ack.attempt);
    this.out.forget(ack.attempt);
    if (!ack.problem) {
      slot.ack = ack;
      this.pace.saved(weightOf(slot.post.payload), now - made.at, savingMs, now, rttMs);
      if (!current) this.resume(made.round);
      this.popSaved(now);
      return;
    }
    const { code } = ack.problem;
    const error = fromProblem(ack.problem);
    const oldest = slot === this.slots[0];
    if (code === Code.UNKNOWN) {
      slot.uncertain = true;
      // The leader has changed or is gone, so the next attempt may well be lost.
      this.stalledAt ??= now;
      this.election ??= "unused";
    }
    if (error.code === "overloaded") this.election &&= "used";
    if (code === Code.EXPIRED && ack.timeMs > 0n) this.skewMs = Number(ack.timeMs) - networkMs;
    if (oldest && !error.transient) {
      this.popFailed(slot, error, now);
    } else if (!slot.ack && (current || (oldest && error.code === "overloaded"))) {
      this.refused = error.code === "overloaded";
      if (this.refused) this.hold(this.slots.indexOf(slot), error);
      // A bridge that cannot reach the home may be alone in that.
      const elsewhere = code === Code.UNAVAILABLE || code === Code.DRAINING;
      if (elsewhere) this.hedges ||= 1;
      else if (code !== Code.UNKNOWN) this.pace.setBack();
      if (this.refused && error.retryAfterMs > 0) this.backoff.heed(now, error.retryAfterMs);
      else this.backoff.fail(now, error.retryAfterMs);
      this.newRound(1, this.round.viaStandby !== elsewhere);
      this.scouting = !this.refused;
    }
  }

  private fill(now: number, networkMs: number): void {
    if (this.sent === 0) this.progressAt = now;
    for (let slot = this.slots[this.sent]; slot; slot = this.slots[++this.sent]) {
      const needsRoom = this.hedges === 0 && this.following === 0 && (slot.held || !inDoubt(slot));
      if (this.sent >= this.flight || (needsRoom && !this.pace.hasRoom)) break;
      this.pace.flying += weightOf(slot.post.payload);
      if (!slot.ack) this.attempt(slot, now, Math.round(networkMs + this.skewMs + ATTEMPT_LIFE_MS));
    }
  }

  /** Tells the app that a post waits, and with it all those that can only be saved behind it. */
  private hold(first: number, error: ShardlineError): void {
    for (const slot of this.slots.slice(first)) {
      if (slot.held || slot.ack) continue;
      slot.held = error;
      this.out.waiting(slot.post, error);
    }
  }

  private holdNew(now: number): void {
    let first = this.slots.length;
    for (let slot = this.slots[first - 1]; slot && slot.since === undefined; slot = this.slots[--first - 1]) {
      slot.since = now;
    }
    const error = this.slots[first - 1]?.held;
    if (error) this.hold(first, error);
  }

  /** Leaves out the posts in doubt and a stalled channel's oldest, which are being repeated. */
  private holdLate(now: number, rttMs: number): void {
    let first = Math.max(this.sent, Math.min(this.hedges, 1));
    let slot = this.slots[first];
    while (slot && !slot.held && (slot.ack || inDoubt(slot))) slot = this.slots[++first];
    if (!slot || slot.held || now - (slot.since ?? now) < HELD_MS + this.pace.pathMs(rttMs)) return;
    this.hold(first, new ShardlineError("unavailable", "the bridges have yet to answer earlier posts", HELD_MS));
  }

  /**
   * Starts a round on the other link if the channel has stalled. Attempts are lost until a bridge hears
   * of the next leader, so one that waited for each answer would miss that moment by as long. A handful
   * of posts therefore go again quickly and all together, and of more only the oldest goes, ever more slowly.
   */
  private hedge(now: number, rttMs: number): void {
    const firstMs = this.pace.patienceMs(now);
    const uploadMs = (this.slots[0]?.post.payload.length ?? 0) / SLOW_LINK_BYTES_PER_MS;
    const patienceMs = Math.min(firstMs * 2 ** this.hedges, LONGEST_HEDGE_MS + uploadMs);
    const overdue = now - this.progressAt > patienceMs + this.pace.pathMs(rttMs);
    if (overdue || this.hedges > 0) this.stalledAt ??= now;
    const recent = this.stalledAt !== undefined && now - this.stalledAt < QUICK_MS;
    const due = recent && !this.refused && now - this.progressAt >= firstMs / 2;
    const quick = due && this.pace.affordHedge(this.weightOfFirst(MAX_FLIGHT), now);
    if (!overdue && !quick) return;
    // A home that stays silent must not keep the other channels' window shut.
    if (this.hedges === 0) this.pace.stalled(rttMs);
    if (overdue || this.hedges === 0) this.hedges++;
    this.newRound(quick ? this.slots.length : 1, !this.round.viaStandby);
  }

  /**
   * A scout that is not turned away is being saved. On slow disks the rest cannot wait for that. After an
   * election there is time for only one such answer, so they do not wait for it to widen the window either.
   */
  private followScout(now: number, rttMs: number): void {
    const urgent = this.election === "unused";
    if (!(this.scouting || urgent) || now - this.progressAt < TURNED_AWAY_MS + this.pace.pathMs(rttMs)) return;
    const limit = urgent ? this.pace.stretchedLimit : this.pace.limit;
    this.scouting = false;
    this.election &&= "used";
    for (const { post } of this.slots.slice(this.flight, MAX_FLIGHT)) {
      if (this.pace.following >= limit) break;
      this.flight++;
      this.following += weightOf(post.payload);
      this.pace.following += weightOf(post.payload);
    }
  }

  private weightOfFirst(count: number): number {
    return this.slots.slice(0, count).reduce((sum, { post }) => sum + weightOf(post.payload), 0);
  }

  private attempt(slot: Slot<T>, at: number, expiresMs: number): void {
    const { round } = this;
    const before = this.slots[this.sent - 1]?.post;
    const behind = before ? { key: before.key, salt: before.salt } : this.barrier;
    if (slot.held) slot.since = at;
    slot.held = undefined;
    slot.expiresMs = Math.max(slot.expiresMs, expiresMs);
    const terms = { epoch: this.epoch, expiresMs: BigInt(expiresMs), behind };
    slot.open.set(this.out.attempt(slot.post, terms, round.viaStandby), { round, at });
    this.forgetAllBut(slot, MAX_OPEN_ATTEMPTS);
  }

  private forgetAllBut(slot: Slot<T>, newest: number): void {
    for (const attempt of slot.open.keys()) {
      if (slot.open.size <= newest) break;
      slot.open.delete(attempt);
      slot.uncertain = true;
      this.out.forget(attempt);
    }
  }

  /** A round that was given up has saved a post, so its other attempts are queued and not lost. */
  private resume(round: Round): void {
    const inRound = ({ ack, open }: Slot<T>) => ack || [...open.values()].some((made) => made.round === round);
    const first = this.slots.findIndex((slot) => !inRound(slot));
    this.round = round;
    this.sent = first < 0 ? this.slots.length : first;
  }

  private newRound(flight: number, viaStandby = this.round.viaStandby): void {
    this.round = { viaStandby };
    this.sent = 0;
    this.flight = flight;
    this.scouting = false;
    this.following = 0;
  }

  private pop(): void {
    for (const attempt of this.slots.shift()?.open.keys() ?? []) this.out.forget(attempt);
    this.sent = Math.max(this.sent - 1, 0);
  }

  private popSaved(now: number): void {
    for (let slot = this.slots[0]; slot?.ack; slot = this.slots[0]) {
      this.pop();
      this.barrier = undefined;
      this.flight = this.refused && this.hedges === 0 ? Math.min(this.flight + 1, MAX_FLIGHT) : MAX_FLIGHT;
      this.hedges = this.following = this.backoff.failures = 0;
      this.stalledAt = undefined;
      this.election = undefined;
      this.progressAt = now;
      this.out.saved(slot.post, slot.ack);
    }
  }

  private popFailed(slot: Slot<T>, error: ShardlineError, now: number): void {
    // While its key names another payload, no attempt can save this one.
    const maybeSaved = error.code !== "key_reused" && (slot.uncertain || slot.open.size > 0);
    if (maybeSaved) {
      const { key, salt } = slot.post;
      this.barrier = { key, salt, lapsesMs: BigInt(Math.max(slot.expiresMs, Number(this.barrier?.lapsesMs ?? 0))) };
    }
    this.pop();
    this.newRound(1);
    this.out.failed(slot.post, error, maybeSaved);
    this.popSaved(now);
  }
}
