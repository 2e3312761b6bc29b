import { ShardlineError } from "../errors.js";
import { type Ack, Code, type Problem } from "../gen/wire_pb.js";
import { fromProblem } from "../protocol/problem.js";
import type { Draft } from "../protocol/statements.js";
import { HomeClock } from "./clock.js";
import type { Decisions, Moment } from "./decisions.js";
import { conclude, type Exit, endSettled, fail } from "./ending.js";
import { type Attempt, inDoubt, type Lane, laneNameOf, oldest, type Slot, settled } from "./lane.js";
import {
  ACK_ROUND_TRIPS,
  bytesOf,
  FARTHEST_MS,
  LEAST_FLIGHT_BYTES,
  Pace,
  QUEUE_PATIENCE_MS,
  silentFrom,
} from "./pace.js";

const ATTEMPT_LIFE_MS = 15_000;
/** For a post that its link may not carry in that time. A home allows 30 s. */
const LONGEST_LIFE_MS = 28_000;
/** A post's oldest unanswered attempts are forgotten beyond this many. */
const MAX_OPEN_ATTEMPTS = 32;

/** What the homes share: the numbering of attempts, and the room on the links. */
export interface Traffic<T extends Draft, L> extends Exit<T> {
  readonly out: Decisions<T, L>;
  readonly attempts: Map<number, Attempt<T>>;
  readonly boot: bigint;
  readonly scouting: number;
  readonly distanceMs: number;
  lastAttempt: number;
  beganAt?: number;
  flying: number;
  takeTurn(home: Home<T, L>, link: L, moment: Moment<L>): boolean;
  queuedUntil(made: Attempt<T>): number;
}
/**
 * A stalled home has one post in flight, since the silence may be a queue that repeats would lengthen.
 * A far client has up to this, since the others would lose a round trip of up to FARTHEST_MS.
 */
const SCOUT_BYTES = 8 << 10;
/** How long an attempt that a leader holds is waited for. A bridge reports that leader's loss. */
const HELD_PATIENCE_MS = 3000;
/** What repeats to silent homes may take of a phone's link. */
const SCOUT_BYTES_PER_MS = 48;
/** The pause after an answer such as "no leader". */
const SETBACK_MS = 40;
const WRITE_SETBACK_MS = 500;
/** How often a post whose key is taken asks again, while another attempt can still be saved. */
const KEY_RECHECK_MS = 500;
/** How long a stall keeps its full pace, and the slowest pace, at which its end is still soon found. */
const QUICK_MS = 5000;
const LONGEST_SILENCE_MS = 1500;
/** Leaves a client that is half as far as the farthest no trust in an unanswered attempt. */
const TRUST_PER_ROUND_TRIP = (2 * LONGEST_SILENCE_MS) / FARTHEST_MS;
/** How often the posts that wait are looked at. */
const REVIEW_MS = 100;
/** A post that has waited this long for room, besides the path's time, may be late. */
const LINE_MS = 1000;
/** How many posts a lane has in flight after a setback that was no refusal. */
const WARIEST_POSTS = 8;

/** How long a post may take from the app to the log, besides the path's own time. */
const DUE_MS = 2500;
/** How long an attempt on a link that works is taken to be only queued. */
const LOST_AFTER_MS = 8000;

/** A queue has turned the attempt away for its age. */
const overdue = (problem?: Problem) => problem?.code === Code.EXPIRED && problem.retryMs > 0;
/** No answer is to be expected that would close the attempt. */
const mayBeLost = ({ link, at }: Attempt<Draft>, { now, primary, standby }: Moment<unknown>) =>
  (link !== primary && link !== standby) || now - at >= LOST_AFTER_MS;
/** The shard's upgrade is not over. Only the words tell, since the bridge may be of any earlier release. */
export const needsLevel = ({ code, detail }: Problem) =>
  code === Code.UNAVAILABLE && detail.startsWith("the send needs a feature level");
/** No leader took the attempt, or the one who did is gone. */
const leaderless = (problem?: Problem) =>
  problem && [Code.UNAVAILABLE, Code.UNKNOWN, Code.DRAINING].includes(problem.code) && !needsLevel(problem);
const slowdown = ({ since }: { since: number }, now: number) =>
  1 + 5 * Math.min(Math.floor((now - since) / QUICK_MS), 2);

/**
 * Sends to one shard in one epoch, and shares nothing with the others but the links.
 *
 * While it flows, the lanes take turns at its window. A leader answers each attempt quickly, if only
 * to say that it holds it, so silence means loss and not a queue. Then the home stalls: only its
 * oldest posts go, again and again, until a leader's word shows which link works.
 */
export class Home<T extends Draft, L> {
  readonly lanes = new Map<string, Lane<T>>();
  /** The home whose last turn at the links is the earliest goes first. */
  lastTurn = 0;
  private readonly pace = new Pace();
  private link?: unknown;
  /** `slowRounds` counts the repeats at the slowest pace, which the links take in turn. */
  private stall?: { since: number; scoutAt: number; slowRounds: number };
  /** The lanes that wait for room: those whose next post is in doubt or has lapsed, and the rest. */
  private doubts: Lane<T>[] = [];
  private turns: Lane<T>[] = [];
  /** The attempts that posts wait for, and their size. The leader holds those up to `held`, and `unheld` has the rest. */
  private flight: Attempt<T>[] = [];
  private unheld: Attempt<T>[] = [];
  flying = 0;
  private held = 0;
  /** The last word about the oldest of those. */
  private progressAt = 0;
  private reviewAt = 0;
  /** When it last had no leader, or changed its link. */
  private faultAt = 0;
  private writesOnly = false;
  private readonly clock = new HomeClock();

  constructor(
    private readonly sender: Traffic<T, L>,
    readonly epoch: number,
  ) {}

  get stalledSince(): number | undefined {
    return this.lanes.size > 0 ? this.stall?.since : undefined;
  }

  get scouting(): number {
    return this.stall ? this.flying : 0;
  }

  /** Takes a lane that is new, or has a new post. */
  adopt(lane: Lane<T>): void {
    if (this.lanes.size === 0) [this.link, this.stall, this.reviewAt] = [undefined, undefined, 0];
    this.lanes.set(lane.name, lane);
    if (lane.refused && lane.putDeletionsFirst(lane.slots.indexOf(lane.refused))) lane.wake();
    this.takeTurn(lane);
    const error = lane.slots.at(-2)?.held;
    if (error) this.hold(lane, lane.slots.length - 1, error);
  }

  /** Gives up a lane, with all that this home has said of it. */
  release(lane: Lane<T>): void {
    this.rewind(lane, 0);
    this.lanes.delete(lane.name);
    [this.doubts, this.turns] = [this.doubts.filter((l) => l !== lane), this.turns.filter((l) => l !== lane)];
    Object.assign(lane, { inTurn: false, restsUntil: 0, most: Infinity, barrier: undefined });
    for (const slot of lane.slots) {
      slot.lost ||= slot.ack !== undefined;
      // An error stays, since later posts may have been saved past it.
      slot.ack = undefined;
      for (const made of slot.open) this.sender.close(made, true);
      slot.inheritsDoubt ||= slot.lost;
    }
  }

  /** A new map may have lifted the limit for which a lane rests. */
  retryRefused(lane: Lane<T>): void {
    if (lane.refused) lane.wake();
    this.takeTurn(lane);
  }

  /** Fails a post wherever it stands in its lane, unless it is known to be saved. */
  withdraw(post: T, error: ShardlineError, now: number): void {
    const slot = this.slotOf(post);
    if (!slot || slot.ack || slot.exit) return;
    this.rewind(slot.lane, slot.lane.slots.indexOf(slot));
    fail(this.sender, slot, error);
    this.popSettled(slot.lane, now);
  }

  /** Takes out a post that needs no saving, unless it has an outcome. */
  dismiss(post: T, now: number): boolean {
    const slot = this.slotOf(post);
    if (!slot || settled(slot)) return false;
    const at = slot.lane.slots.indexOf(slot);
    this.rewind(slot.lane, at);
    for (const made of slot.open) this.sender.close(made, true);
    slot.lane.drop(at);
    this.popSettled(slot.lane, now);
    return true;
  }

  /** A post that has failed is out of the storage, so those behind it go on. */
  removed(post: T, now: number): void {
    const slot = this.slotOf(post);
    if (!slot) return;
    const at = slot.lane.slots.indexOf(slot);
    slot.exit = "removed";
    if (at > 0 && !slot.lost) slot.lane.drop(at);
    this.popSettled(slot.lane, now);
  }

  tick(moment: Moment<L>): void {
    const { now, primary, standby } = moment;
    const { stall } = this;
    // A post does not wait out the pause of the writes before it.
    if (stall && this.writesOnly && !moment.writesOnly) stall.scoutAt = now;
    this.writesOnly = !!moment.writesOnly;
    if (this.link === undefined || (this.link !== primary && this.link !== standby)) {
      if (this.link !== undefined) this.restart(undefined, this.sender.lastAttempt + 1);
      [this.link, this.stall, this.faultAt] = [primary, undefined, now];
    }
    if (primary === undefined) {
      this.pace.expectCrowd(now);
      return;
    }
    this.pace.start(this.sender.distanceMs);
    if (now >= this.reviewAt) {
      this.reviewAt = now + REVIEW_MS;
      for (const lane of this.lanes.values()) this.review(lane, moment);
    }
    if (now >= this.resendAt(moment)) this.scout(moment);
    this.fill(moment);
    // All that fits has gone over a new link, in case the old one was at fault. But the home may be.
    if (stall && !this.stall && this.flying > 0) this.stall = { ...stall, scoutAt: now + this.patienceMs(now) };
  }

  /** Handles a word about an attempt. */
  take(made: Attempt<T>, word: Ack, moment: Moment<L>): void {
    // Only this client's own clock can show that a post was really late.
    const misjudged = word.problem && overdue(word.problem) && moment.now < made.dueAt ? word.problem : undefined;
    const ack = misjudged ? { ...word, window: 0, problem: { ...misjudged, retryMs: 0 } } : word;
    const { slot } = made;
    const { lane } = slot;
    const problem = ack.problem && made.review(ack.problem, ack.term > 0n);
    const awaited = made === slot.flying || (slot.flying && this.stall && made.number >= lane.trustsFrom);
    if (!ack.held) this.sender.close(made, problem?.code === Code.UNKNOWN);
    if (!problem || problem.code === Code.EXPIRED) this.clock.correct(Number(ack.timeMs), made.at, moment);
    if (!leaderless(problem) && (ack.term > 0n || !problem || overdue(problem))) this.hear(made, ack, moment);
    if (ack.held || slot.ack) return;
    slot.lapsed = problem?.code === Code.EXPIRED && !overdue(problem) && ack.timeMs > made.expiresMs;
    if (slot.lapsed) this.lastTurn = -1;
    // A key that lasts holds for every attempt that was made before the answer's time.
    const lastsMs = problem?.keyLasts && ack.timeMs ? ATTEMPT_LIFE_MS : 0;
    const holdsMs = (Number(ack.timeMs) || this.clock.at(made.at, moment)) + lastsMs;
    if (!problem || conclude(this.sender, slot, problem, holdsMs)) {
      [slot.ack, slot.error] = problem ? [undefined, fromProblem(problem)] : [ack, undefined];
      this.land(slot);
      // Were each reused key to wait until it is first, each would cost the posts behind it a round trip.
      if (slot.error && problem?.code === Code.KEY_REUSED) fail(this.sender, slot, slot.error);
      this.popSettled(lane, moment.now);
    } else if (slot.error) {
      return;
    } else if (problem.code === Code.OVERLOADED || problem.code === Code.DISK_FULL || needsLevel(problem)) {
      if (awaited || !inDoubt(slot)) this.refuse(slot, problem, moment.now);
    } else if (overdue(problem) && !inDoubt(slot)) {
      this.refuse(slot, { ...problem, code: Code.OVERLOADED }, moment.now);
    } else if (awaited && leaderless(problem)) {
      this.setBack(moment.now, problem.retryMs);
    } else if (awaited) {
      const hintMs = problem.code === Code.KEY_REUSED ? KEY_RECHECK_MS : problem.retryMs;
      this.rest(lane, 0, moment.now + Math.min(Math.max(hintMs, SETBACK_MS), 1000), WARIEST_POSTS, Infinity);
    }
  }

  slotOf(post: T): Slot<T> | undefined {
    return this.lanes.get(laneNameOf(post))?.slots.find((slot) => slot.post === post);
  }

  private takeTurn(lane: Lane<T>): void {
    const { next } = lane;
    if (!next || lane.inTurn) return;
    lane.inTurn = true;
    (inDoubt(next) || next.lapsed ? this.doubts : this.turns).push(lane);
  }

  /** Taking the links in turn from the start would spend every other round of a stall on the one that is broken. */
  private routes({ primary, standby }: Moment<L>): L[] {
    const { stall } = this;
    const links = [primary, standby].filter((link): link is L => link !== undefined && (link === this.link || !!stall));
    return stall?.slowRounds ? links.filter((_, i) => i === stall.slowRounds % links.length) : links;
  }

  /** A post in doubt passes the home's window. A refusal would settle nothing, so waiting would only make it late. */
  private hasRoom({ now }: Moment<L>, doubted: boolean): boolean {
    let room = doubted ? this.pace.limit : this.pace.window(now);
    if (this.stall) room = Math.min(room, 1 + (SCOUT_BYTES * this.sender.distanceMs) / FARTHEST_MS);
    return this.flying < room;
  }

  /** Each home may have a few posts in flight. For more they take turns at the links. */
  private takeRoom({ post }: Slot<T>, moment: Moment<L>): boolean {
    const { now, primary, standby } = moment;
    if (this.flying + bytesOf(post) <= LEAST_FLIGHT_BYTES) return true;
    const link = !this.stall && this.link === standby ? standby : primary;
    if (link !== undefined && this.sender.takeTurn(this, link, moment)) return true;
    // The wait for a turn is not the home's silence.
    if (this.stall && this.flying === 0) this.stall.scoutAt = now + this.patienceMs(now);
    return false;
  }

  private fill(moment: Moment<L>): void {
    while (this.hasRoom(moment, this.doubts.length > 0)) {
      const line = this.doubts.length > 0 ? this.doubts : this.turns;
      const lane = line[0];
      const slot = lane?.next;
      if (!lane || (slot && !settled(slot) && !this.takeRoom(slot, moment))) return;
      line.shift();
      lane.inTurn = false;
      if (!slot) continue;
      if (!settled(slot)) this.launch(slot, moment);
      lane.sent++;
      this.takeTurn(lane);
    }
  }

  private launch(slot: Slot<T>, moment: Moment<L>): void {
    this.flying += bytesOf(slot.post);
    this.sender.flying += bytesOf(slot.post);
    if (slot.held) slot.resumedAt = moment.now;
    slot.held = undefined;
    slot.flying = slot.open.find(({ link, number }) => link === this.link && number >= slot.lane.trustsFrom);
    slot.flying ??= this.stillQueued(slot, moment);
    const doubted = inDoubt(slot);
    for (const link of slot.flying ? [] : this.routes(moment)) {
      slot.flying = this.stillTrusted(slot, link, moment) ?? this.attempt(slot, link, doubted, moment);
      slot.lane.trustsFrom = Math.min(slot.lane.trustsFrom, slot.flying.number);
    }
    if (slot.flying) for (const list of [this.flight, this.unheld]) list.push(slot.flying);
  }

  /**
   * A post's unanswered attempt on a link, while a repeat there would gain little. A bridge reports what it
   * has lost with a leader, a round trip later. And if the silence is a queue, a crowd's repeats keep it full.
   */
  private stillTrusted(slot: Slot<T>, link: L, { now }: Moment<L>): Attempt<T> | undefined {
    const since = this.stall?.since ?? -Infinity;
    if (now - since >= QUICK_MS) return undefined;
    const trustMs = LONGEST_SILENCE_MS - TRUST_PER_ROUND_TRIP * this.sender.distanceMs;
    // A repeat would queue behind the rest of a burst, however old that is.
    const from = slot.lane.slots[slot.lane.sent + 1]?.open.length ? since : -Infinity;
    return slot.open.filter((made) => made.link === link && now - Math.max(made.at, from) < trustMs).at(-1);
  }

  /** A post's attempt that waits in a queue of which a window has told. A repeat would only lengthen that. */
  private stillQueued(slot: Slot<T>, moment: Moment<L>): Attempt<T> | undefined {
    if (moment.now >= this.pace.grantedUntil) return undefined;
    return slot.open.find((made) => !mayBeLost(made, moment) && made.at >= this.faultAt);
  }

  private attempt(slot: Slot<T>, link: L, doubted: boolean, moment: Moment<L>): Attempt<T> {
    const { now, crossingMs } = moment;
    const number = ++this.sender.lastAttempt;
    const madeMs = this.clock.at(now, moment);
    const pathMs = ACK_ROUND_TRIPS * this.sender.distanceMs + crossingMs(link, bytesOf(slot.post));
    // The wait for a fault to pass does not count, since no refusal shortens that.
    const dueAt = Math.max(slot.resumedAt ?? slot.addedAt, this.faultAt) + DUE_MS + pathMs;
    const refusable = !slot.lost && !slot.open.some((made) => mayBeLost(made, moment));
    const dueMs = BigInt(refusable ? this.clock.at(dueAt, moment) : 0);
    const needsMs = Math.ceil(1.5 * crossingMs(link, bytesOf(slot.post)));
    const expiresMs = madeMs + Math.min(Math.max(needsMs, ATTEMPT_LIFE_MS), LONGEST_LIFE_MS);
    this.sender.beganAt ??= now;
    const run = {
      boot: this.sender.boot,
      ageMs: BigInt(Math.floor(now - this.sender.beganAt)),
      madeMs: BigInt(madeMs),
      aliveMs: BigInt(this.clock.lastToldMs),
    };
    const terms = { attempt: BigInt(number), epoch: this.epoch, expiresMs: BigInt(expiresMs), inDoubt: doubted, dueMs };
    const patient = slot.patient && !doubted;
    const review = this.sender.out.attempt(slot.post, { ...terms, ...run, patient, behind: slot.lane.behind }, link);
    const made = { number, slot, link, at: now, dueAt, expiresMs, ahead: this.flying, review };
    this.sender.attempts.set(number, made);
    if (slot.open.push(made) > MAX_OPEN_ATTEMPTS) this.sender.close(slot.open[0] ?? made, true);
    return made;
  }

  private land(slot: Slot<T>): void {
    if (!slot.flying) return;
    slot.flying = undefined;
    this.flying -= bytesOf(slot.post);
    this.sender.flying -= bytesOf(slot.post);
  }

  /** A lane's posts wait for their turns again, from one of them on. */
  private rewind(lane: Lane<T>, from: number): void {
    for (const slot of lane.slots.slice(from, lane.sent)) this.land(slot);
    lane.sent = Math.min(lane.sent, from);
    lane.trustsFrom = this.sender.lastAttempt + 1;
  }

  /** Rewinds all lanes. The attempts on a link from a given one on count as under way. */
  private restart(link: unknown, trustFrom: number): void {
    [this.link, this.doubts, this.turns, this.flight, this.unheld] = [link, [], [], [], []];
    const addedAt = (lane: Lane<T>) => lane.slots[0]?.addedAt ?? 0;
    for (const lane of [...this.lanes.values()].sort((a, b) => addedAt(a) - addedAt(b))) {
      this.rewind(lane, 0);
      [lane.trustsFrom, lane.inTurn] = [trustFrom, false];
      this.takeTurn(lane);
    }
  }

  /** Takes a leader's word. */
  private hear(made: Attempt<T>, ack: Ack, { now, rttMs, primary, standby, uploadingUntil }: Moment<L>): void {
    if (this.stall || made.number <= (oldest(this.unheld, this.held)?.number ?? Infinity)) this.progressAt = now;
    if (this.stall && (made.link === primary || made.link === standby)) {
      this.stall = undefined;
      this.restart(made.link, made.number);
    }
    this.pace.note(now, made, ack, now - Math.max(made.at, uploadingUntil) - ACK_ROUND_TRIPS * rttMs);
    if (ack.held && made.link === this.link) this.held = Math.max(this.held, made.number);
  }

  /** The home's one timer for what may be lost. */
  private resendAt({ rttMs, uploadingUntil }: Moment<L>): number {
    if (this.stall) return Math.max(this.stall.scoutAt, uploadingUntil);
    const unheld = oldest(this.unheld, this.held);
    const since = unheld
      ? Math.max(silentFrom(unheld, uploadingUntil), this.progressAt, this.sender.queuedUntil(unheld))
      : Infinity;
    const first = oldest(this.flight, 0);
    const heldUntil = first && first.number <= this.held ? first.at + HELD_PATIENCE_MS : Infinity;
    return Math.max(Math.min(since + this.patienceMs(since), heldUntil) + ACK_ROUND_TRIPS * rttMs, uploadingUntil);
  }

  /** The silence that counts as loss. */
  private patienceMs(now: number): number {
    return Math.max(this.pace.patienceMs(now), this.writesOnly ? LONGEST_SILENCE_MS : 0);
  }

  private setBack(now: number, hintMs: number): void {
    this.faultAt = now;
    this.stall ??= { since: now, scoutAt: Infinity, slowRounds: 0 };
    const leastMs = this.writesOnly ? WRITE_SETBACK_MS : 0;
    const waitMs = Math.max(SETBACK_MS * slowdown(this.stall, now), leastMs, Math.min(hintMs, 1000));
    this.stall.scoutAt = Math.min(this.stall.scoutAt, now + waitMs);
  }

  /**
   * Repeats the oldest posts. It does not wait for an answer's round trips between repeats: a bridge passes
   * attempts to a silent leader until it hears of the next, so a far client would miss that moment by as long.
   */
  private scout(moment: Moment<L>): void {
    const { now } = moment;
    this.stall ??= { since: now, scoutAt: Infinity, slowRounds: 0 };
    if (now - this.stall.since >= 2 * QUICK_MS) this.stall.slowRounds++;
    this.restart(this.link, this.sender.lastAttempt + 1);
    this.fill(moment);
    const uploadMs = Math.floor((this.sender.scouting * this.routes(moment).length) / SCOUT_BYTES_PER_MS);
    const silenceMs = Math.min(this.patienceMs(now) * slowdown(this.stall, now), LONGEST_SILENCE_MS);
    // A known queue explains twice its way there and back, and repeats would only lengthen it.
    const queuedMs = Math.min(4 * (moment.queueMs ?? 0), QUEUE_PATIENCE_MS);
    this.stall.scoutAt = now + Math.max(silenceMs, queuedMs) + uploadMs;
  }

  /** Starts a lane again later, for a problem that is its channel's alone. */
  private rest(lane: Lane<T>, from: number, until: number, most: number, step: number): void {
    this.rewind(lane, from);
    [lane.restsUntil, lane.most, lane.step] = [until, most, step];
    this.reviewAt = Math.min(this.reviewAt, until);
  }

  private refuse(slot: Slot<T>, problem: Problem, now: number): void {
    const { lane } = slot;
    const from = lane.slots.indexOf(slot);
    // A post behind one that was refused before it is no news.
    if (lane.slots[from - 1]?.held) return;
    this.rest(lane, from, now + Math.max(problem.retryMs, SETBACK_MS), 1, 1);
    lane.refused = slot;
    this.hold(lane, from, fromProblem(problem));
    // Slow mode holds no deletion, and a disk that is too low for posts still takes those that make room on it.
    if (lane.putDeletionsFirst(from)) lane.wake();
  }

  /** Tells the app that a post waits, and with it all those that can only be saved behind it. */
  private hold(lane: Lane<T>, from: number, error: ShardlineError): void {
    for (const slot of lane.slots.slice(from)) {
      if (slot.held || settled(slot)) continue;
      slot.held = error;
      this.sender.out.waiting(slot.post, error);
    }
  }

  /** Wakes a lane that has rested, and tells of its posts that have waited too long. */
  private review(lane: Lane<T>, { now, rttMs }: Moment<L>): void {
    let from = lane.sent;
    let slot = lane.slots[from];
    while (slot && !slot.held && (settled(slot) || inDoubt(slot))) slot = lane.slots[++from];
    const lateAt = slot && !slot.held ? slot.addedAt + LINE_MS + ACK_ROUND_TRIPS * rttMs : Infinity;
    if (now < lateAt) this.reviewAt = Math.min(this.reviewAt, lateAt);
    else
      this.hold(lane, from, new ShardlineError("unavailable", "the bridges have yet to answer earlier posts", LINE_MS));
    if (now < lane.restsUntil) this.reviewAt = Math.min(this.reviewAt, lane.restsUntil);
    else lane.wake();
    if (now >= lane.barredUntil) lane.barrier = undefined;
    this.popSettled(lane, now);
  }

  private popSettled(lane: Lane<T>, now: number): void {
    endSettled(this.sender, lane, now);
    if (lane.slots.length === 0 && !lane.barrier) this.lanes.delete(lane.name);
    this.takeTurn(lane);
  }
}
