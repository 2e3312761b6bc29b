import { ifSound, ShardlineError } from "../errors.js";
import { Hearsay } from "../protocol/holders.js";
import type { NetworkMap } from "../protocol/netmap.js";
import type { PublicKey } from "../protocol/public-key.js";
import { Backoff, RETRY_MS } from "../util/backoff.js";
import { Budget } from "./budget.js";
import { IN_FIREFOX } from "./firefox.js";
import { Gateways } from "./gateways.js";
import { type Link, signerOf, type Target } from "./link.js";
import { LEAST_HOLD_MS, LONGEST_HOLD_MS, Throttle } from "./throttle.js";
import { TURN_MS, Turnaway } from "./turnaway.js";

type Dial = Pick<Link, "target" | "dialledAt" | "heardAt" | "proved" | "welcomed"> & Partial<Pick<Link, "hungUp">>;

/** Why a client dials: it has a post, its bridge has just failed, it has been away, or it only lacks a standby. */
export type Need = "post" | "failover" | "return" | "spare";

/** The least time between two dials, once two have failed. */
const GAP_MS = 500;
/** Added at random after a round of failures. Two such gaps pass a dead seat within the 3 s promised. */
const GAP_SPREAD_MS = 700;
const ROUND = 3;
/** TCP repeats a lost SYN after 1 s and then ever more rarely, and in a browser a stuck dial blocks its address. */
export const ANSWER_MS = 2000;
/** With this each seat still gets a SYN in every 3 s, since TCP repeats one after 1 s and after 3 s. */
const PATIENT_ANSWER_MS = 4600;
/** How long a silent dial has before another is started beside it, if that is more than the gap. */
const STAGGER_MS: Record<Need, number> = { post: 0, failover: 1000, return: 1400, spare: PATIENT_ANSWER_MS };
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
 * A dial that waits at a crowded bridge looks like one that is lost in a cut. So the oldest keeps its place in the
 * bridge's line, while younger ones go round the seats beside it and find the cut's end (journal/patient-dials.md).
 * A client that has a post also tries a shortcut: a dial at a bridge's senders' port, which goes ahead of a crowd.
 */
export class Dialler {
  /** Pays for the dials beside a primary that holds them back. */
  readonly budget: Budget;
  need: Need = "return";
  /** The latest dial, unless the device's network has changed since. */
  private latest?: Dial;
  /** The first dial of a search, if the browser may be holding the next ones behind it. It gets no patience. */
  private blocker?: Dial;
  private readonly failures = new Map<string, { at: number; notBefore: number; urgentNotBefore: number }>();
  /** Holds back every dial, after a bridge has asked for that. */
  private readonly pause: Backoff;
  private readonly guests: Target[];
  /** Has the map's bridges and the addresses from the options take turns as the guest. */
  private asksMap = false;
  readonly hearsay = new Hearsay();
  private shards: number[] = [];
  private shardSeats: Target[] = [];
  readonly gateways: Gateways;
  /** The primary's, if there is one. */
  primary?: Target;
  private map?: NetworkMap;
  private streak = 0;
  private dialAt = 0;
  private standbyAt = 0;
  /** The primary's last beat has put off the dials that can wait. */
  private held = false;
  /** The earliest for a spare standby if no beat comes. */
  private spareAt = 0;
  private guestAt = 0;
  /** When a guest's dial last timed out, and whether the last seat's to fail did too. That is most likely a cut. */
  private guestTimedOutAt = -Infinity;
  private seatTimedOut = false;
  private lighter = 0;
  /** The last of its shards has turned it away. */
  private allFull = false;
  /** The dial that keeps its place in line. */
  private kept?: Dial;
  /** The seat at which the last one never had its turn. It may be frozen. */
  private keptInVain?: string;
  private readonly throttle = new Throttle();
  /** The dials since the last welcome that the browser may be holding back. */
  private throttled = new WeakSet<Dial>();
  /** The last of those failed by itself, and late. The browser then spreads the dials, and only more of them close the gaps. */
  private scattered = false;
  /** The senders' port that each bridge last named, or 0. */
  readonly sendersPorts = new Map<string, number>();
  private shortcutAt = 0;
  private readonly turnaway: Turnaway;

  constructor(
    addresses: readonly string[],
    private readonly peer: PublicKey,
    private readonly channels: readonly string[],
    public shard: number | undefined,
    private readonly random: () => number = Math.random,
    private readonly inFirefox = IN_FIREFOX,
  ) {
    if (addresses.length === 0) throw new ShardlineError("invalid", "name at least one bridge");
    for (const url of addresses) {
      if (/^wss?:\/\/[^\s#]+$/.test(url) && ifSound(() => new URL(url))) continue;
      throw new ShardlineError("invalid", `${JSON.stringify(url)} is not a ws:// or wss:// URL`);
    }
    this.guests = addresses.map((url) => ({ name: url, url }));
    this.gateways = new Gateways(addresses);
    this.pause = new Backoff(RETRY_MS, random);
    this.budget = new Budget(random);
    this.turnaway = new Turnaway(random);
  }

  useMap(map: NetworkMap): void {
    this.map = map;
    this.gateways.useMap(map);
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

  /** Primary and standby are of one kind. */
  get viaGateways(): boolean {
    return this.primary ? this.primary.gateway !== undefined : this.gateways.wanted;
  }

  isSeated(target: Target): boolean {
    if (target.gateway) return this.gateways.trusts(target);
    return this.shardSeats.some((seat) => seat.key?.text === target.key?.text && seat.url === target.url);
  }

  /**
   * The bridge to dial now, if any. `served`: the primary is well, so a standby is in no hurry.
   * `slackMs`: how late a primary that still speaks says that it is.
   */
  next(now: number, links: readonly Dial[], served: boolean, slackMs = 0): Target | undefined {
    if (now < this.pause.notBefore || this.awaitsTurn(now, links, false)) return undefined;
    if (served && (this.held || now < Math.max(this.standbyAt, this.spareAt))) return undefined;
    if (this.held && !this.budget.allowsDial(now, slackMs) && links.some((link) => link.welcomed)) return undefined;
    if (!this.scattered && links.some((link) => this.isAwaited(link, now))) return undefined;
    // Where links fall silent the device's address may have changed, and dials from the old one never end.
    const lostMs = links.some((link) => link.welcomed) ? ANSWER_MS : this.answerMs;
    const busyMs = this.scattered ? (ROUND - 0.5) * GAP_MS : lostMs;
    const busy = links.filter((link) => link.proved || (!isOpenShortcut(link) && now - link.dialledAt <= busyMs));
    // Only a partner would tell of a gateway's failure.
    const targets = served && this.viaGateways ? this.gateways.partners : this.targets;
    const target = now >= this.dialAt ? this.pick(targets, this.taken(busy), now, !served, links) : undefined;
    const stranger = !served && this.gateways.stranger !== undefined ? this.nextGuest(now, links) : undefined;
    if (stranger) return stranger;
    // When no seat answers, the map may be out of date, and the addresses in the options can give a newer one.
    const cutOff = this.seatTimedOut && now < this.guestTimedOutAt + GUEST_GAP_MS;
    const lost = this.streak >= ROUND && !cutOff && links.every((link) => !link.welcomed);
    const stranded = !served && this.refuge !== undefined && links.some((link) => !isOpenShortcut(link));
    const guest = () => (this.seats.length > 0 && (lost || stranded) ? this.nextGuest(now, links) : undefined);
    return stranded ? (guest() ?? target) : (target ?? guest());
  }

  /** The bridge to visit as a guest now, if any. That takes no grant. */
  nextGuest(now: number, links: readonly Dial[]): Target | undefined {
    const free = now >= this.guestAt && links.every((link) => link.target.key);
    if (!free) return undefined;
    const [informants, held] = [this.informants, links.filter((link) => link.welcomed)];
    return this.pick(informants, held, now, true) ?? this.pick(informants, [], now, true);
  }

  /** The shortcut to dial now, if any. It prefers a seat with no dial, since Firefox would hold it behind that. */
  nextShortcut(now: number, links: readonly Dial[]): Target | undefined {
    if (now < Math.max(this.pause.notBefore, this.shortcutAt) || this.scattered) return undefined;
    if (this.awaitsTurn(now, links, true)) return undefined;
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
    const name = this.viaGateways
      ? this.gateways.partnerUrl(signer)
      : this.seats.find((target) => signerOf(target) === signer)?.name;
    if (name && signer !== this.lighter) this.prefer({ name });
    this.lighter = signer;
  }

  dialled(dial: Dial, others: readonly Dial[]): void {
    if (!dial.target.key) this.gateways.stranger = undefined;
    if (isOpenShortcut(dial)) this.shortcutAt = dial.dialledAt + SHORTCUT_GAP_MS;
    if (isOpenShortcut(dial) || this.isAside(dial.target)) return;
    this.dialAt = dial.dialledAt + GAP_MS + (this.streak < ROUND || this.scattered ? 0 : this.random() * GAP_SPREAD_MS);
    this.latest = dial;
    const waiting = others.filter((link) => !link.proved && !isOpenShortcut(link)).length;
    if (this.held && others.some((link) => link.welcomed)) this.budget.payForDial(dial.dialledAt);
    if (this.throttle.holds(dial.dialledAt, waiting)) this.throttled.add(dial);
    const mayStay = dial.target.name !== this.keptInVain && !this.barsOnlyEntrance(dial.target);
    if (waiting === 0 && this.streak < ROUND && this.oneAtATime) this.blocker = dial;
    else if ((this.kept?.proved ?? true) && mayStay) this.kept = dial;
  }

  /** A URL has led to a gateway, so its last failure was another's. */
  reached({ name }: Target): void {
    this.failures.delete(name);
  }

  /** Whether to give up a dial that has had no answer. */
  stuck(dial: Dial, now: number): boolean {
    return !dial.proved && dial !== this.kept && now > this.answerDue(dial);
  }

  welcomed(now: number, primary = false): void {
    [this.throttled, this.scattered, this.seatTimedOut] = [new WeakSet(), false, false];
    this.throttle.note(true, now);
    this.gateways.welcomed();
    this.turnaway.forget();
    if (primary) [this.spareAt, this.shortcutAt] = [now + BEAT_MS, 0];
    if (this.streak < ROUND) this.dialAt = 0;
    this.spreadStandby(now);
  }

  /** `urgentHintMs` binds instead while the primary is not well. */
  ended(dial: Dial, now: number, hintMs: number, urgentHintMs = hintMs): void {
    if (!dial.proved) this.throttle.note(false, now);
    // The browser may have held it back, and then it fails late for any reason.
    if (!this.throttled.has(dial) || this.turnaway.keeps(dial)) this.turnaway.note(dial, now, this.need === "post");
    if (isOpenShortcut(dial)) return;
    const timedOut = !dial.proved && now - dial.dialledAt > ANSWER_MS;
    // An entrance may go on leading to a gateway that refuses.
    if (dial.target.gateway && !dial.welcomed)
      this.failures.set(dial.target.url, { at: now, notBefore: 0, urgentNotBefore: 0 });
    // A wait at an entrance was its rest, so gateways that have refused meanwhile do not go first.
    const at = !dial.proved && this.gateways.entranceUrls.includes(dial.target.name) ? dial.dialledAt : now;
    this.failures.set(dial.target.name, { at, notBefore: now + hintMs, urgentNotBefore: now + urgentHintMs });
    if (dial === this.kept)
      [this.kept, this.keptInVain] = [undefined, timedOut && this.targets.length > 1 ? dial.target.name : undefined];
    if (!dial.proved && !this.isAside(dial.target)) {
      this.scattered = this.throttled.has(dial) && now - dial.dialledAt >= LEAST_HOLD_MS && now <= this.answerDue(dial);
    }
    if (this.isAside(dial.target)) {
      this.asksMap = !this.asksMap;
      if (timedOut) this.guestTimedOutAt = now;
      this.guestAt = now + (dial.welcomed ? GUEST_GAP_MS : GAP_MS + this.random() * RETRY_MS);
      return;
    }
    if (dial.welcomed && now - dial.dialledAt > SETTLED_MS) {
      this.streak = 0;
      this.pause.reset();
    }
    if (dial.welcomed) this.spareAt = now + BEAT_MS;
    this.seatTimedOut = timedOut;
    if (++this.streak < ROUND) this.dialAt = 0;
    this.spreadStandby(now);
  }

  /** Puts a seat first in line, until a link to it ends or another is preferred. */
  prefer({ name }: Pick<Target, "name">): void {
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
    this.latest = this.keptInVain = undefined;
    this.seatTimedOut = false;
    this.turnaway.forget();
  }

  /** Leaves a shard whose only bridge with a URL has failed, since any shard can serve the client. Says whether it did. */
  leaveLoneSeat(): boolean {
    const { refuge } = this;
    if (refuge !== undefined) this.join(refuge);
    return refuge !== undefined;
  }

  /** A shard with another URL, if the client's own has only one. */
  private get refuge(): number | undefined {
    if (this.viaGateways || this.seats.length !== 1) return undefined;
    const isOther = ({ url }: Target) => url !== this.seats[0]?.url;
    return this.shards.find((shard) => this.map?.seats(shard, this.hearsay).some(isOther));
  }

  /** Whether a dial is too young, or has had word too lately, for another to start beside it. */
  private isAwaited(dial: Dial, now: number): boolean {
    const counts = dial === this.latest || (dial.proved && dial.target.key !== undefined);
    return counts && !dial.welcomed && now < dial.heardAt + STAGGER_MS[this.need];
  }

  /** A client with a bridge has a budget for its dials instead. */
  private awaitsTurn(now: number, links: readonly Dial[], shortcut: boolean): boolean {
    const rivals = links.filter((link) => isOpenShortcut(link) === shortcut);
    return !links.some((link) => link.welcomed) && this.turnaway.bars(now, rivals, this.need === "post");
  }

  /** Browsers connect to an address one at a time. Firefox ignores the port, and two names may have one address. */
  private get oneAtATime(): boolean {
    const hosts = new Set(this.targets.map(({ url }) => /^\w+:\/\/(\[.*?\]|[^:/?]*)/.exec(url)?.[1]));
    // A balancer's URL may be the only one, and lead to a frozen gateway first.
    return this.inFirefox || hosts.size < this.targets.length || ((this.viaGateways || !this.map) && hosts.size === 1);
  }

  private get answerMs(): number {
    return this.need === "post" || this.scattered ? ANSWER_MS : PATIENT_ANSWER_MS;
  }

  private answerDue(dial: Dial): number {
    const heldMs = this.throttled.has(dial) ? LONGEST_HOLD_MS : 0;
    if (this.turnaway.keeps(dial)) return dial.dialledAt + heldMs + TURN_MS;
    if (this.isAside(dial.target)) return dial.dialledAt + PATIENT_ANSWER_MS + (this.scattered ? LONGEST_HOLD_MS : 0);
    return dial.dialledAt + heldMs + (dial === this.blocker ? ANSWER_MS : this.answerMs);
  }

  /** A dial that waits there keeps a browser from every gateway behind it, so the place in line is kept at a known one. */
  private barsOnlyEntrance({ gateway, url }: Target): boolean {
    const entrances = this.gateways.entranceUrls;
    return gateway !== undefined && entrances.length === 1 && entrances[0] === url && this.seats.length > 1;
  }

  /** A gateway whose link has fallen silent may be the only one, and be well. So its URL is free again. */
  private taken(busy: readonly Dial[]): readonly Dial[] {
    const alone = this.viaGateways && this.seats.length === 1 && this.need !== "spare";
    return alone ? busy.filter((link) => !link.welcomed) : busy;
  }

  private get seats(): Target[] {
    return this.viaGateways ? this.gateways.all(this.need === "return") : this.shardSeats;
  }

  private get targets(): Target[] {
    return this.seats.length > 0 ? this.seats : this.guests;
  }

  /** Whom to ask where the shard has gone. The addresses in the options may all be of bridges that have died since. */
  private get informants(): Target[] {
    const { stranger } = this.gateways;
    if (stranger) return [{ name: `guest of ${stranger}`, url: stranger }];
    const isLoneSeat = ({ url }: Target) => this.refuge !== undefined && url === this.seats[0]?.url;
    const [guests, tried] = [this.guests.filter((guest) => !isLoneSeat(guest)), [...this.guests, ...this.seats]];
    // The seats have just failed, so if the options name only those, the map's other bridges go first.
    const onlySeats = guests.every(({ url }) => this.seats.some((seat) => seat.url === url));
    const asksMap = this.asksMap !== onlySeats || guests.length === 0;
    const rest = asksMap ? this.map?.bridges.filter(({ url }) => tried.every((t) => t.url !== url)) : undefined;
    return rest?.length ? rest.map(({ url }) => ({ name: url, url })) : guests;
  }

  /** A guest that is dialled beside the seats has a pace of its own. */
  private isAside(target: Target): boolean {
    return !target.key && this.seats.length > 0;
  }

  /** The free one that was last dialled in vain longest ago, or a random one of those that never were. */
  private pick(
    targets: Target[],
    busy: readonly Dial[],
    now: number,
    urgent: boolean,
    open = busy,
  ): Target | undefined {
    const openSince = ({ name }: Target) =>
      open.filter(({ target }) => target.name === name).map(({ dialledAt }) => dialledAt);
    const draw = (turn?: number) => (turn === undefined ? this.random() : (2 - turn + this.random()) / 3);
    const failure = ({ name, turn }: Target) =>
      this.failures.get(name) ?? { at: -1 - draw(turn), notBefore: 0, urgentNotBefore: 0 };
    return targets
      .filter(({ name }) => !busy.some(({ target }) => target.name === name))
      .map((target) => ({ target, ...failure(target) }))
      .filter(({ notBefore, urgentNotBefore }) => now >= (urgent ? urgentNotBefore : notBefore))
      .map(({ target, at }) => ({ target, at: Math.max(at, ...openSince(target)) }))
      .sort((a, b) => a.at - b.at)[0]?.target;
  }

  private spreadStandby(now: number): void {
    this.standbyAt = now + this.random() * Math.min(this.streak * STANDBY_SPREAD_MS, WIDEST_STANDBY_SPREAD_MS);
  }

  private join(shard: number | undefined): void {
    this.shard = shard;
    this.shardSeats = this.map?.seats(shard ?? -1, this.hearsay) ?? [];
  }
}
