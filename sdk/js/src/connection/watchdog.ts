import type { Link } from "./link.js";

type Timings = Pick<Link, "heardAt" | "flowedAt" | "pingedAt" | "rttMs">;

/** A missed beat, with slack. */
const SILENCE_MS = 1900;
const HINT_MS = 300;
const CROWD_MS = 1600;
/** One beat. */
const LONGEST_SLACK_MS = 1600;
const GIVE_UP_MS = 10_000;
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
/** The longest queue that a bridge in good health has, even in a failover. */
const PROMPT_MS = 500;
/** Overloaded bridges all turn stale and fresh again, each at its own moment. After two such times, staleness must last. */
const FLAP_MEMORY_MS = 20_000;
const FLAP_PATIENCE_MS = 2500;
/** What a move takes comes off that, so that a delivery is still on time. */
const MOVE_ROUND_TRIPS = 4;

/** Judges the primary link against the standby. It does no IO. */
export class Watchdog {
  /** Homes of this client's channels of which the primary has had no news, if another seat may have one of them. */
  staleHomes: number[] = [];
  /** The primary has had no news of such a home, whether or not another seat has. */
  newsless = false;
  /** Since when the primary has ignored the ping of a read or an upload. It may be heard and yet be deaf. */
  ignoredSince?: number;
  /** When the standby last said that the primary's seat has fallen silent. */
  hintedAt = -Infinity;
  private switchedAt = -Infinity;
  private staleSince = 0;
  private freshAt = -Infinity;
  private flappingUntil = -Infinity;
  private thirdSeatAt = -Infinity;
  /** How much longer the primary is given because the standby is slow too. Where all are slow, a move only adds to their work. */
  private slownessMs = 0;
  /** The primary has a queue, and has said that its next word may come this much later. */
  private slackMs = 0;

  silent(primary: Timings, now: number): boolean {
    const answerDue =
      Math.max(this.ignoredSince ?? Infinity, primary.flowedAt) + ANSWER_MS + this.slackMs + primary.rttMs;
    const hintDue = this.hintedAt > primary.heardAt ? this.hintedAt + HINT_MS + primary.rttMs : Infinity;
    return now > Math.min(primary.heardAt + SILENCE_MS + this.slackMs, answerDue, hintDue) + primary.rttMs;
  }

  suspect(primary: Timings, now: number): boolean {
    return this.silent(primary, now) || this.staleHomes.length > 0;
  }

  /** Whether to close a link that no standby has replaced. */
  dead(link: Timings, now: number): boolean {
    return now - link.heardAt > GIVE_UP_MS + SILENCE_MS;
  }

  shouldProbe(primary: Timings, standby: Timings, now: number): boolean {
    return this.suspect(primary, now) && now - standby.pingedAt > PROBE_GAP_MS + standby.rttMs;
  }

  /** Whether to close a standby that is needed and does not answer, so that the third seat is dialled. */
  useless(primary: Timings, standby: Pick<Link, "askedAt" | "rttMs">, now: number): boolean {
    return this.suspect(primary, now) && now - (standby.askedAt ?? now) > ANSWER_MS + this.slackMs + 2 * standby.rttMs;
  }

  /** A link has ended. If its bridge has failed, the primary's next beat will queue behind all who move. */
  expectCrowd(): void {
    this.slackMs = CROWD_MS;
  }

  /** Takes how much longer than a round trip the standby's answer took. */
  standbyAnswered(queuedMs: number): void {
    this.slownessMs = 2 * Math.max(queuedMs - PROMPT_MS, 0);
  }

  /** Whether to give the standby up for the third seat, since a joined channel's home stays stale on both bridges. */
  shouldTryThirdSeat(standbyStale: number[], now: number): boolean {
    const bothStale = standbyStale.some((home) => this.staleHomes.includes(home));
    if (!bothStale || now - this.staleSince < ELECTION_MS || this.slownessMs > 0 || now < this.thirdSeatAt)
      return false;
    if (this.flapping(now)) return false;
    this.thirdSeatAt = now + THIRD_SEAT_REST_MS * (1 + Math.random());
    return true;
  }

  /** The standby has answered a probe, with those of this client's homes that are stale there. */
  shouldSwitch(primary: Timings, standbyStale: number[], now: number): boolean {
    if (this.silent(primary, now - this.slownessMs)) return true;
    if (this.flapping(now, primary.rttMs)) return false;
    const fresher =
      standbyStale.length < this.staleHomes.length || standbyStale.every((home) => !this.staleHomes.includes(home));
    return this.staleHomes.length > 0 && fresher && now - this.switchedAt > STALE_SWITCH_GAP_MS;
  }

  /**
   * The primary has said which of this client's homes are stale there, and which homes the other seats lack too,
   * as in an election. Those alone count against no bridge.
   */
  primaryReported(homes: number[], now: number, everywhere: number[] = []): void {
    const stale = homes.every((home) => everywhere.includes(home)) ? [] : homes;
    this.newsless = homes.length > 0;
    if (this.staleHomes.length === 0) this.staleSince = now;
    else if (stale.length === 0) this.noteFresh(now);
    this.staleHomes = stale;
  }

  /** An answer to a ping does not move the next beat, so it cannot take back what the last one has said. */
  noteSlack(slackMs: number, isAnswer: boolean): void {
    this.slackMs = Math.max(Math.min(slackMs, LONGEST_SLACK_MS), isAnswer ? this.slackMs : 0);
  }

  newPrimary(): void {
    [this.staleHomes, this.newsless, this.ignoredSince, this.slackMs] = [[], false, undefined, 0];
  }

  gaveUp(now: number): void {
    if (this.staleHomes.length === 0) return;
    this.switchedAt = now;
    this.noteFresh(now);
  }

  private noteFresh(now: number): void {
    if (now - this.freshAt < FLAP_MEMORY_MS) this.flappingUntil = now + FLAP_MEMORY_MS;
    this.freshAt = now;
  }

  /** Whether the primary's staleness may only be overload, which passes. */
  private flapping(now: number, rttMs = 0): boolean {
    const longestMs = Math.max(FLAP_PATIENCE_MS - MOVE_ROUND_TRIPS * rttMs, ELECTION_MS);
    return now - this.staleSince < Math.min(this.staleSince < this.flappingUntil ? Infinity : this.slackMs, longestMs);
  }
}
