import type { Grant } from "../access/grant.js";
import { asError, ShardlineError } from "../errors.js";
import type { Challenge, Gateway, Token } from "../gen/wire_pb.js";
import { encodeFrame, FrameReader, type Incoming, type Outgoing } from "../protocol/frames.js";
import type { Identity } from "../protocol/identity.js";
import type { PublicKey } from "../protocol/public-key.js";
import { proofStatement } from "../protocol/statements.js";
import { show } from "../protocol/token.js";
import { type Bytes, equal, view } from "../util/bytes.js";
import { Download, type WaitStart } from "./download.js";
import { Payloads } from "./payloads.js";
import { Receipts } from "./receipts.js";
import { Upload } from "./upload.js";

/** A device that cannot check frames as fast as they come drops the link, and reads by credit instead. */
const MAX_UNREAD_BYTES = 32 << 20;
/** The size of a bridge's own messages. A gateway may refuse a larger one. */
const MESSAGE_BYTES = 8 << 10;
/** The usual time between two beats. */
export const BEAT_MS = 1600;
/** More than all the slack that a beat may have. */
const OLD_NEWS_MS = 1900;

/** What the client needs of a WebSocket. The browser's and that of the `ws` package both fit. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  addEventListener(type: "close" | "error", listener: (event?: object) => void): void;
  send(data: Bytes): void;
  close(): void;
  /** Ends the connection without waiting for the other end, where the socket can. */
  terminate?(): void;
}

export type SocketClass = new (url: string) => Socket;

/** Where to dial. An address from the options has no known key, and serves only to fetch the map. */
export interface Target {
  readonly name: string;
  readonly url: string;
  readonly key?: PublicKey;
  /** Replaces the URL's port, for a shortcut past a crowd. */
  readonly sendersPort?: number;
  /** Set for a gateway, and empty until its challenge. The name is the URL that is dialled, and then the gateway's own. */
  readonly gateway?: Partial<Gateway>;
  /** Among targets that have never failed, a lower one goes first. It is 0, 1 or 2. */
  readonly turn?: number;
}

/** React Native's URL has no setters. */
const urlOf = ({ url, sendersPort }: Target) =>
  sendersPort ? url.replace(/^(wss?:\/\/[^/?]*?)(:\d*)?(?=[/?]|$)/, `$1:${sendersPort}`) : url;

/** How frames name a bridge or a gateway. */
export const signerOf = (target?: Target) =>
  target?.gateway ? target.gateway.id : target?.key && view(target.key.bytes).getUint32(0);

export interface LinkOwner {
  readonly token?: Token;
  /** Whom a dial of a gateway has reached. It throws if the link is of no use. */
  identify(link: Link, challenge: Challenge): Target;
  /** The key is proved, and Hello may be sent. */
  opened(link: Link): Promise<void>;
  /** A frame has come, and waits for its turn. */
  arrived(frame: Incoming): void;
  /** The next frame waits until this one is handled. An error closes the link. */
  received(link: Link, frame: Incoming): Promise<void>;
  closed(link: Link, reason: Error): void;
}

/** Browsers never say why. */
function noLinkError({ url }: Target, { message, error }: { message?: string; error?: Error } = {}): ShardlineError {
  const reason = new ShardlineError("unavailable", `no link to ${url}${message ? `: ${message}` : ""}`);
  return Object.assign(reason, error && { cause: error });
}

function neverConnected({ error }: { error?: { syscall?: string } } = {}): boolean {
  return error?.syscall === "getaddrinfo" || error?.syscall === "connect";
}

/** One WebSocket to a bridge. */
export class Link {
  readonly dialledAt = performance.now();
  heardAt = this.dialledAt;
  /** When the last ping left that asks for an answer, and when any did. */
  pingedAt = this.dialledAt;
  spokeAt = this.dialledAt;
  /** How rare its pings ask beats with no news to be, or 0, and how long after the last frame the next beat is due. */
  quietMs = 0;
  beatMs = BEAT_MS;
  /** When the bridge last asked the client to show that it is there. */
  hailedAt = -Infinity;
  /** The least round trip of a ping, or a guess until one is answered. */
  rttMs = 0;
  /** The bridge has answered the dial with its challenge. */
  proved = false;
  welcomed = false;
  /** A gateway has, which for a guest the target does not say. */
  atGateway = false;
  /** That gateway has not told the time, so it is out of touch with the bridges. */
  outOfTouch = false;
  /** The one that the challenge named, or 0. */
  sendersPort = 0;
  /** Whether its bridge can confirm a join's places, so that they need no read. */
  confirms = false;
  /** Posts need not wait for its Welcome, since its challenge has told the time to a client that only returns. */
  postsEarly = false;
  /** The time that its bridge last told, less `performance.now()` when that arrived. */
  toldOffsetMs = 0;
  private lagMs = 0;
  /** Whether its Hello asked a bridge that is short of links to make room. */
  urgent = false;
  /** Whether its Hello showed a pass for the shard. */
  hadPass = false;
  closed = false;
  /** Its socket had a connection, as far as it tells, and ended before the client closed it. */
  hungUp = false;
  /** The newest grant that has provably reached the bridge. */
  grant?: Grant;
  readonly upload = new Upload();
  readonly download = new Download();

  private readonly socket: Socket;
  private readonly reader = new FrameReader();
  private readonly payloads = new Payloads();
  private readonly receipts?: Receipts;
  private handling = Promise.resolve();
  private renewal?: { grant: Grant; at: number };
  private unreadBytes = 0;
  private leastMs = Infinity;
  private beats = false;
  private asked?: WaitStart;
  /** An upload's further pings wait from the last answer. */
  private answered = this.download.waitFrom(this.dialledAt);
  /** When the bridge last said that a frame is slow to reach it. */
  private progressAt = -Infinity;
  /** Whether that frame had been on its way for seconds. */
  private uploadIsLong = false;
  /** The ping whose answer will show that the bridge has outlived a silence. */
  private proofPingedAt?: number;

  constructor(
    WebSocket: SocketClass,
    public target: Target,
    private readonly identity: Identity,
    private readonly owner: LinkOwner,
  ) {
    if (!target.url.startsWith("wss:")) this.receipts = new Receipts(this);
    this.socket = new WebSocket(urlOf(target));
    this.socket.binaryType = "arraybuffer";
    this.socket.addEventListener("message", ({ data }) => this.arrive(new Uint8Array(data as ArrayBuffer)));
    let ended = false;
    // A goodbye that came just before the end is still handled first.
    const end = (event?: object) => {
      // A resolver gives up after about as long as a door. Only Node tells the two apart, and only in the first event.
      if (!ended) this.hungUp = !this.closed && !neverConnected(event);
      ended = true;
      this.enqueue(() => this.close(noLinkError(target, event)));
    };
    this.socket.addEventListener("close", end);
    this.socket.addEventListener("error", end);
  }

  /** What comes may have been held up by a cut, and its bridge may have died since. */
  get backlogged(): boolean {
    return this.proofPingedAt !== undefined;
  }

  /** When the oldest ping that has no answer yet was sent. */
  get askedAt(): number | undefined {
    return this.asked?.at;
  }

  /** Until when that ping or its answer may only have been queued. */
  get flowedAt(): number {
    return this.excusedUntil(this.asked ?? this.answered);
  }

  /** Until when a wait for an answer is excused, if at all, by what has crossed either way. */
  excusedUntil(start: WaitStart): number {
    // On a link that narrow, the bridge's words pause for seconds whenever a packet is lost.
    const crossingUntil = this.uploadIsLong ? Math.min(this.upload.slowUntil, performance.now()) : -Infinity;
    return Math.max(this.download.excusedUntil(start), this.progressAt, crossingUntil);
  }

  /** From now on its bridge sends beats. */
  becomePrimary(): void {
    this.beats = true;
    this.heardAt = performance.now();
    if (this.heardAt - (this.askedAt ?? Infinity) > BEAT_MS + OLD_NEWS_MS) this.askForProof();
  }

  send(frame: Outgoing): void {
    if (this.closed) return;
    const encoded = encodeFrame(this.payloads.shorten(this.receipts?.ask(frame) ?? frame, performance.now()));
    for (let at = 0; at < encoded.length; at += MESSAGE_BYTES) this.socket.send(encoded.slice(at, at + MESSAGE_BYTES));
    if (this.upload.wrote(encoded.length)) this.ping();
  }

  ping(): void {
    this.pingedAt = performance.now();
    this.asked ??= this.download.waitFrom(this.pingedAt);
    const stamp = Math.ceil(this.pingedAt);
    this.upload.pinged(stamp);
    this.speak(stamp);
  }

  /** Without a stamp, this only shows the bridge that the client is there. */
  speak(stamp = 0): void {
    this.spokeAt = performance.now();
    this.send({ case: "ping", value: { stamp: BigInt(stamp), lagMs: this.lagMs, quietMs: this.quietMs } });
    this.lagMs = 0;
  }

  /** Keeps a live message's age for the next ping. One from before the link was missed, and is not late. */
  noteLag(ageMs: number): void {
    if (ageMs <= performance.now() - this.dialledAt) this.lagMs = Math.max(this.lagMs, Math.ceil(ageMs), 1);
  }

  /** A grant gets no answer, so a ping follows it. */
  renew(grant: Grant): void {
    this.send({ case: "grant", value: grant.token });
    this.ping();
    this.renewal = { grant, at: this.pingedAt };
  }

  close(reason: Error): void {
    if (this.closed) return;
    this.closed = true;
    // A close waits for an answer, and in Node that keeps the process alive behind a frozen bridge.
    if (this.socket.terminate) this.socket.terminate();
    else this.socket.close();
    this.owner.closed(this, reason);
  }

  private askForProof(): void {
    this.ping();
    this.proofPingedAt = this.pingedAt;
  }

  private enqueue(step: () => void | Promise<void>): void {
    this.handling = this.handling.then(step).catch((thrown) => this.close(asError(thrown)));
  }

  private arrive(message: Uint8Array): void {
    const arrivedAt = performance.now();
    const gapMs = arrivedAt - this.heardAt;
    if (this.beats && gapMs > this.beatMs + OLD_NEWS_MS) this.askForProof();
    // Other frames do not prolong a rest from beats, since news of watched channels waits for a beat.
    this.beatMs = Math.max(this.beatMs - gapMs, BEAT_MS);
    this.heardAt = arrivedAt;
    this.unreadBytes += message.length;
    if (this.unreadBytes > MAX_UNREAD_BYTES) this.close(new Error("frames come faster than they can be checked"));
    const frames = this.decode(message);
    const progress = frames.filter((frame) => frame.case === "progress").at(-1);
    if (progress) this.upload.progressed(progress.value.bytesPerSecond, arrivedAt);
    if (progress) [this.progressAt, this.uploadIsLong] = [arrivedAt, progress.value.keeps];
    this.download.arrived(arrivedAt, gapMs, message.length, this.reader.midFrame);
    if (frames.some((frame) => frame.case === "page")) this.download.pageArrived(arrivedAt);
    for (const frame of this.closed ? [] : frames) {
      // The bridge paces its pages by these receipts, so they wait for no check.
      if (frame.case === "page" && frame.value.slice.length > 0) this.send({ case: "credit", value: {} });
      this.payloads.note(frame, arrivedAt);
      this.owner.arrived(frame);
    }
    // Checked one at a time, a burst of receipts would hold up every frame behind it.
    const admissions = frames.map((frame) => (frame.case === "ack" ? this.receipts?.admit(frame.value) : undefined));
    for (const admission of admissions) admission?.catch(() => {});
    this.enqueue(async () => {
      for (const [i, frame] of frames.entries()) {
        if (admissions[i] && !(await admissions[i])) continue;
        if (!this.closed) await this.handle(frame, arrivedAt);
      }
      this.unreadBytes -= message.length;
    });
  }

  /** A garbled message ends the link in its turn. */
  private decode(message: Uint8Array): Incoming[] {
    try {
      return this.reader.take(message);
    } catch (thrown) {
      this.enqueue(() => this.close(asError(thrown)));
      return [];
    }
  }

  private async handle(frame: Incoming, arrivedAt: number): Promise<void> {
    if (frame.case === "beat") this.download.beatArrived(arrivedAt, Number(frame.value.timeMs));
    if (frame.case === "beat" && frame.value.echo === 0n) this.beatMs = Math.max(frame.value.quietMs, BEAT_MS);
    if (frame.case === "beat" && frame.value.echo > 0n) {
      [this.asked, this.answered] = [undefined, this.download.waitFrom(arrivedAt)];
      this.upload.answered(Number(frame.value.echo), arrivedAt);
      this.leastMs = Math.min(this.leastMs, Math.max(arrivedAt - Number(frame.value.echo), 1));
      this.rttMs = this.leastMs;
      if (frame.value.echo >= (this.proofPingedAt ?? 0)) this.proofPingedAt = undefined;
      if (this.renewal && frame.value.echo >= this.renewal.at) this.grant = this.renewal.grant;
    }
    if (frame.case === "hail") {
      this.hailedAt = arrivedAt;
      return this.speak();
    }
    if (this.proved || frame.case !== "challenge") return this.owner.received(this, frame);
    const { bridge, nonce } = frame.value;
    if (this.target.gateway) this.target = this.owner.identify(this, frame.value);
    if (this.target.key && !equal(bridge, this.target.key.bytes)) {
      throw new ShardlineError("unavailable", `${this.target.url} is not the bridge that the map names`);
    }
    // Connecting and upgrading take two round trips: three with TLS, and one behind a proxy.
    this.leastMs = arrivedAt - this.dialledAt;
    this.rttMs = this.leastMs / 2;
    this.proved = true;
    this.atGateway = frame.value.gateway !== undefined;
    this.outOfTouch = this.atGateway && frame.value.timeMs === 0n;
    this.sendersPort = frame.value.sendersPort;
    this.confirms = frame.value.confirms;
    if (frame.value.timeMs > 0n) this.toldOffsetMs = Number(frame.value.timeMs) - performance.now();
    const statement = proofStatement(bridge, nonce);
    // With the signature beside it, a token that the bridge does not accept costs no round trip.
    const signature = await this.identity.sign(statement);
    const token = this.target.key && show(this.owner.token, bridge, statement);
    this.send({ case: "proof", value: { identity: this.identity.key.bytes, signature, token } });
    await this.owner.opened(this);
  }
}
