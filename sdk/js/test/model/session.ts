import { decodeJwt } from "jose";
import { Code, type Read, Role, type Send } from "../../src/gen/wire_pb.js";
import type { Incoming } from "../../src/protocol/frames.js";
import { ID_BYTES } from "../../src/protocol/id.js";
import { view } from "../../src/util/bytes.js";
// biome-ignore lint/suspicious/noImportCycles: a session is a part of the model, and sees all of it.
import type { Model } from "./model.js";
import { SEATS } from "./outages.js";
import type { FarEnd, ModelSocket } from "./socket.js";

const BEAT_MS = 1000;
const STALE_MS = 900;
/** How long a read waits for the bridge's own seat, and for another bridge. */
const CONFIRM_MS = 1000;
const CALL_MS = 2500;
const DENIED = { code: Code.DENIED, detail: "the grant has expired" };
const EXPIRED = { code: Code.EXPIRED };
const REVOKED = { code: Code.DENIED, detail: "the grant has been revoked" };
const ROLLED_BACK = { code: Code.UNAVAILABLE, detail: "the channel's home has been rolled back" };

/** A bridge's end of one client's link. An attempt that meets an outage gets no answer. */
export class Session implements FarEnd {
  /** How far each joined channel has been pushed. */
  readonly joined = new Map<string, number | undefined>();
  private readonly watched = new Map<number, { channel: string; told?: number | "stall" }>();
  private watchSerial = 0n;
  private readonly beats: ReturnType<typeof setInterval>;
  private role = Role.GUEST;
  private grantEndMs = 0;
  private newestGrant = 0;
  private token = "";
  /** The last attempt that it has read. */
  private passed = 0n;

  constructor(
    private readonly model: Model,
    readonly bridge: string,
    private readonly socket: ModelSocket,
  ) {
    socket.far = this;
    // The period's rounding spreads the links' beats over the second.
    this.beats = setInterval(() => this.beat(), BEAT_MS + Math.random() * 25);
  }

  take(frame: Incoming): void {
    if (frame.case === "hello") {
      if (frame.value.mapVersion < this.model.map.version) this.giveMap();
      this.role = frame.value.role;
      for (const token of frame.value.grants) this.takeGrant(token);
      if (this.role !== Role.GUEST && this.expired) this.dismiss();
      else if (this.role !== Role.GUEST && this.banned) this.shutOut();
      else this.socket.give({ case: "welcome", value: { timeMs: BigInt(this.model.networkMs) } });
    }
    if (frame.case === "grant") this.takeGrant(frame.value);
    if (frame.case === "promote") this.role = Role.PRIMARY;
    if (frame.case === "ping") this.tell(frame.value.stamp);
    if (frame.case === "send") this.save(frame.value);
    if (frame.case === "read") this.read(frame.value);
    if (frame.case === "watch") {
      this.watchSerial = frame.value.serial;
      for (const number of frame.value.drops) this.watched.delete(number);
      for (const { number, channel } of frame.value.interests) this.watched.set(number, { channel });
      this.tellHeads();
    }
    if (frame.case === "leave") for (const channel of frame.value.channels) this.joined.delete(channel);
    if (frame.case === "join") {
      for (const { channel, after, hash } of frame.value.wants) {
        this.joined.set(channel, after === undefined ? undefined : Number(after));
        if (hash && this.refutes(channel, Number(after), hash)) this.drop(channel, ROLLED_BACK);
        this.push(channel);
      }
      this.dropUnallowed();
    }
  }

  giveMap(): void {
    this.joined.clear();
    this.socket.give({ case: "map", value: this.model.map.signed });
  }

  dropUnallowed(): void {
    if (!this.revoked) return;
    for (const channel of this.joined.keys()) this.drop(channel, this.revokedIn(channel));
  }

  get open(): boolean {
    return this.socket.far !== undefined;
  }

  shutOut(): void {
    const [grant, ban] = [this.token.slice(-16), { throughMs: BigInt(this.model.bannedThroughMs) }];
    this.socket.give({ case: "rejected", value: { grant, revoked: true, ban, problem: REVOKED } });
    this.socket.give({ case: "goodbye", value: { ...REVOKED, unpassedFrom: this.passed + 1n } });
    this.hangUp();
  }

  hangUp(): void {
    this.socket.hangUp();
    this.end();
  }

  end(): void {
    clearInterval(this.beats);
    this.joined.clear();
    this.socket.far = undefined;
  }

  push(channel: string): void {
    const waitMs = this.waitMs(channel);
    if (!this.joined.has(channel) || waitMs === Infinity) return;
    setTimeout(
      () => {
        const [log, after] = [this.model.log(channel), this.joined.get(channel)];
        if (!this.joined.has(channel) || after === log.head) return;
        if (after !== undefined && after > log.head) return this.drop(channel, ROLLED_BACK);
        this.socket.give({ case: "run", value: this.model.seal(log.since(after ?? log.head)) });
        this.joined.set(channel, log.head);
      },
      waitMs + this.model.rttMs / 2,
    );
  }

  private refutes(channel: string, seq: number, hash: bigint): boolean {
    const log = this.model.log(channel);
    return seq <= log.head && view(log.since(seq).hashAt(seq)).getBigUint64(0) !== hash;
  }

  private drop(channel: string, problem: typeof REVOKED): void {
    this.joined.delete(channel);
    this.socket.give({ case: "joined", value: { channel, problem } });
  }

  /** A bridge tells of a revocation ahead of the denials that follow from it. */
  private revokedIn(channel: string): typeof REVOKED {
    const [grant, ban] = [
      this.token.slice(-16),
      { channel, throughMs: BigInt((decodeJwt(this.token).iat ?? 0) * 1000) },
    ];
    this.socket.give({ case: "rejected", value: { grant, revoked: true, partly: true, ban, problem: REVOKED } });
    return REVOKED;
  }

  private get revoked(): boolean {
    return this.model.revokedThrough > 0 && this.newestGrant <= this.model.revokedThrough;
  }

  private get banned(): boolean {
    return this.model.bannedThrough > 0 && this.newestGrant <= this.model.bannedThrough;
  }

  private get expired(): boolean {
    return this.grantEndMs <= this.model.networkMs;
  }

  private waitMs(channel: string): number {
    return this.model.outage(this.bridge, this.model.map.home(channel)).leftMs;
  }

  private takeGrant(token: string): void {
    this.token = token;
    this.grantEndMs = Math.max(this.grantEndMs, (decodeJwt(token).exp ?? 0) * 1000);
    this.newestGrant = Math.max(this.newestGrant, Number(decodeJwt(token).number ?? 0));
  }

  private tellHeads(): void {
    const { model, watchSerial: serial } = this;
    for (const [number, watch] of this.watched) {
      const log = model.log(watch.channel);
      const news = this.waitMs(watch.channel) === Infinity ? "stall" : log.head;
      if (news === watch.told) continue;
      watch.told = news;
      const ids = log.saved.at(-1)?.id ?? new Uint8Array(ID_BYTES);
      const told = news === "stall" ? { stalled: [number] } : { numbers: [number], ids, posts: [BigInt(news)] };
      this.socket.give({ case: "watched", value: { serial, ...told } });
    }
  }

  private beat(): void {
    this.tellHeads();
    if (this.role !== Role.GUEST && this.expired) this.dismiss();
    else if (this.role === Role.PRIMARY) this.tell(0n);
  }

  private dismiss(): void {
    for (const channel of this.joined.keys()) this.socket.give({ case: "joined", value: { channel, problem: DENIED } });
    this.socket.give({ case: "goodbye", value: DENIED });
    this.hangUp();
  }

  private tell(echo: bigint): void {
    const { model } = this;
    const stale = [...SEATS.keys()].filter((home) => {
      const { sinceMs, leftMs } = model.outage(this.bridge, home);
      return leftMs > 0 && sinceMs > STALE_MS + model.rttMs;
    });
    const everywhere = stale.filter((home) => model.isMarked(home));
    if (echo > 0n) model.pings++;
    this.socket.give({
      case: "beat",
      value: { timeMs: BigInt(model.networkMs), stale, everywhere, echo, slackMs: model.slackMs },
    });
  }

  private save({ attempt, content: send }: Send): void {
    if (!send) throw new Error("a send has no content");
    const { channel } = send;
    const { rttMs } = this.model;
    const unlessLost = (step: () => void, afterMs: number) =>
      this.waitMs(channel) === 0 && setTimeout(() => this.waitMs(channel) === 0 && step(), afterMs);
    this.model.attempts++;
    this.passed = attempt;
    if (this.expired) {
      this.socket.give({ case: "ack", value: { attempt, problem: DENIED } });
      return;
    }
    if (send.expiresMs < this.model.networkMs) {
      const timeMs = BigInt(this.model.networkMs);
      unlessLost(() => this.socket.give({ case: "ack", value: { attempt, timeMs, problem: EXPIRED } }), rttMs);
      return;
    }
    unlessLost(() => {
      const id = this.model.save(send);
      const answer = id ? { id } : { problem: { code: Code.OUT_OF_ORDER } };
      unlessLost(() => this.socket.give({ case: "ack", value: { attempt, ...answer } }), rttMs / 2);
    }, 1.5 * rttMs);
  }

  private read({ id, queries }: Read): void {
    const { model, socket } = this;
    const plans = queries.map((query) => {
      const { channel } = query;
      const limitMs = SEATS[model.map.home(channel)]?.includes(this.bridge) ? CONFIRM_MS : CALL_MS;
      const { sinceMs } = model.outage(this.bridge, model.map.home(channel));
      const electingMs = Math.ceil(Math.max(CALL_MS - Math.max(sinceMs + limitMs - STALE_MS, 0), 0));
      const known = model.tellsCommitted && sinceMs < Infinity;
      const committed = known ? (BigInt(Math.floor(model.networkMs - sinceMs) + 1) << 16n) - 1n : 0n;
      const failure = this.waitMs(channel) > limitMs ? { code: Code.UNAVAILABLE, electingMs, committed } : undefined;
      const problem = this.expired ? DENIED : this.revoked ? this.revokedIn(channel) : failure;
      return { log: model.log(channel), query, problem, ms: Math.min(this.waitMs(channel), limitMs) };
    });
    const answer = () => {
      if (!socket.far) return;
      const spans = plans.map(({ log, query, problem }) => ({ ...log.span(query), problem }));
      socket.give({ case: "spans", value: { id, spans } });
      for (const [query, { after, through, problem }] of spans.entries()) {
        const run = plans[query]?.log.since(Number(after.seq), Number(through));
        if (problem || !run || run.through === run.after) continue;
        socket.give({ case: "page", value: { id, query, run: model.seal(run) } });
      }
      socket.give({ case: "readEnd", value: { id } });
    };
    setTimeout(answer, Math.max(...plans.map(({ ms }) => ms)) + 2 * model.rttMs);
  }
}
