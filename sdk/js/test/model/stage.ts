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

interface StagedLink {
  readonly socket: ModelSocket;
  readonly bridge: string;
  welcomed?: boolean;
  primary?: boolean;
  cut?: boolean;
  quietMs?: number;
}

/** The scripted bridges that internal/peer/uplink/testdata/README.md describes, around one uplink. */
export class Stage {
  events: { at: number; text: string }[] = [];
  /** When each frame passed a bridge, either way. */
  frameTimes: number[] = [];
  sending = false;
  hasMap = false;
  /** A bridge that is "thronged" answers only at that port. */
  sendersPort: "none" | "open" | "blocked" = "none";
  trustedNetwork = true;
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
    const grant = () => jwt({ sub: "user", iat: Math.floor(Date.now() / 1000), exp: Date.now() / 1000 + 3600 });
    const settings = settle({
      network: publicKey.export({ format: "jwk" }).x ?? "",
      bridges: ["wss://seed.invalid"],
      trustedNetwork: this.trustedNetwork,
      grant,
      WebSocket,
    });
    const profile = await Profile.load(new Writer(settings.storage), settings.network);
    if (this.hasMap) profile.map = await NetworkMap.parse(MAP, settings.network);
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
      if (is === "dead") link.socket.hangUp();
      link.cut = ["dead", "frozen", "unreachable"].includes(is);
      if (link.primary) this.beat(link);
    }
  }

  hint(from: string, about: string): void {
    this.tell(from, {
      case: "beat",
      value: { timeMs: BigInt(Date.now()), silent: view(keyOf(this.named(about))).getUint32(0) },
    });
  }

  handOver(from: string, to: string): void {
    this.tell(from, { case: "handover", value: { bridge: this.named(to) } });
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
    if (!this.letters.includes(name)) this.letters.push(name);
    return "ABC".charAt(this.letters.indexOf(name));
  }

  private named(letter: string): string {
    return SEATS.find((name) => this.letter(name) === letter) ?? "";
  }

  private showLinks(): void {
    const both = [this.uplink?.primary, this.uplink?.standby];
    const links = `links ${both.map((link) => (link?.welcomed ? this.letter(link.target.name) : "-")).join(" ")}`;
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
    const [stale, everywhere] = [is === "stale" || is === "electing" ? [0] : [], is === "electing" ? [0] : []];
    const [hold, slackMs] = [is === "holding", is === "queueing" ? 1000 : 0];
    const [timeMs, stayMs] = [BigInt(Date.now()), is === "vouching" && !link.primary ? 2000 : 0];
    const light = [...this.conducts].find(([, other]) => other.is === "light")?.[0];
    const lighter = light ? view(keyOf(this.named(light))).getUint32(0) : 0;
    this.give(link, {
      case: "beat",
      value: { timeMs, echo, stale, everywhere, hold, slackMs, stayMs, lighter, quietMs: this.quietMs(link) },
    });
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
    const name = shortcutTo ?? SEATS.find((seat) => urlOf(seat) === url) ?? "seed";
    const socket = new ModelSocket(new Way(this.rttMs / 2, () => false), new Way(this.rttMs / 2, () => false));
    const link: StagedLink = { socket, bridge: this.letter(name) };
    const is = this.conducts.get(link.bridge)?.is ?? "well";
    this.links.push(link);
    this.note(`${shortcutTo ? "shortcut" : "dial"} ${link.bridge}`);
    link.cut = ["dead", "frozen", "unreachable"].includes(is);
    link.cut ||= shortcutTo ? this.sendersPort !== "open" : is === "thronged";
    const sendersPort = this.sendersPort === "none" ? 0 : SENDERS_PORT;
    if (is === "dead") setTimeout(() => socket.hangUp(), this.rttMs / 2);
    socket.far = { take: (frame) => this.take(link, frame), end: () => Object.assign(link, { cut: true }) };
    setTimeout(
      () => this.give(link, { case: "challenge", value: { bridge: keyOf(name), sendersPort } }),
      1.5 * this.rttMs,
    );
    return socket;
  }

  private take(link: StagedLink, frame: Incoming): void {
    if (link.cut) return;
    this.frameTimes.push(performance.now());
    if (frame.case === "hello") this.greet(link, frame.value);
    if (frame.case === "promote") this.keepBeating(link);
    if (frame.case === "ping") link.quietMs = frame.value.quietMs;
    if (frame.case === "ping" && frame.value.stamp > 0n) this.beat(link, frame.value.stamp);
  }

  private greet(link: StagedLink, hello: Hello): void {
    const timeMs = BigInt(Date.now());
    if (hello.role === Role.GUEST) {
      if (hello.mapVersion === 0n) this.give(link, { case: "map", value: MAP });
      this.give(link, { case: "welcome", value: { timeMs } });
      return;
    }
    this.firstShard ??= hello.shard;
    const { is, hintMs } = this.conducts.get(link.bridge) ?? {};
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
    if (is === "incompatible") return Code.INCOMPATIBLE;
    return is === "full" && shard === this.firstShard && (!pass || (primary && !urgent)) ? Code.SHARD_FULL : undefined;
  }
}
