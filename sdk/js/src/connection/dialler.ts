import { ifSound, ShardlineError } from "../errors.js";
import { Hearsay } from "../protocol/holders.js";
import type { NetworkMap } from "../protocol/netmap.js";
import type { PublicKey } from "../protocol/public-key.js";
import { Backoff, RETRY_MS } from "../util/backoff.js";
import { Budget } from "./budget.js";
import { type Link, signerOf, type Target } from "./link.js";
import { LEAST_HOLD_MS, LONGEST_HOLD_MS, Throttle } from "./throttle.js";

type Dial = Pick<Link, "target" | "dialledAt" | "proved" | "welcomed">;

/** How long a dial has before another is started beside it. */
const STAGGER_MS = 500;
/** Added at random after a round of failures. Two such gaps pass a dead seat within the 3 s promised. */
const GAP_SPREAD_MS = 700;
const ROUND = 3;
/** TCP repeats a lost SYN after 1 s and then ever more rarely, and in Firefox a stuck dial blocks its IP address. */
export const ANSWER_MS = 2000;
/** With these each seat still gets a SYN in every 3 s, since TCP repeats one after 1 s and after 3 s. */
const PATIENT_STAGGER_MS = 1400;
const PATIENT_ANSWER_MS = 4600;
/** A link that lasted this long shows that the failures before it are over. */
const SETTLED_MS = 5000;
/** Each failure spreads a crowd's standbys over this much more time. */
const STANDBY_SPREAD_MS = 2000;
const WIDEST_STANDBY_SPREAD_MS = 8000;
/** A beat that queues behind a failover. It says whether the others have time for standbys. */
const BEAT_MS = 4500;
/** The wait after a guest that had no newer map, or no answer. */
const GUEST_GAP_MS = 10_000;
/** The time between two shortcuts. Each that fails brings Chromium's throttle nearer. */
const SHORTCUT_GAP_MS = 3000;

/** A firewall may block the senders' port, so until such a dial is answered it says nothing about its bridge. */
export const isOpenShortcut = (dial: Dial) => dial.target.sendersPort !== undefined && !dial.proved;

/**
 * Decides which shard to join, which bridge to dial and when, and which dial to give up. It does no IO.
 * The pace is the client's and not each bridge's, so an outage costs about one dial a second however long it lasts.
 *
 * A dial that waits at a crowded bridge looks like one that is lost, and a crowd that keeps dialling leaves the bridges
 * no time to let it in. So only a client with something at stake hurries (journal/patient-phones.md).
 * One that has a post also tries a shortcut: a dial at a bridge's senders' port, which goes ahead of a crowd.
 */
export class Dialler {
  /** Pays for the dials beside a primary that holds them back. */
  readonly budget: Budget;
  /** The client has no post to send, and has not just lost its bridge. */
  patient = false;
  /** A patient client waits this long for its last dial before it starts another beside it. */
  private hedge?: { beside: Dial; at: number };
  /** The first dial of a search. It gets no patience, since Firefox may be holding the next ones behind it. */
  private foremost?: Dial;
  private readonly failures = new Map<string, { at: number; notBefore: number; urgentNotBefore: number }>();
  /** Holds back every dial, after a bridge has asked for that. */
  private readonly pause: Backoff;
  private readonly guests: Target[];
  /** Whether the next guest is one of the map's bridges, and not an address from the options. */
  private asksMap = false;
  readonly hearsay = new Hearsay();
  private shards: number[] = [];
  private seats: Target[] = [];
  private map?: NetworkMap;
  private streak = 0;
  /** A bridge has just answered a guest, which was dialled since no seat did. */
  private guestAnswered = false;
  private dialAt = 0;
  private standbyAt = 0;
  /** The primary's last beat has put off the dials that can wait. */
  private held = false;
  /** The earliest for a spare standby if no beat comes. */
  private spareAt = 0;
  private guestAt = 0;
  private lighter = 0;
  /** The last of its shards has turned it away. */
  private allFull = false;
  /** Dials given up since a bridge last answered. */
  private unanswered = 0;
  /** When none is answered, the link may be slow or the bridges crowded. So one dial keeps its place in the queue. */
  private kept?: Dial;
  private readonly throttle = new Throttle();
  /** The dials since the last welcome that the browser may be holding back. */
  private throttled = new WeakSet<Dial>();
  /** The last of those failed by itself, and late. The browser then spreads the dials, and only more of them close the gaps. */
  private scattered = false;
  /** The senders' port that each bridge last named, or 0. */
  readonly sendersPorts = new Map<string, number>();
  private shortcutAt = 0;

  constructor(
    addresses: readonly string[],
    private readonly peer: PublicKey,
    private readonly channels: readonly string[],
    public shard: number | undefined,
    private readonly random: () => number = Math.random,
  ) {
    if (addresses.length === 0) throw new ShardlineError("invalid", "name at least one bridge");
    for (const url of addresses) {
      if (/^wss?:\/\/[^\s#]+$/.test(url) && ifSound(() => new URL(url))) continue;
      throw new ShardlineError("invalid", `${JSON.stringify(url)} is not a ws:// or wss:// URL`);
    }
    this.guests = addresses.map((url) => ({ name: url, url }));
    this.pause = new Backoff(RETRY_MS, random);
    this.budget = new Budget(random);
  }

  useMap(map: NetworkMap): void {
    this.map = map;
    this.shards = map.placement(this.peer, this.channels).filter((shard) => map.seats(shard, this.hearsay).length > 0);
    this.join(this.shard !== undefined && this.shards.includes(this.shard) ? this.shard : this.shards[0]);
    this.forgetFailures();
  }

  /** Moves on from a full shard, and pauses after the last. */
  shardFull(now: number, hintMs: number): void {
    const next = this.shards[this.shards.indexOf(this.shard ?? -1) + 1];
    if (next === undefined) this.hold(now, hintMs);
    this.allFull ||= next === undefined;
    this.join(next ?? this.shards[0]);
  }

  /** The channel for whose sake the client tries its shard, if it has other shards to try. A home turns such a one away before it is full. */
  get drawnBy(): string | undefined {
    const last = this.allFull || this.shards.at(-1) === this.shard;
    return last ? undefined : this.channels.find((channel) => this.map?.home(channel) === this.shard);
  }

  isSeated(target: Target): boolean {
    return this.seats.some((seat) => seat.key?.text === target.key?.text && seat.url === target.url);
  }

  /**
   * The bridge to dial now, if any. `served`: the primary is well, so a standby is in no hurry.
   * `slackMs`: how late a primary that still speaks says that it is.
   */
  next(now: number, links: readonly Dial[], served: boolean, slackMs = 0): Target | undefined {
    if (now < this.pause.notBefore) return undefined;
    // A link that is proved has already named its shard.
    if (this.guestAnswered && !links.some((link) => link.proved)) this.leaveLoneSeat();
    this.guestAnswered = false;
    if (served && (this.held || now < Math.max(this.standbyAt, this.spareAt))) return undefined;
    if (this.held && !this.budget.allowsDial(now, slackMs) && links.some((link) => link.welcomed)) return undefined;
    if (this.waitsInLine && this.hedge && now < this.hedge.at && links.includes(this.hedge.beside)) return undefined;
    const busyMs = this.scattered ? (ROUND - 0.5) * STAGGER_MS : this.answerMs;
    const busy = links.filter((link) => link.proved || (!isOpenShortcut(link) && now - link.dialledAt <= busyMs));
    const target = now >= this.dialAt ? this.pick(this.targets, busy, now, !served) : undefined;
    // When no seat answers, the map may be out of date, and the addresses in the options can give a newer one.
    const lost = this.streak >= ROUND && links.every((link) => !link.welcomed && link.target.key);
    return (
      target ??
      (lost && this.seats.length > 0 && now >= this.guestAt ? this.pick(this.informants, [], now, true) : undefined)
    );
  }

  /** The shortcut to dial now, if any. It prefers a seat with no dial, since Firefox would hold it behind that. */
  nextShortcut(now: number, links: readonly Dial[]): Target | undefined {
    if (now < Math.max(this.pause.notBefore, this.shortcutAt) || this.scattered) return undefined;
    const shortcuts = this.seats
      .map((seat) => ({ ...seat, sendersPort: this.sendersPorts.get(seat.name) }))
      .filter(({ sendersPort }) => sendersPort);
    const answered = links.filter((link) => link.proved);
    return this.pick(shortcuts, links, now, true) ?? this.pick(shortcuts, answered, now, true);
  }

  /** Whether the standby has been put off to spare the bridges. */
  inCrowd(now: number): boolean {
    return this.standbyAt > now + STANDBY_SPREAD_MS;
  }

  /** Takes a beat of the primary. */
  noteHold(hold: boolean): void {
    this.held = hold;
    this.spareAt = 0;
  }

  /** Puts the seat that the primary names first in line, once. If the client cannot reach it, it goes to the back as usual. */
  noteLighter(signer: number): void {
    const seat = signer === this.lighter ? undefined : this.seats.find((target) => signerOf(target) === signer);
    if (seat) this.prefer(seat);
    this.lighter = signer;
  }

  dialled(dial: Dial, others: readonly Dial[]): void {
    if (isOpenShortcut(dial)) this.shortcutAt = dial.dialledAt + SHORTCUT_GAP_MS;
    if (isOpenShortcut(dial) || this.isAside(dial.target)) return;
    this.dialAt =
      dial.dialledAt + STAGGER_MS + (this.streak < ROUND || this.scattered ? 0 : this.random() * GAP_SPREAD_MS);
    this.hedge = { beside: dial, at: dial.dialledAt + PATIENT_STAGGER_MS };
    const waiting = others.filter((link) => !link.proved && !isOpenShortcut(link)).length;
    if (waiting === 0 && this.streak < ROUND) this.foremost = dial;
    if (this.held && others.some((link) => link.welcomed)) this.budget.payForDial(dial.dialledAt);
    if (this.throttle.holds(dial.dialledAt, waiting)) this.throttled.add(dial);
    if ((this.kept?.proved ?? true) && this.unanswered + waiting >= this.targets.length - 1) this.kept = dial;
  }

  /** Whether to give up a dial that has had no answer. */
  stuck(dial: Dial, now: number): boolean {
    const spared = dial === this.kept || (this.isAside(dial.target) && !this.waitsInLine);
    return !dial.proved && !spared && now > this.answerDue(dial);
  }

  welcomed(now: number, primary = false): void {
    [this.unanswered, this.throttled, this.scattered] = [0, new WeakSet(), false];
    this.throttle.note(true, now);
    if (primary) [this.spareAt, this.shortcutAt] = [now + BEAT_MS, 0];
    if (this.streak < ROUND) this.dialAt = 0;
    this.spreadStandby(now);
  }

  /** `urgentHintMs` binds instead while the primary is not well. */
  ended(dial: Dial, now: number, hintMs: number, urgentHintMs = hintMs): void {
    if (!dial.proved) this.throttle.note(false, now);
    if (isOpenShortcut(dial)) return;
    const timedOut = !dial.proved && now - dial.dialledAt > ANSWER_MS;
    this.failures.set(dial.target.name, { at: now, notBefore: now + hintMs, urgentNotBefore: now + urgentHintMs });
    if (dial === this.kept) this.kept = undefined;
    if (!dial.proved && !this.isAside(dial.target)) {
      this.scattered = this.throttled.has(dial) && now - dial.dialledAt >= LEAST_HOLD_MS && now <= this.answerDue(dial);
    }
    if (this.isAside(dial.target)) {
      this.guestAnswered = dial.welcomed;
      this.asksMap = !this.asksMap;
      this.guestAt = now + (timedOut || dial.welcomed ? GUEST_GAP_MS : STAGGER_MS + this.random() * RETRY_MS);
      return;
    }
    if (dial.welcomed && now - dial.dialledAt > SETTLED_MS) {
      this.streak = 0;
      this.pause.reset();
    }
    if (dial.welcomed) this.spareAt = now + BEAT_MS;
    if (timedOut) this.unanswered++;
    if (++this.streak < ROUND) this.dialAt = 0;
    this.spreadStandby(now);
  }

  /** Puts a seat first in line, until a link to it ends or another is preferred. */
  prefer({ name }: Target): void {
    for (const other of this.failures.values()) other.at = Math.max(other.at, -1 - this.random());
    this.failures.set(name, { notBefore: 0, urgentNotBefore: 0, ...this.failures.get(name), at: -2 });
  }

  /** The primary has asked for a move, so the standby that ended for it shows no crowd. */
  hastenStandby(): void {
    this.standbyAt = this.spareAt = 0;
  }

  hold(now: number, hintMs: number): void {
    this.pause.fail(now, hintMs);
  }

  /** The map or the device's own network has changed, so earlier failures say nothing about the bridges. */
  forgetFailures(): void {
    this.streak = this.dialAt = this.guestAt = this.shortcutAt = 0;
    this.hedge = undefined;
  }

  private get waitsInLine(): boolean {
    return this.patient && !this.scattered;
  }

  private get answerMs(): number {
    return this.waitsInLine ? PATIENT_ANSWER_MS : ANSWER_MS;
  }

  private answerDue(dial: Dial): number {
    const heldMs = this.throttled.has(dial) ? LONGEST_HOLD_MS : 0;
    return dial.dialledAt + heldMs + (dial === this.foremost ? ANSWER_MS : this.answerMs);
  }

  private get targets(): Target[] {
    return this.seats.length > 0 ? this.seats : this.guests;
  }

  /** Whom to ask where the shard has gone. The addresses in the options may all be of bridges that have died since. */
  private get informants(): Target[] {
    const tried = [...this.guests, ...this.seats];
    const rest = this.asksMap ? this.map?.bridges.filter(({ url }) => tried.every((t) => t.url !== url)) : undefined;
    return rest?.length ? rest.map(({ url }) => ({ name: url, url })) : this.guests;
  }

  /** A guest that is dialled beside the seats has a pace of its own. */
  private isAside(target: Target): boolean {
    return !target.key && this.seats.length > 0;
  }

  /** The free one that failed longest ago, or a random one of those that never did. */
  private pick(targets: Target[], busy: readonly Dial[], now: number, urgent: boolean): Target | undefined {
    const failure = ({ name }: Target) =>
      this.failures.get(name) ?? { at: -1 - this.random(), notBefore: 0, urgentNotBefore: 0 };
    return targets
      .filter(({ name }) => !busy.some(({ target }) => target.name === name))
      .map((target) => ({ target, ...failure(target) }))
      .filter(({ notBefore, urgentNotBefore }) => now >= (urgent ? urgentNotBefore : notBefore))
      .sort((a, b) => a.at - b.at)[0]?.target;
  }

  private spreadStandby(now: number): void {
    this.standbyAt = now + this.random() * Math.min(this.streak * STANDBY_SPREAD_MS, WIDEST_STANDBY_SPREAD_MS);
  }

  /** A shard with one URL has no other bridge to fail over to, and any shard can serve the client. */
  private leaveLoneSeat(): void {
    if (this.seats.length > 1) return;
    const isOther = ({ url }: Target) => url !== this.seats[0]?.url;
    this.join(this.shards.find((shard) => this.map?.seats(shard, this.hearsay).some(isOther)) ?? this.shard);
  }

  private join(shard: number | undefined): void {
    this.shard = shard;
    this.seats = this.map?.seats(shard ?? -1, this.hearsay) ?? [];
  }
}
