import { Grants } from "../access/grants.js";
import type { Profile } from "../device/profile.js";
import { asError, ShardlineError } from "../errors.js";
import {
  type Beat,
  type Challenge,
  Code,
  type Gateway,
  type Holders,
  type Problem,
  type Rejected,
  Role,
  type Token,
  type Welcome,
} from "../gen/wire_pb.js";
import { PROTOCOL_VERSION } from "../limits.js";
import type { Settings, State } from "../options.js";
import type { Incoming } from "../protocol/frames.js";
import type { Identity } from "../protocol/identity.js";
import { NetworkMap } from "../protocol/netmap.js";
import { fromProblem } from "../protocol/problem.js";
import { checkPath } from "./cleartext.js";
import { Congestion, LONGEST_SILENCE_MS } from "./congestion.js";
import { ANSWER_MS, Dialler, isOpenShortcut, type Need } from "./dialler.js";
import { keepAlive } from "./keep-alive.js";
import { BEAT_MS, Link, type LinkOwner, signerOf, type Target } from "./link.js";
import { Watchdog } from "./watchdog.js";

/** The wait after an urgent standby found no room. It paces clients that displace each other, and also holds up a new primary. */
const YIELD_MS = 1500;
/** How long a mute standby is kept beside the third seat's dial. After a cut, a new link is quicker than an old one. */
const MUTE_STANDBY_MS = 1000;
/** A bridge has some word of a post by then, however full it is. */
const POST_ANSWER_MS = 1000;
/** The rest of a URL that has led to a gateway which the client has already. There may be no other. */
const TWIN_MS = 1500;
const HANDOVER_MS = 5000;
/** How long a member that has lost its bridge counts as failing over. */
const FAILOVER_MS = 5000;
/** The wait after a refusal that no retry can change. */
const REFUSED_MS = 3000;
/** How long a guest waits for more facts after it has sent its own. A bridge that has none says nothing. */
const MAP_ANSWER_MS = 4000;

/** How long a client without a grant goes without word from a bridge. */
const VISIT_GAP_MS = 30_000;

/** How long a warning is shown. */
const WARNING_MS = 60_000;

/** Ends a link that has done its work or been overtaken, which is no failure to show. */
const needless = (restMs = 0) => new Needless("unavailable", "the link is no longer needed", restMs);
class Needless extends ShardlineError {}

export interface UplinkUser {
  /** A link became the primary. Requests may be sent at once, ahead of its Welcome. */
  attached(promoted: boolean): void;
  detached(): void;
  dismissed(link: Link, goodbye: Problem): void;
  mapChanged(map: NetworkMap): void;
  received(frame: Incoming, from: Link): Promise<void>;
  followsHome(shard: number): boolean;
  /** Whether a post is unsettled. */
  sending(): boolean;
  /** Whether a request has waited for this home for longer than an election takes. */
  awaitsHome(shard: number): boolean;
  /** The homes of this client's channels and requests of which the primary has no news. */
  newsless(homes: number[]): void;
  ignoredSince(link: Link): number | undefined;
  /** Something happened that may let other work go on. */
  wake(): void;
}

/** Keeps a primary and a standby link to two bridges of one shard. */
export class Uplink implements LinkOwner {
  primary?: Link;
  standby?: Link;
  map?: NetworkMap;
  user?: string;
  error?: Error;
  /** A bridge has told the time, so `steadyMs` is not ahead. */
  knowsTime = false;
  readonly watchdog = new Watchdog();
  readonly dialler: Dialler;
  readonly grants: Grants;

  private readonly congestion = new Congestion();
  private readonly links = new Set<Link>();
  /** Those on which the last word in an exchange of maps was the client's. */
  private readonly comparingMaps = new WeakSet<Link>();
  /** The guests that were dialled because a gateway hears no bridge, each with that gateway's link. */
  private readonly scouts = new WeakMap<Link, Link>();
  private warned?: { text: string; at: number };
  /** The primary's request that the client move to a lighter seat. */
  private handover?: { to: string; until: number };
  /** When a primary that has since been lost was last heard. */
  private servedAt = -Infinity;
  /** When no post was last unsettled. */
  private postlessAt = -Infinity;
  /** When a bridge was last heard on a link that has ended, and whether a dial has failed since. */
  private reachedAt = -Infinity;
  private cutOff = false;
  private enabled = true;
  private clockOffsetMs = 0;
  private steadyOffsetMs = Date.now() - performance.now();

  constructor(
    private readonly settings: Settings,
    private readonly identity: Identity,
    private readonly profile: Profile,
    private readonly client: UplinkUser,
  ) {
    this.dialler = new Dialler(settings.bridges, identity.key, settings.channels, profile.shard);
    this.grants = new Grants(
      () => settings.grant(identity.key.text),
      () => this.networkMs(),
      (grant) => {
        for (const link of [this.primary, this.standby]) link?.renew(grant);
      },
    );
    this.map = profile.map;
    if (this.map) this.dialler.useMap(this.map);
  }

  get token(): Token | undefined {
    return this.profile.token;
  }

  networkMs(): number {
    return Date.now() + this.clockOffsetMs;
  }

  /** Network time that a step of the device's clock cannot put ahead. It lags after a sleep, until the next beat. */
  steadyMs(now: number): number {
    return now + this.steadyOffsetMs;
  }

  private setClock(timeMs: bigint): void {
    this.knowsTime = true;
    [this.clockOffsetMs, this.steadyOffsetMs] = [Number(timeMs) - Date.now(), Number(timeMs) - performance.now()];
  }

  state(now: number): State {
    if (!this.enabled) return "offline";
    if (!this.primary?.welcomed) return "connecting";
    const late = this.primary.backlogged || this.watchdog.newsless || this.watchdog.silent(this.primary, now);
    return late ? "stale" : "connected";
  }

  /** Why a bridge has lately turned down the grant, or the device's key. */
  warning(now: number): string | undefined {
    return this.warned && now - this.warned.at < WARNING_MS ? this.warned.text : undefined;
  }

  setEnabled(enabled: boolean): void {
    this.enabled = enabled;
    if (enabled) {
      // They may have left by a network that the device no longer has.
      this.dropWaitingDials(performance.now() - ANSWER_MS);
    } else {
      const working = this.served(performance.now()) ? this.primary : undefined;
      this.dropAll(new ShardlineError("unavailable", "the client is offline"));
      const { gateway, name = "" } = working?.target ?? {};
      if (working && (!gateway || this.dialler.gateways.entranceUrls.includes(name))) this.dialler.prefer({ name });
      this.servedAt = -Infinity;
    }
    this.dialler.forgetFailures();
    this.congestion.forget();
    this.grants.hurry();
  }

  tick(now: number): void {
    if (!this.enabled) return;
    this.grants.tick(now);
    if (!this.client.sending()) this.postlessAt = now;
    // A returning crowd makes its bridges slow to answer, and dials of standbys would make them slower.
    const tested = this.standby || !this.dialler.inCrowd(now) ? this.primary : undefined;
    this.watchdog.ignoredSince = tested && (this.client.ignoredSince(tested) ?? tested.upload.stuckSince(now));
    this.leaveSilentLink(now);
    this.dialler.need = this.need(now);
    for (const link of this.links) {
      const resting = link === this.standby && link.welcomed;
      if (this.watchdog.dead(link, resting, now) || this.dialler.stuck(link, now)) this.giveUp(link, now);
      else if (link.welcomed && !link.target.key) this.endVisit(link, now);
    }
    const { primary, standby } = this;
    if (primary?.welcomed && !standby && this.watchdog.shouldAskFirst(primary, now)) {
      primary.ping();
      this.watchdog.askedFirst(primary.rttMs, now);
    }
    if (primary) keepAlive(primary, standby, now, false);
    if (primary && standby && this.watchdog.shouldProbe(primary, standby, now)) this.probe(primary, standby, now);
    this.dial(now);
  }

  identify(link: Link, challenge: Challenge): Target {
    const [dialled, now] = [link.target, performance.now()];
    const met = this.dialler.gateways.identify(dialled, challenge);
    if (!met) throw new ShardlineError("unavailable", `${dialled.url} is no gateway that the map names`);
    const twin = [...this.links].find((other) => other.proved && signerOf(other.target) === signerOf(met));
    // The gateway would end the older link. That is right only if it is silent, since it is then the link that is lost.
    if (twin && (twin !== this.primary || !twin.welcomed || !this.watchdog.silent(twin, now))) throw needless(TWIN_MS);
    if (twin) this.giveUp(twin, now);
    this.dialler.reached(dialled);
    return met;
  }

  async opened(link: Link): Promise<void> {
    // The calls of the backend have most likely failed for the same reason as the dials.
    if (this.cutOff && this.grants.seemsOver(this.grants.current)) this.grants.hurry();
    this.cutOff = false;
    const hello = {
      version: PROTOCOL_VERSION,
      network: this.settings.network.bytes,
      ...this.mapHeld(),
    };
    if (!link.target.key) return link.send({ case: "hello", value: { ...hello, role: Role.GUEST } });
    this.dialler.sendersPorts.set(link.target.name, link.sendersPort);
    link.grant = await this.grants.forLink();
    const grants = this.grants.forHello(link.grant);
    if (link.closed) return;
    if (this.standby && this.lacksStandby(performance.now())) this.giveUp(this.standby, performance.now());
    if (this.standby || this.primary?.target.name === link.target.name) {
      return link.close(needless());
    }
    const role = this.primary ? Role.STANDBY : Role.PRIMARY;
    const { shard, drawnBy } = this.dialler;
    const [pass, primary] = [this.profile.passFor(shard), signerOf(this.primary?.target)];
    const urgent = this.isUrgent(performance.now(), pass !== undefined);
    link.urgent = urgent;
    const idle = urgent && !this.client.sending();
    const takesToken = true;
    link.send({
      case: "hello",
      value: { ...hello, role, shard, grants, urgent, idle, pass, primary, drawnBy, takesToken, answersHails: true },
    });
    link.hadPass = pass !== undefined;
    link.ping();
    link.postsEarly = !this.primary && link.hadPass && this.user !== undefined && link.toldOffsetMs !== 0;
    if (link.postsEarly) this.setClock(BigInt(Math.floor(link.toldOffsetMs + performance.now())));
    if (this.primary) this.standby = link;
    else this.attach(link, false);
    this.client.wake();
  }

  arrived(frame: Incoming): void {
    if (frame.case === "run") this.map?.beginCheck(frame.value);
  }

  async received(link: Link, frame: Incoming): Promise<void> {
    if (frame.case === "map") await this.takeMap(link, frame.value);
    else if (frame.case === "holders") this.takeHolders(frame.value);
    else if (frame.case === "partners") this.takePartners(link, frame.value.gateways);
    else if (frame.case === "goodbye") this.takeGoodbye(link, frame.value);
    else if (frame.case === "welcome") this.takeWelcome(link, frame.value);
    else if (frame.case === "token") this.takeToken(link, frame.value);
    else if (frame.case === "rejected") this.takeRejection(frame.value);
    else if (frame.case === "handover") this.takeHandover(link, frame.value.bridge);
    else if (frame.case === "beat") this.takeBeat(link, frame.value);
    else if (link === this.primary || link === this.standby) await this.client.received(frame, link);
    this.client.wake();
  }

  closed(link: Link, reason: Error): void {
    this.links.delete(link);
    if (link.welcomed) this.reachedAt = Math.max(this.reachedAt, link.heardAt);
    this.cutOff ||= !link.proved && !this.served(performance.now());
    const hintMs = reason instanceof ShardlineError ? reason.retryAfterMs : 0;
    const crowdedOut = link === this.standby && reason instanceof ShardlineError && reason.code === "overloaded";
    if (!crowdedOut) this.dialler.ended(link, performance.now(), hintMs);
    else this.dialler.ended(link, performance.now(), hintMs, link.urgent ? YIELD_MS : 0);
    if (isOpenShortcut(link)) return;
    const turnedDown = reason instanceof ShardlineError && reason.code !== "unavailable";
    const searching = link.target.key && !this.primary?.welcomed && !(reason instanceof Needless);
    if (searching) this.dialler.gateways.failed(link.target, !turnedDown);
    if (link === this.standby) this.standby = undefined;
    if (link === this.primary) {
      const { standby } = this;
      if (link.welcomed) this.servedAt = link.heardAt;
      this.primary = this.standby = this.dialler.primary = undefined;
      this.client.detached();
      standby?.send({ case: "promote", value: this.mapHeld() });
      if (standby) this.attach(standby, true);
    }
    if (!this.primary?.welcomed) this.noteError(reason);
    else if (link.welcomed && !this.watchdog.silent(this.primary, performance.now())) this.watchdog.expectCrowd();
    this.client.wake();
  }

  /** A cause that needs a person's attention is not hidden by a later failure to connect. */
  private noteError(reason: Error): void {
    if (reason instanceof Needless) return;
    const transient = (error?: Error) => !error || (error instanceof ShardlineError && error.transient);
    if (transient(this.error) || !transient(reason)) this.error = reason;
  }

  private leaveSilentLink(now: number): void {
    const { primary, standby, watchdog } = this;
    if (!primary || !standby) return;
    if (this.bearsSilence(primary, now)) return;
    if (watchdog.gone(primary, now)) this.giveUp(primary, now);
    else if (!this.congested(now) && watchdog.useless(primary, standby, now - MUTE_STANDBY_MS))
      this.giveUp(standby, now);
  }

  /** Whether a full link explains all that is amiss. */
  private congested(now: number): boolean {
    const { primary, watchdog } = this;
    if (!primary?.welcomed || watchdog.hintedAt > primary.heardAt || watchdog.staleHomes.length > 0) return false;
    return this.congestion.holds(now) && now < primary.heardAt + LONGEST_SILENCE_MS && !this.postNeedsLink();
  }

  /** Not if it has two links and their queue stands, since most clients behind such a queue soon have a post that waits. */
  private postNeedsLink(): boolean {
    return this.client.sending() && !(this.standby?.welcomed && this.congestion.stands);
  }

  /** Only if the primary's own last word was late too, and a standby was there to tell of its failure. */
  private bearsSilence({ target }: Link, now: number): boolean {
    return this.watchdog.hadStandby && this.congestion.late.has(target.name) && this.congested(now);
  }

  /** A primary that speaks is asked too, so that its old news is not set against the standby's new. */
  private probe(primary: Link, standby: Link, now: number): void {
    const slackMs = this.spokenSlackMs(now);
    if (!this.dialler.budget.allowsPing(now, slackMs)) return;
    const asked = [primary, standby].filter((link) => link.askedAt === undefined);
    this.dialler.budget.payForPings(now, asked.length, slackMs);
    for (const link of asked) link.ping();
  }

  /** The queue that attempts meet. A bridge's own counts only for writes, since it lets posts pass. */
  queueMs(now: number, writesOnly: boolean): number {
    return Math.max(this.congestion.standingMs(now), writesOnly ? this.spokenSlackMs(now) : 0);
  }

  /** How late the primary says that it is, while it still speaks. */
  private spokenSlackMs(now: number): number {
    return this.primary && !this.watchdog.silent(this.primary, now) ? this.watchdog.slackMs : 0;
  }

  /** A standby that does not answer may only be slow, so the third seat is dialled beside it. */
  private lacksStandby(now: number): boolean {
    return !this.primary || !this.standby || this.watchdog.useless(this.primary, this.standby, now);
  }

  /** No other bridge would do better than the primary. */
  private served(now: number): boolean {
    return (
      this.primary?.welcomed === true &&
      !this.watchdog.suspect(this.primary, now) &&
      !this.ignoresPost(this.primary, now)
    );
  }

  /** A post needs a standby to be hedged through. Senders are few, so they need not wait until a beat is missed. */
  private ignoresPost({ heardAt, rttMs }: Link, now: number): boolean {
    return !this.standby && now - Math.max(heardAt, this.postlessAt) > POST_ANSWER_MS + 3 * rttMs;
  }

  /** Whether the next link may ask a bridge that is short of links or places to make room. */
  private isUrgent(now: number, member: boolean): boolean {
    if (this.primary) return !this.served(now);
    return member && this.pressed(now);
  }

  private pressed(now: number): boolean {
    return this.client.sending() || now - this.servedAt < FAILOVER_MS;
  }

  private need(now: number): Need {
    if (this.served(now)) return "spare";
    if (this.client.sending()) return "post";
    return this.primary?.welcomed || this.pressed(now) ? "failover" : "return";
  }

  private dial(now: number): void {
    const { lack } = this.grants;
    if (lack) this.noteError(lack);
    // Without a grant, only a visit tells the time, which a stall needs, or shows that the device's network is back.
    const visits = lack && this.map && now - this.reachedAt > VISIT_GAP_MS;
    const guest = visits && this.dialler.nextGuest(now, [...this.links]);
    if (guest) this.open(guest, now);
    if (!this.lacksStandby(now) || (lack && this.map)) return;
    // A full link gets one dial at a time, and only while no other bridge can be asked.
    if (this.congested(now) && (this.served(now) || this.links.size > 1)) return;
    const target = this.dialler.next(now, [...this.links], this.served(now), this.spokenSlackMs(now));
    if (target) this.open(target, now);
    const stranded = this.client.sending() && (!this.primary || this.ignoresPost(this.primary, now));
    const shortcut = stranded && this.dialler.nextShortcut(now, [...this.links]);
    if (shortcut) this.open(shortcut, now);
  }

  private open(target: Target, now: number): Link | undefined {
    const others = [...this.links];
    try {
      checkPath(target.url, this.settings.trustedNetwork);
      const link = new Link(this.settings.WebSocket, target, this.identity, this);
      this.links.add(link);
      this.dialler.dialled(link, others);
      return link;
    } catch (thrown) {
      // A browser refuses some URLs outright, such as ws:// from an https:// page.
      const dial = { target, dialledAt: now, heardAt: now, proved: false, welcomed: false };
      this.dialler.dialled(dial, others);
      this.dialler.ended(dial, now, 0);
      if (!isOpenShortcut(dial)) this.noteError(asError(thrown));
    }
  }

  private attach(link: Link, promoted: boolean): void {
    this.primary = link;
    this.dialler.primary = link.target;
    link.becomePrimary();
    this.watchdog.newPrimary();
    this.client.attached(promoted);
  }

  private giveUp(link: Link, now: number): void {
    if (link === this.primary) this.watchdog.gaveUp(now);
    link.close(new ShardlineError("unavailable", `${link.target.name} is silent or has no news`));
  }

  private dropWaitingDials(before = Infinity): void {
    for (const link of this.links) {
      if (!link.proved && link.dialledAt < before) this.giveUp(link, performance.now());
    }
  }

  private dropAll(reason: Error): void {
    // The primary goes last, so that nothing is promoted in its place.
    for (const link of this.links) if (link !== this.primary) link.close(reason);
    this.primary?.close(reason);
  }

  private mapHeld() {
    return { mapVersion: BigInt(this.map?.version ?? 0), mapDigest: this.map?.digest ?? 0n };
  }

  private async takeMap(from: Link, text: string): Promise<void> {
    const held = this.map;
    const { map, reply } = (await held?.receive(text)) ?? { map: await NetworkMap.parse(text, this.settings.network) };
    // Another link may have brought facts meanwhile.
    if (this.map !== held) return this.takeMap(from, text);
    if (reply) {
      from.send({ case: "map", value: reply });
      this.comparingMaps.add(from);
    } else this.comparingMaps.delete(from);
    if (map === held) return;
    this.map = map;
    this.profile.saveMap(map);
    this.followSeats(map);
    this.client.mapChanged(map);
  }

  private takeHolders(holders: Holders): void {
    const news = this.dialler.hearsay.hear(holders, !this.primary?.welcomed);
    if (news && this.map) this.followSeats(this.map);
  }

  /** It heeds the primary, or any gateway while the client has none. */
  private takePartners(link: Link, partners: Gateway[]): void {
    const heeded = link.target.gateway && (link === this.primary || !this.primary?.welcomed);
    if (heeded) this.dialler.gateways.takePartners(link.target, partners);
  }

  private followSeats(map: NetworkMap): void {
    this.dialler.useMap(map);
    // The primary goes last, so that no standby is promoted which must go too.
    for (const link of [...this.links].sort((a, b) => Number(a === this.primary) - Number(b === this.primary))) {
      if (link.target.key ? !this.dialler.isSeated(link.target) : !link.proved) link.close(needless());
    }
  }

  /** The device's own network works, so if its only seat is silent, that has failed. */
  private guestWelcomed(guest: Link, now: number): void {
    if (this.primary && this.scouts.get(guest) === this.primary && !guest.outOfTouch) {
      for (const link of [this.standby, this.primary]) if (link) this.giveUp(link, now);
    }
    const unheard = !this.primary || this.watchdog.silent(this.primary, now);
    if (unheard && !guest.atGateway) this.dialler.gateways.bridgeAnswered();
    if (unheard && this.dialler.leaveLoneSeat()) {
      for (const link of this.links) if (link.target.key) this.giveUp(link, now);
    }
    this.endVisit(guest, now);
  }

  /** Closes a guest's link, once its bridge has no more facts to give. */
  private endVisit(guest: Link, now: number): void {
    if (this.comparingMaps.has(guest) && now - guest.heardAt < MAP_ANSWER_MS) return;
    const seatless = this.dialler.shard === undefined && this.dialler.gateways.entranceUrls.length === 0;
    guest.close(seatless ? new ShardlineError("incompatible", "the map gives no bridge a WebSocket URL") : needless());
  }

  private takeWelcome(link: Link, welcome: Welcome): void {
    link.toldOffsetMs = Number(welcome.timeMs) - performance.now();
    // Attempts expire by this time, and only the primary keeps it right.
    if (link === this.primary || !this.primary?.welcomed) this.setClock(welcome.timeMs);
    link.welcomed = true;
    if (!link.target.key) return void this.guestWelcomed(link, performance.now());
    this.dialler.welcomed(performance.now(), link === this.primary);
    // They wait in a crowd, where each would cost a handshake that nothing needs yet.
    if (link === this.primary) this.dropWaitingDials();
    this.grants.forgetFailures();
    this.user = welcome.user;
    this.error = undefined;
    if (!welcome.pass) return;
    this.profile.savePass(this.dialler.shard, welcome.pass);
    // A full shard would refuse its promotion, as a newcomer's.
    if (this.standby?.hadPass === false) this.standby.close(new ShardlineError("unavailable", "it showed no pass"));
  }

  /** Decrypting is slow on a phone, so the frames that have come with the token go first. */
  private takeToken(link: Link, token: Token): void {
    const { key } = link.target;
    if (key) setTimeout(() => link.closed || this.profile.saveToken(token, key));
  }

  private takeRejection(rejected: Rejected): void {
    const { problem } = rejected;
    // A grant that ran out while the device was away is nobody's fault.
    if (this.grants.reject(rejected) && problem && !this.grants.seemsOver(this.grants.current)) {
      this.warned = { text: problem.detail, at: performance.now() };
    }
  }

  private takeGoodbye(link: Link, problem: Problem): void {
    const now = performance.now();
    const error = fromProblem(problem);
    // A bridge passes on nothing from a client that it has not welcomed.
    this.client.dismissed(link, link.welcomed ? problem : { ...problem, unpassedFrom: 1n });
    if (problem.code === Code.DENIED && link.grant) this.grants.discard(link.grant, error);
    if (problem.code === Code.KEY_IN_USE) this.warned = { text: problem.detail, at: now };
    if (problem.code === Code.OVERLOADED && link === this.primary) this.dialler.hold(now, problem.retryMs);
    if ([Code.INCOMPATIBLE, Code.INVALID].includes(problem.code) && link === this.primary)
      this.dialler.hold(now, REFUSED_MS);
    // At a gateway it is the user's places that are taken, and no other shard would help.
    if (problem.code === Code.SHARD_FULL && link === this.primary && link.target.gateway) {
      this.dialler.hold(now, problem.retryMs);
      link.close(new ShardlineError("overloaded", problem.detail));
    } else if (problem.code === Code.SHARD_FULL && link === this.primary) {
      this.dialler.shardFull(now, problem.retryMs);
      this.dropAll(new ShardlineError("overloaded", problem.detail));
    }
    link.close(error);
  }

  private takeBeat(link: Link, beat: Beat): void {
    const now = performance.now();
    const { primary, watchdog } = this;
    link.toldOffsetMs = Number(beat.timeMs) - now;
    this.congestion.heard(link.target.name, beat, link.rttMs, now);
    if (beat.echo > 0n && link.grant) this.grants.noteRead(link.grant);
    // The standby is judged by the same requests as the primary was, though they may have ended since.
    const awaited = (home: number) =>
      link === primary ? this.client.awaitsHome(home) : watchdog.staleHomes.includes(home);
    const stale = beat.stale.filter((home) => this.client.followsHome(home) || awaited(home));
    if (link === primary) {
      if (!link.backlogged) this.setClock(beat.timeMs);
      this.client.newsless(stale);
      watchdog.primaryReported(stale, now, beat.everywhere);
      watchdog.allStale = beat.stale;
      watchdog.noteSlack(beat.slackMs, beat.echo > 0n);
      if (beat.echo > 0n) return;
      const stray = this.standby?.welcomed && this.dialler.gateways.isStray(link.target, this.standby.target);
      if (stray && stale.length === 0) this.standby?.close(needless());
      watchdog.hadStandby = this.standby?.welcomed === true;
      keepAlive(link, this.standby, now, true);
      this.dialler.noteHold(beat.hold);
      this.dialler.noteLighter(beat.lighter);
    } else if (primary && beat.silent === signerOf(primary.target)) {
      // One that comes late has waited in the queue that caused it.
      if (this.steadyMs(now) - Number(beat.timeMs) >= BEAT_MS) return;
      if (beat.slow) return void primary.close(new ShardlineError("unavailable", `${primary.target.name} is slow`));
      watchdog.hintedAt = now;
      primary.ping();
    } else if (primary && beat.echo > 0n) {
      watchdog.standbyAnswered(beat, now, this.congestion.late.has(link.target.name));
      // A move would put open attempts in doubt, or lengthen a queue. The bridge then asks another member.
      if (this.client.sending() || beat.slackMs > 0) this.handover = undefined;
      const forRequests = !watchdog.staleHomes.some((home) => this.client.followsHome(home));
      watchdog.straddles = forRequests && beat.stale.some((home) => !watchdog.allStale.includes(home));
      this.compare(primary, link, stale, beat.slackMs === 0 && watchdog.slackMs === 0, now);
    }
  }

  /** A gateway that hears no bridge cannot tell its own cut from an outage of them all, so it has a few clients look. */
  private scout(primary: Link, now: number): void {
    const target = this.dialler.nextGuest(now, [...this.links]);
    const guest = target && this.open(target, now);
    if (guest) this.scouts.set(guest, primary);
  }

  private compare(primary: Link, standby: Link, stale: number[], calm: boolean, now: number): void {
    // A queue at the bridges explains a late read or post better, and a crowd's dials would lengthen it.
    const needed = stale.filter((home) => calm || this.client.followsHome(home));
    const askedTo = this.handover?.to === standby.target.name && now < this.handover.until;
    this.watchdog.standbyReported(stale);
    if (this.bearsSilence(primary, now)) return;
    if (this.watchdog.shouldSwitch(primary, stale, now)) {
      this.giveUp(primary, now);
    } else if (askedTo && stale.length === 0) {
      this.handover = undefined;
      primary.close(new ShardlineError("unavailable", `${primary.target.name} has handed the client over`));
    } else if (this.watchdog.shouldTryThirdSeat(needed, standby.rttMs, now)) {
      this.giveUp(standby, now);
    }
  }

  /** The seat that replaces a standby is the one that was not tried last, so it is the one asked for. */
  private takeHandover(link: Link, name: string): void {
    if (link === this.primary && link.target.gateway && !name) return void this.scout(link, performance.now());
    const to = link.target.gateway ? this.dialler.gateways.partnerUrl(name) : name;
    if (link !== this.primary || !to || !this.standby?.welcomed || to === link.target.name) return;
    this.handover = { to, until: performance.now() + HANDOVER_MS };
    if (this.standby.target.name === to) return void this.standby.ping();
    this.standby.close(new ShardlineError("unavailable", `the client is moving to ${to}`));
    this.dialler.hastenStandby();
  }
}
