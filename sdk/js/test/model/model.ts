import { generateKeyPairSync, sign } from "node:crypto";
import { base64url } from "jose";
import type { Content } from "../../src/gen/wire_pb.js";
import { Client, type Options, type SocketClass } from "../../src/index.js";
import { SALT_BYTES } from "../../src/limits.js";
import type { Run } from "../../src/protocol/chain.js";
import { NetworkMap } from "../../src/protocol/netmap.js";
import { PublicKey } from "../../src/protocol/public-key.js";
import { sealStatement } from "../../src/protocol/statements.js";
import { utf8, view } from "../../src/util/bytes.js";
import type { Fault, Stage } from "../support/one-fault.js";
import { Log } from "./log.js";
import { BRIDGES, outageMs, SEATS } from "./outages.js";
// biome-ignore lint/suspicious/noImportCycles: only the model's type goes the other way.
import { Session } from "./session.js";
import { ModelSocket, Way } from "./socket.js";
import { inVirtualTime } from "./time.js";

/** One key signs for the network, the issuer and every seal. */
const { publicKey, privateKey } = generateKeyPairSync("ed25519");
const key = new PublicKey(publicKey.export({ format: "jwk" }).x ?? "");
const MARKED_MS = 2900;
const urlOf = (bridge: string) => `wss://${bridge}.invalid`;
/** Any bridge's seal counts, so only the first needs a key that signs. */
const keyOf = (bridge: string) =>
  bridge === BRIDGES[0] ? key : new PublicKey(base64url.encode(new Uint8Array(32).fill(BRIDGES.indexOf(bridge))));

function jwt(claims: object): string {
  const signed = [{ alg: "EdDSA" }, claims].map((part) => base64url.encode(JSON.stringify(part))).join(".");
  return `${signed}.${base64url.encode(sign(null, utf8(signed), privateKey))}`;
}

function mapOf(epoch: number): Promise<NetworkMap> {
  const bridges = BRIDGES.map((name) => ({ name, key: keyOf(name).text, web: urlOf(name) }));
  const map = { format: 1, version: epoch + 1, bridges, shards: SEATS.map((seats) => ({ seats, epoch })) };
  return NetworkMap.parse(jwt({ map }), key);
}

/** Four shards on four bridges, as a client sees them. The clients are the real ones, and no socket is. */
export class Model implements Stage {
  attempts = 0;
  pings = 0;
  /** How late the bridges say that they are. */
  slackMs = 0;
  /** How far the devices' clock is ahead of the network's. */
  clockErrorMs = 0;
  /** The grants up to this number let nobody read. */
  revokedThrough = 0;
  /** The grants up to this number have been revoked in all channels. */
  bannedThrough = 0;
  /** The date through which bridges say that they are. */
  bannedThroughMs = 0;
  /** A bridge that has never heard from a silent home cannot say what that had committed. */
  tellsCommitted = true;
  /** How fast new links bring what a client is sent, and take what it sends. */
  bytesPerMs = Infinity;
  upBytesPerMs = Infinity;
  private grants = 0;
  private readonly logs = new Map<string, Log>();
  private readonly sockets: ModelSocket[] = [];
  private readonly bridgeOf = new Map<ModelSocket, string>();
  private readonly sessions: Session[] = [];
  private readonly clients: Client[] = [];
  private failure?: { victim: string; fault: Fault; at: number };
  private stalled = false;
  private election?: { home: number; at: number; ms: number };
  private apart?: { bridges: (string | undefined)[]; at: number };
  private splitAt?: number;
  private tunnel = { up: false, down: false };

  private constructor(
    public map: NetworkMap,
    readonly rttMs: number,
  ) {}

  /** `rttMs` is the round trip of every link. */
  static play<T>({ seed = 0, rttMs = 2 }, scene: (model: Model) => Promise<T>): Promise<T> {
    return inVirtualTime(seed, async () => {
      const model = new Model(await mapOf(0), rttMs);
      return scene(model).finally(() => Promise.all(model.clients.map((client) => client.close())));
    });
  }

  get networkMs(): number {
    return Date.now() - this.clockErrorMs;
  }

  grant(seconds = 3600, iat = Math.floor(this.networkMs / 1000)): string {
    const [read, post] = [{ prefixes: [""] }, { prefixes: [""] }];
    return jwt({ sub: "user", read, post, iat, exp: iat + seconds, jti: Math.random(), number: ++this.grants });
  }

  async client(_user: string, options: Partial<Options> = {}): Promise<Client> {
    const WebSocket = new Proxy(ModelSocket, { construct: (_, [url]) => this.dial(url) }) as unknown as SocketClass;
    const usual = { network: key.text, bridges: BRIDGES.map(urlOf), grant: () => this.grant(), WebSocket };
    const client = await Client.open({ ...usual, ...options });
    this.clients.push(client);
    return client;
  }

  async fail(victim: string | undefined, fault: Fault): Promise<void> {
    this.failure = { victim: victim ?? "", fault, at: performance.now() };
  }

  /** From now on no home has a quorum. */
  stall(): void {
    this.stalled = true;
  }

  /** One home has no leader for this long. */
  elect(home: number, ms: number): void {
    this.election = { home, at: performance.now(), ms };
  }

  /** Takes the right to read from every grant so far. */
  revoke(): void {
    this.revokedThrough = this.grants;
    for (const session of this.sessions) session.dropUnallowed();
  }

  /** Revokes every grant so far. */
  ban(throughMs = this.networkMs): void {
    [this.bannedThrough, this.bannedThroughMs] = [this.grants, Math.floor(throughMs / 1000) * 1000];
    for (const session of this.sessions) if (session.open) session.shutOut();
  }

  /** The hosts restart from snapshots, in which a channel ends at `seq`. */
  rollBack(channel: string, seq: number): void {
    this.log(channel).cut(seq);
    for (const session of this.sessions) session.hangUp();
  }

  hangUp(bridge: string | undefined): void {
    for (const session of this.sessions) if (session.bridge === bridge) session.hangUp();
  }

  /** Each channel, once for every link that has joined it. */
  get joins(): string[] {
    return this.sessions.flatMap(({ joined }) => [...joined.keys()]);
  }

  /** Every shard begins a new epoch, in which a channel ends at `seq`. */
  async force(channel: string, seq: number): Promise<void> {
    this.map = await mapOf(this.map.version);
    this.log(channel).cut(seq);
    for (const session of this.sessions) session.giveMap();
  }

  /** Saves another user's posts. */
  post(channel: string, ...texts: string[]): void {
    for (const text of texts) {
      this.save({ channel, key: `${Math.random()}`, salt: new Uint8Array(SALT_BYTES), payload: utf8(text) } as Content);
    }
  }

  /** Whether beats say that no seat has the home. They do so only for as long as an election takes. */
  isMarked(home: number): boolean {
    return this.election?.home === home && performance.now() - this.election.at < MARKED_MS + this.rttMs;
  }

  get dials(): number {
    return this.sockets.length;
  }

  /** From now on these bridges reach no home. */
  cutOff(...bridges: (string | undefined)[]): void {
    this.apart = { bridges, at: performance.now() };
  }

  /** From now on the first two bridges do not reach the other two. */
  split(): void {
    this.splitAt = performance.now();
  }

  /** Has a bridge ask its clients to move. */
  handOver(from: string | undefined, bridge: string): void {
    for (const socket of this.sockets)
      if (this.bridgeOf.get(socket) === from) socket.give({ case: "handover", value: { bridge } });
  }

  /** Holds up what all clients send and what they are sent, or lets it pass again. */
  hold({ up = false, down = false }): void {
    this.tunnel = { up, down };
    for (const way of this.sockets.flatMap(({ up, down }) => [up, down])) way.flush();
  }

  outage(bridge: string, home: number): { sinceMs: number; leftMs: number } {
    if (this.stalled) return { sinceMs: Infinity, leftMs: Infinity };
    if (this.election?.home === home) {
      const sinceMs = performance.now() - this.election.at;
      return { sinceMs, leftMs: Math.max(this.election.ms - sinceMs, 0) };
    }
    if (this.apart?.bridges.includes(bridge)) return { sinceMs: performance.now() - this.apart.at, leftMs: Infinity };
    const beyond = SEATS[home]?.filter((seat) => BRIDGES.indexOf(seat) < 2 !== BRIDGES.indexOf(bridge) < 2);
    if (this.splitAt !== undefined && beyond?.length === 2)
      return { sinceMs: performance.now() - this.splitAt, leftMs: Infinity };
    if (!this.failure) return { sinceMs: 0, leftMs: 0 };
    const { victim, fault, at } = this.failure;
    const sinceMs = performance.now() - at;
    return { sinceMs, leftMs: Math.max(outageMs(bridge, home, victim, fault, this.rttMs) - sinceMs, 0) };
  }

  log(channel: string): Log {
    const home = () => ({ shard: this.map.home(channel), epoch: this.map.epochOf(channel), time: this.networkMs });
    const log = this.logs.get(channel) ?? new Log(channel, home);
    this.logs.set(channel, log);
    return log;
  }

  save(send: Content): Uint8Array | undefined {
    const id = this.log(send.channel).save(send);
    for (const session of this.sessions) session.push(send.channel);
    return id;
  }

  seal(run: Run) {
    const epoch = this.map.epochOf(run.channel);
    const seal = {
      epoch,
      signer: view(key.bytes).getUint32(0),
      signature: sign(null, sealStatement(key, epoch, run), privateKey),
    };
    return {
      channel: run.channel,
      after: BigInt(run.after),
      previous: run.hashAt(run.after),
      records: run.bytes,
      seal,
    };
  }

  private dial(url: string): ModelSocket {
    const bridge = BRIDGES.find((name) => urlOf(name) === url) ?? "";
    const loses = (way: "mute" | "deaf") => {
      const fault = this.failure?.victim === bridge ? this.failure.fault : {};
      return fault === "frozen" || (fault.clients === true && fault[way] === true);
    };
    const up = new Way(this.rttMs / 2, () => this.tunnel.up || loses("deaf"));
    const down = new Way(this.rttMs / 2, () => this.tunnel.down || loses("mute"));
    [down.bytesPerMs, up.bytesPerMs] = [this.bytesPerMs, this.upBytesPerMs];
    const socket = new ModelSocket(up, down);
    this.sockets.push(socket);
    this.bridgeOf.set(socket, bridge);
    const accept = () => {
      this.sessions.push(new Session(this, bridge, socket));
      socket.give({ case: "challenge", value: { bridge: keyOf(bridge).bytes } });
    };
    // Connecting takes a round trip, and then the upgrade request goes.
    up.carry(() => down.carry(() => up.carry(accept)));
    return socket;
  }
}
