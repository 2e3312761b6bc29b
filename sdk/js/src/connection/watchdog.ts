import { LONGEST_SLACK_MS } from "./budget.js";
import { BEAT_MS, type Link } from "./link.js";
import { GRACE_MS, SILENCE_MS, SLACK_MS } from "./timing.js";

type Timings = Pick<Link, "heardAt" | "flowedAt" | "pingedAt" | "rttMs" | "beatMs">;

/** How late a beat may be beside a standby, which would tell of a frozen bridge. A queue can grow that long unannounced. */
const SUDDEN_QUEUE_MS = 800;
const GIVE_UP_MS = 10_000;
/** These come off the waits before the third seat, so that a far client is served as early as a near one. */
const DIAL_ROUND_TRIPS = 3;
const PROBE_GAP_MS = 500;
const ANSWER_MS = 1000;
/**
 * One election must not send everyone back and forth between two bridges. But the new primary may be
 * the one that has failed and not have noticed yet, so the way back opens soon.
 */
const STALE_SWITCH_GAP_MS = 1500;
/** How long a home may be stale on both bridges before they, and not it, are suspected. */
const ELECTION_MS = 1000;
/** The rest after a try of the third seat, in case it is no better. */
const THIRD_SEAT_REST_MS = 8000;

/** Judges the primary link against the standby. It does no IO. */
export class Watchdog {
  /** Homes of this client's channels of which the primary has had no news, if another seat may have one of them. */
  staleHomes: number[] = [];
  /** These include the homes that the client does not need now. */
  allStale: number[] = [];
  /** Only requests wait for the primary, and the standby lacks other homes. They can use both, so a switch would only lose a side. */
  straddles = false;
  /** Those whose channels come from the standby, until the primary has them again. */
  borrowedHomes: number[] = [];
  /** The primary has had no news of such a home, whether or not another seat has. */
  newsless = false;
  /** Since when the primary has ignored the ping of a read or an upload. It may be heard and yet be deaf. */
  ignoredSince?: number;
  /** When the standby last said that the primary's seat has fallen silent. */
  hintedAt = -Infinity;
  /** Whether the client had a standby at the last beat. */
  hadStandby = false;
  private switchedAt = -Infinity;
  private staleSince = 0;
  /** How long the primary's silence is borne with, within the limit, since it may only be slow. */
  private borneUntil = -Infinity;
  /** How long the standby has said that it is too far behind to do better. */
  private vouchedUntil = -Infinity;
  private thirdSeatAt = -Infinity;
  private standbyAnsweredAt = -Infinity;
  /** The primary has a queue, and has said that its next word may come this much later. */
  slackMs = 0;

  /** Whether the primary has missed a beat or an answer. */
  silent(primary: Timings, now: number): boolean {
    return now > this.silentAt(primary) || this.ignoresHint(primary, now);
  }

  /** Whether it is to be left for a standby that has shown itself meanwhile, by a hint or by an answer. */
  gone(primary: Timings, now: number): boolean {
    const outdone =
      this.standbyAnsweredAt >= Math.max(this.silentAt(primary), this.vouchedUntil) && now >= this.doubtAt(primary);
    return outdone || this.ignoresHint(primary, now);
  }

  suspect(primary: Timings, now: number): boolean {
    return now > this.doubtAt(primary) || this.ignoresHint(primary, now) || this.staleHomes.length > 0;
  }

  private ignoresHint(primary: Timings, now: number): boolean {
    return this.hintedAt > primary.heardAt && now > this.hintedAt + GRACE_MS + 2 * primary.rttMs;
  }

  private owesSince(primary: Timings): number {
    return Math.max(this.ignoredSince ?? Infinity, primary.flowedAt);
  }

  private silentAt(primary: Timings): number {
    const answerDue = this.owesSince(primary) + ANSWER_MS + this.slackMs + 2 * primary.rttMs;
    const leastMs = this.hadStandby ? BEAT_MS + SUDDEN_QUEUE_MS : 0;
    const beatDue = primary.heardAt + Math.max(primary.beatMs + GRACE_MS + this.slackMs + primary.rttMs, leastMs);
    return Math.min(beatDue, answerDue, this.limitAt(primary));
  }

  /** No slack, of either bridge, puts this off. */
  private limitAt(primary: Timings): number {
    const quietMs = primary.beatMs + GRACE_MS + primary.rttMs;
    return Math.min(primary.heardAt + Math.max(SILENCE_MS, quietMs), this.owesSince(primary) + SILENCE_MS);
  }

  private doubtAt(primary: Timings): number {
    return Math.max(this.silentAt(primary), Math.min(this.borneUntil, this.limitAt(primary)), this.vouchedUntil);
  }

  /** Whether to close a link that no standby has replaced. One that is `resting` speaks only when it is asked. */
  dead(link: Pick<Link, "heardAt" | "askedAt">, resting: boolean, now: number): boolean {
    const since = resting ? Math.max(link.heardAt, link.askedAt ?? now) : link.heardAt;
    return now - since > GIVE_UP_MS + BEAT_MS + GRACE_MS;
  }

  shouldProbe(primary: Timings, standby: Pick<Link, "askedAt" | "pingedAt" | "rttMs">, now: number): boolean {
    const rested = standby.askedAt === undefined && now - standby.pingedAt > PROBE_GAP_MS + standby.rttMs;
    return rested && this.suspect(primary, now);
  }

  /** Whether the standby has left a ping waiting. It is pinged for as long as the primary is stale. */
  overdue(standby: Pick<Link, "askedAt" | "rttMs">, now: number): boolean {
    return now - (standby.askedAt ?? now) > ANSWER_MS + 2 * standby.rttMs;
  }

  /** Whether a standby is needed and does not answer, so that the third seat is dialled. */
  useless(primary: Timings, standby: Pick<Link, "askedAt" | "rttMs">, now: number): boolean {
    // Beats that were left out come off the standby's time, so that the waits do not add up.
    const answerMs = Math.max(ANSWER_MS - (primary.beatMs - BEAT_MS) - DIAL_ROUND_TRIPS * primary.rttMs, GRACE_MS);
    return this.suspect(primary, now) && now - (standby.askedAt ?? now) > answerMs + this.slackMs + 2 * standby.rttMs;
  }

  /**
   * Whether to ping a silent primary that had said that it is late, before any dial. A full bridge answers at once,
   * and a dial would cost several times as many packets.
   */
  shouldAskFirst(primary: Timings & Pick<Link, "askedAt">, now: number): boolean {
    return this.slackMs > 0 && primary.askedAt === undefined && this.silent(primary, now);
  }

  askedFirst(rttMs: number, now: number): void {
    this.borneUntil = now + SUDDEN_QUEUE_MS - rttMs;
  }

  /** A link has ended. If its bridge has failed, the primary's next beat will queue behind all who move. */
  expectCrowd(): void {
    this.slackMs = SLACK_MS;
  }

  /** A queue that the standby has, or that its answer has met, may have hit the primary before that could show it. */
  standbyAnswered({ stayMs, slackMs }: { stayMs: number; slackMs: number }, now: number, late = false): void {
    [this.vouchedUntil, this.standbyAnsweredAt] = [now + stayMs, now];
    if (slackMs > 0 || late) this.borneUntil = now + SILENCE_MS - BEAT_MS;
  }

  /** Whether to give the standby up for the third seat, since a home that the client needs stays stale on both bridges. */
  shouldTryThirdSeat(standbyStale: number[], rttMs: number, now: number): boolean {
    const bothStale = standbyStale.some((home) => this.staleHomes.includes(home));
    if (!bothStale || now - this.staleSince < ELECTION_MS - DIAL_ROUND_TRIPS * rttMs || now < this.thirdSeatAt)
      return false;
    this.thirdSeatAt = now + THIRD_SEAT_REST_MS * (1 + Math.random());
    return true;
  }

  /** The standby has answered a probe, with those of this client's homes that are stale there. */
  shouldSwitch(primary: Timings, standbyStale: number[], now: number): boolean {
    if (this.gone(primary, now)) return true;
    const fresher = standbyStale.length < this.staleHomes.length && !this.split(standbyStale) && !this.straddles;
    return fresher && now - this.switchedAt > STALE_SWITCH_GAP_MS;
  }

  /** Where each bridge lacks a home that the other has, no switch helps, so the client takes channels from both. */
  standbyReported(standbyStale: number[]): void {
    if (!this.split(standbyStale)) return;
    const had = this.staleHomes.filter((home) => !standbyStale.includes(home));
    this.borrowedHomes = [...new Set([...this.borrowedHomes, ...had])];
  }

  private split(standbyStale: number[]): boolean {
    return standbyStale.some((home) => !this.staleHomes.includes(home));
  }

  /**
   * The primary has said which of this client's homes are stale there, and which homes the other seats lack too,
   * as in an election. Those alone count against no bridge.
   */
  primaryReported(homes: number[], now: number, everywhere: number[] = []): void {
    const stale = homes.every((home) => everywhere.includes(home)) ? [] : homes;
    this.newsless = homes.length > 0;
    if (this.staleHomes.length === 0) this.staleSince = now;
    this.staleHomes = stale;
    this.borrowedHomes = this.borrowedHomes.filter((home) => homes.includes(home));
  }

  /** An answer to a ping does not move the next beat, so it cannot take back what the last one has said. */
  noteSlack(slackMs: number, isAnswer: boolean): void {
    this.slackMs = Math.max(Math.min(slackMs, LONGEST_SLACK_MS), isAnswer ? this.slackMs : 0);
  }

  newPrimary(): void {
    [this.staleHomes, this.newsless, this.ignoredSince, this.slackMs] = [[], false, undefined, 0];
    this.borneUntil = this.vouchedUntil = this.standbyAnsweredAt = -Infinity;
    this.borrowedHomes = [];
  }

  gaveUp(now: number): void {
    if (this.staleHomes.length > 0) this.switchedAt = now;
  }
}
