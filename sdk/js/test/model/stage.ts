import { generateKeyPairSync, sign } from "node:crypto";
import { base64url } from "jose";
import { Uplink } from "../../src/connection/uplink.js";
import { Profile } from "../../src/device/profile.js";
import { Writer } from "../../src/device/writer.js";
import { Code, type Hello, Role } from "../../src/gen/wire_pb.js";
import type { SocketClass } from "../../src/index.js";
import { settle } from "../../src/options.js";
import type { Incoming, Outgoing } from "../../src/protocol/frames.js";
import { NetworkMap } from "../../src/protocol/netmap.js";
import { utf8, view } from "../../src/util/bytes.js";
import { ModelSocket, Way } from "./socket.js";

const BEAT_MS = 1600;
const TICK_MS = 100;
const SENDERS_PORT = 7400;
const SEATS = ["one", "two", "three"];

const { publicKey, privateKey } = generateKeyPairSync("ed25519");
const keyOf = (name: string) => new Uint8Array(32).fill(SEATS.indexOf(name) + 1);
const urlOf = (name: string) => `ws://${name}.invalid`;

function jwt(claims: object): string {
  const signed = [{ alg: "EdDSA" }, claims].map((part) => base64url.encode(JSON.stringify(part))).join(".");
  return `${signed}.${base64url.encode(sign(null, utf8(signed), privateKey))}`;
}

const bridges = SEATS.map((name) => ({ name, key: base64url.encode(keyOf(name)), web: urlOf(name) }));
const MAP = jwt({ map: { format: 1, version: 1, bridges, shards: [0, 1].map(() => ({ seats: SEATS, epoch: 0 })) } });

export const CREDENTIAL = new Uint8Array(32).fill(9);
const BESIDE_GATEWAYS = SEATS.map((seat) => `bridge-${seat}`);
const bridgeKeyOf = (name: string) => new Uint8Array(32).fill(BESIDE_GATEWAYS.indexOf(name) + 4);
const cardOf = (name: string) => ({ id: view(keyOf(name)).getUint32(0), name, web: urlOf(name) });

function mapWithGateways(standing = `0 2 - {"name":"phones"}`): string {
  const bridges = BESIDE_GATEWAYS.map((name) => ({ name, key: base64url.encode(bridgeKeyOf(name)), web: urlOf(name) }));
  const fact = `gateway/${base64url.encode(CREDENTIAL)} ${standing}`;
  const signature = base64url.encode(sign(null, utf8(`shardline fact\0${fact}`), privateKey));
  const shards = [{ seats: BESIDE_GATEWAYS, epoch: 0 }];
  return `${jwt({ map: { format: 1, version: 1, bridges, shards } })}\n${fact} ${signature}`;
}

interface StagedLink {
  readonly socket: ModelSocket;
  readonly bridge: string;
  welcomed?: boolean;
  primary?: boolean;
  cut?: boolean;
  hungUp?: boolean;
  quietMs?: number;
}

/** The scripted bridges that internal/peer/uplink/testdata/README.md describes, around one uplink. */
export class Stage {
  events: { at: number; text: string }[] = [];
  /** When each frame passed a bridge, either way. */
  frameTimes: number[] = [];
  sending = false;
  hasMap = false;
  /** Whether pings, promotions and closes count as events. */
  notesFrames = false;
  /** A bridge that is "thronged" answers only at that port. */
  sendersPort: "none" | "open" | "blocked" = "none";
  trustedNetwork = true;
  backendDown = false;
  /** Turns the three servers into gateways, and the seed into their balancer. They are named by their letters. */
  gateways?: { behind: string; ungrouped: string[]; key: Uint8Array };
  uplink?: Uplink;
  private readonly letters: string[] = [];
  private readonly conducts = new Map<string, { is: string; hintMs: number }>();
  private readonly links: StagedLink[] = [];
  /** The one that the client asked for first. */
  private firstShard?: number;
  private shown = "links - -";

  constructor(private readonly rttMs = 20) {}

  /** Drives the uplink as a client does. */
  async start(): Promise<void> {
    if (this.uplink) return;
    const WebSocket = new Proxy(ModelSocket, { construct: (_, [url]) => this.dial(url) }) as unknown as SocketClass;
    const grant = () =>
      this.backendDown
        ? Promise.reject(new Error("the backend is down"))
        : jwt({ sub: "user", iat: Math.floor(Date.now() / 1000), exp: Date.now() / 1000 + 3600 });
    const settings = settle({
      network: publicKey.export({ format: "jwk" }).x ?? "",
      bridges: ["wss://seed.invalid"],
      trustedNetwork: this.trustedNetwork,
      grant,
      WebSocket,
    });
    const profile = await Profile.load(new Writer(settings.storage), settings.network);
    if (this.hasMap) profile.map = await NetworkMap.parse(this.map, settings.network);
    const ignore = () => undefined;
    this.uplink = new Uplink(settings, profile.identity, profile, {
      ...{ attached: ignore, detached: ignore, dismissed: ignore, mapChanged: ignore, newsless: ignore },
      ignoredSince: ignore,
      received: async () => {},
      followsHome: (home) => home === 0,
      awaitsHome: () => false,
      sending: () => this.sending,
      wake: () => queueMicrotask(() => this.tick()),
    });
    setInterval(() => this.tick(), TICK_MS);
    setTimeout(() => this.tick());
  }

  setOnline(online: boolean): void {
    this.uplink?.setEnabled(online);
  }

  change(bridge: string, is: string, hintMs: number): void {
    this.conducts.set(bridge, { is, hintMs });
    for (const link of this.links.filter((link) => link.bridge === bridge && !link.cut)) {
      link.hungUp = is === "dead";
      if (link.hungUp) link.socket.hangUp();
      if (is === "draining") this.give(link, { case: "goodbye", value: { code: Code.DRAINING } });
      link.cut = ["dead", "frozen", "unreachable", "draining"].includes(is);
      if (link.primary) this.beat(link);
    }
  }

  hint(from: string, about: string, slow = false): void {
    this.tell(from, {
      case: "beat",
      value: { timeMs: BigInt(Date.now()), silent: view(keyOf(this.named(about))).getUint32(0), slow },
    });
  }

  handOver(from: string, to: string): void {
    this.tell(from, { case: "handover", value: { bridge: this.named(to) } });
  }

  revoke(): void {
    this.tell("A", { case: "map", value: mapWithGateways("1 3 - null") });
  }

  ungroup(letters: string[]): void {
    if (this.gateways) this.gateways.ungrouped = letters;
    for (const link of this.links) if (link.primary) this.namePartners(link);
  }

  private get map(): string {
    return this.gateways ? mapWithGateways() : MAP;
  }

  private namePartners(link: StagedLink): void {
    if (!this.gateways || link.bridge === "bridge") return;
    const out = [link.bridge, ...this.gateways.ungrouped].map((letter) => this.named(letter));
    this.give(link, { case: "partners", value: { gateways: SEATS.filter((name) => !out.includes(name)).map(cardOf) } });
  }

  private identity(name: string) {
    if (BESIDE_GATEWAYS.includes(name)) return { bridge: bridgeKeyOf(name) };
    if (!this.gateways) return { bridge: keyOf(name) };
    const timeMs = this.conducts.get(this.letter(name))?.is === "cutoff" ? 0n : BigInt(Date.now());
    return { bridge: this.gateways.key, gateway: cardOf(name), timeMs };
  }

  private tick(): void {
    this.showLinks();
    this.uplink?.tick(performance.now());
    this.showLinks();
  }

  private note(text: string): void {
    this.events.push({ at: performance.now(), text });
  }

  /** Names the bridges in the order in which they are first dialled. */
  private letter(name: string): string {
    if (name === "seed") return name;
    if (BESIDE_GATEWAYS.includes(name)) return "bridge";
    if (!this.letters.includes(name)) this.letters.push(name);
    return "ABC".charAt(this.letters.indexOf(name));
  }

  private named(letter: string): string {
    return SEATS.find((name) => this.letter(name) === letter) ?? "";
  }

  private showLinks(): void {
    const both = [this.uplink?.primary, this.uplink?.standby];
    const links = `links ${both.map((link) => (link?.welcomed ? this.letter(link.target.gateway?.name ?? link.target.name) : "-")).join(" ")}`;
    if (links !== this.shown) this.note(links);
    this.shown = links;
  }

  private give(link: StagedLink, frame: Outgoing): void {
    if (link.cut) return;
    this.frameTimes.push(performance.now());
    link.socket.give(frame);
  }

  tell(bridge: string, frame: Outgoing): void {
    for (const link of this.links) if (link.bridge === bridge && link.welcomed) this.give(link, frame);
  }

  private beat(link: StagedLink, echo = 0n): void {
    const is = this.conducts.get(link.bridge)?.is;
    const everywhere = is === "electing" || is === "cutoff" ? [0] : [];
    const stale = is === "stale" ? [0] : everywhere;
    const [hold, slackMs] = [is === "holding", is === "queueing" ? 1000 : 0];
    const [timeMs, stayMs] = [BigInt(Date.now()), is === "vouching" && !link.primary ? 2000 : 0];
    const light = [...this.conducts].find(([, other]) => other.is === "light")?.[0];
    const lighter = light ? view(keyOf(this.named(light))).getUint32(0) : 0;
    this.give(link, {
      case: "beat",
      value: { timeMs, echo, stale, everywhere, hold, slackMs, stayMs, lighter, quietMs: this.quietMs(link) },
    });
    if (is === "cutoff" && echo === 0n) this.give(link, { case: "handover", value: {} });
  }

  private keepBeating(link: StagedLink): void {
    link.primary = true;
    setTimeout(() => {
      this.beat(link);
      if (!link.cut) this.keepBeating(link);
    }, this.quietMs(link) || BEAT_MS);
  }

  private quietMs(link: StagedLink): number {
    return this.conducts.get(link.bridge)?.is === "quiet" ? (link.quietMs ?? 0) : 0;
  }

  private dial(url: string): ModelSocket {
    this.showLinks();
    const shortcutTo = SEATS.find((seat) => `${urlOf(seat)}:${SENDERS_PORT}` === url);
    const own = shortcutTo ?? [...SEATS, ...BESIDE_GATEWAYS].find((seat) => urlOf(seat) === url);
    const balanced = !own && this.gateways && this.named(this.gateways.behind);
    const name = own ?? (balanced || "seed");
    const socket = new ModelSocket(new Way(this.rttMs / 2, () => false), new Way(this.rttMs / 2, () => false));
    const link: StagedLink = { socket, bridge: this.letter(name) };
    const is = this.conducts.get(link.bridge)?.is ?? "well";
    this.links.push(link);
    this.note(`${shortcutTo ? "shortcut" : "dial"} ${balanced ? "balancer" : link.bridge}`);
    link.cut = ["dead", "frozen", "unreachable", "swamped"].includes(is);
    link.cut ||= shortcutTo ? this.sendersPort !== "open" : is === "thronged";
    const sendersPort = this.sendersPort === "none" ? 0 : SENDERS_PORT;
    if (is === "dead") setTimeout(() => socket.hangUp(), this.rttMs / 2);
    if (is === "swamped") setTimeout(() => socket.hangUp(), 8400 + this.rttMs / 2);
    socket.far = { take: (frame) => this.take(link, frame), end: () => this.end(link) };
    setTimeout(
      () => this.give(link, { case: "challenge", value: { ...this.identity(name), sendersPort } }),
      1.5 * this.rttMs,
    );
    return socket;
  }

  /** Times an event from when it left the client. */
  private noteFrame(text: string, link: StagedLink): void {
    if (this.notesFrames) this.events.push({ at: performance.now() - this.rttMs / 2, text: `${text} ${link.bridge}` });
  }

  private end(link: StagedLink): void {
    if (link.welcomed && !link.hungUp) this.noteFrame("close", link);
    link.cut = true;
  }

  private take(link: StagedLink, frame: Incoming): void {
    if (frame.case === "promote") this.noteFrame("promote", link);
    if (frame.case === "ping") this.noteFrame(frame.value.stamp > 0n ? "ping" : "speak", link);
    if (link.cut) return;
    this.frameTimes.push(performance.now());
    if (frame.case === "hello") this.greet(link, frame.value);
    if (frame.case === "promote") this.namePartners(link);
    if (frame.case === "promote") this.keepBeating(link);
    if (frame.case === "ping") link.quietMs = frame.value.quietMs;
    if (frame.case === "ping" && frame.value.stamp > 0n) this.beat(link, frame.value.stamp);
  }

  private greet(link: StagedLink, hello: Hello): void {
    const timeMs = BigInt(Date.now());
    if (hello.role === Role.GUEST) {
      if (hello.mapVersion === 0n) this.give(link, { case: "map", value: this.map });
      this.give(link, { case: "welcome", value: { timeMs } });
      return;
    }
    this.firstShard ??= hello.shard;
    const { is, hintMs } = this.conducts.get(link.bridge) ?? {};
    if (hello.role === Role.PRIMARY) this.namePartners(link);
    const code = this.refusal(is, hello);
    if (code === undefined) {
      link.welcomed = true;
      this.give(link, { case: "welcome", value: { timeMs, pass: {} } });
      if (hello.role === Role.PRIMARY) this.keepBeating(link);
      return;
    }
    this.note(`refused by ${link.bridge}`);
    this.give(link, { case: "goodbye", value: { code, retryMs: hintMs } });
    link.cut = true;
  }

  private refusal(is: string | undefined, { role, urgent, pass, shard }: Hello): Code | undefined {
    const primary = role === Role.PRIMARY;
    if (is === "overloaded" || (is === "crowded" && !primary && !urgent)) return Code.OVERLOADED;
    if (is === "draining") return Code.DRAINING;
    if (is === "cutoff") return Code.UNAVAILABLE;
    if (is === "incompatible") return Code.INCOMPATIBLE;
    return is === "full" && shard === this.firstShard && (!pass || (primary && !urgent)) ? Code.SHARD_FULL : undefined;
  }
}
