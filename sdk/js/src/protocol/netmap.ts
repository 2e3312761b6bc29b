import { ShardlineError } from "../errors.js";
import type { Run as RunFrame, Seal } from "../gen/wire_pb.js";
import { bigEndian, concat, equal, utf8, view } from "../util/bytes.js";
import { Run } from "./chain.js";
import { Facts, formatError, unsignedError } from "./facts.js";
import type { Hearsay } from "./holders.js";
import { type Credential, type Layout, layoutOf, signerOf } from "./layout.js";
import type { PublicKey } from "./public-key.js";
import { type Retention, retentionsIn } from "./retentions.js";
import { loadSha256, sha256 } from "./sha256.js";
import { provedStatement, sealStatement } from "./statements.js";

const FORMAT = "3";
/** A text has a whole map, the news that its reader is thought to lack, or the rest that a whole map has shown it to lack. */
const [WHOLE, NEWS, REST] = ["shardline-map", "shardline-news", "shardline-rest"];

/** Splits a text, and verifies nothing. The version and the digest are those of its writer's map. */
function splitText(text: string, network: PublicKey) {
  const lines = text.trim().split("\n");
  const header = text.startsWith("shardline-") ? lines.shift()?.split(" ") : undefined;
  const [kind = WHOLE, format = FORMAT, owner, version, digest] = header ?? [];
  if (format !== FORMAT) throw formatError();
  const facts = Facts.split(lines);
  if (!facts || (header && owner !== network.text)) throw unsignedError(network);
  if (facts.all.some(({ legacy }) => legacy && legacy.format !== 1 && legacy.format !== 2)) throw formatError();
  if (header && kind === WHOLE && digest !== hex(facts.digest())) throw unsignedError(network);
  return { kind, version: Number(version), digest, facts };
}

const hex = (digest: bigint): string => digest.toString(16).padStart(16, "0");

/** A bridge that a browser can reach. */
export interface Seat {
  readonly name: string;
  readonly key: PublicKey;
  readonly url: string;
}

/** The signed facts that lay a network out, and what they come to. */
export class NetworkMap {
  readonly version: number;
  readonly digest: bigint;
  private readonly signers = new Map<number, PublicKey>();
  private readonly reachable = new Map<string, Seat>();
  private readonly begun = new WeakMap<RunFrame, Promise<Run>>();
  private retentions?: Retention[];
  private lastRound?: { claim: Uint8Array; genuine: Promise<boolean> };

  private constructor(
    readonly network: PublicKey,
    private readonly facts: Facts,
    private readonly claim: Layout,
  ) {
    this.version = facts.version();
    this.digest = facts.digest();
    // A bridge's key counts before a credential's that begins alike, and so does the first of two credentials.
    for (const { key } of [...claim.credentials].reverse()) this.signers.set(signerOf(key), key);
    for (const { name, key, web } of claim.bridges) {
      this.signers.set(signerOf(key), key);
      if (web) this.reachable.set(name, { name, key, url: web });
    }
  }

  private static of(network: PublicKey, facts: Facts, layout = layoutOf(facts)): NetworkMap {
    if (!layout) throw new ShardlineError("incompatible", "some of the map's facts are missing");
    return new NetworkMap(network, facts, layout);
  }

  static async parse(signed: string, network: PublicKey): Promise<NetworkMap> {
    await loadSha256();
    const { kind, facts } = splitText(signed, network);
    if (kind !== WHOLE) throw unsignedError(network);
    return NetworkMap.of(network, await new Facts().merge(facts, network));
  }

  /** Reads a map that this device has stored. It checked the signatures then, and the digest shows any damage since. */
  static async restore(signed: string, network: PublicKey): Promise<NetworkMap> {
    if (!signed.startsWith(`${WHOLE} `)) return NetworkMap.parse(signed, network);
    await loadSha256();
    return NetworkMap.of(network, splitText(signed, network).facts);
  }

  get signed(): string {
    return this.text(WHOLE, this.facts);
  }

  /** Merges a text from a bridge. The map is this one if nothing is new, and the reply has what the bridge may lack. */
  async receive(text: string): Promise<{ map: NetworkMap; reply?: string }> {
    const theirs = splitText(text, this.network);
    const facts = await this.facts.merge(theirs.facts, this.network);
    const layout = facts === this.facts ? this.claim : layoutOf(facts);
    if (!layout && theirs.kind === NEWS) return { map: this, reply: this.signed };
    const map = facts === this.facts ? this : NetworkMap.of(this.network, facts, layout);
    if (theirs.kind === REST || theirs.digest === hex(map.digest)) return { map };
    if (theirs.kind === WHOLE) {
      const rest = facts.filter((fact) => !theirs.facts.has(fact));
      return rest.all.length > 0 ? { map, reply: map.text(REST, rest) } : { map };
    }
    const news = facts.filter(({ serial }) => serial > theirs.version);
    // Without news, one end lacks a fact that is older than its newest, and only a whole map shows which.
    return { map, reply: news.all.length > 0 ? map.text(NEWS, news) : map.signed };
  }

  private text(kind: string, facts: Facts): string {
    return `${kind} ${FORMAT} ${this.network.text} ${this.version} ${hex(this.digest)}${facts.text()}`;
  }

  /** The shard that orders and stores a channel. */
  home(channel: string): number {
    return Math.floor((view(sha256(utf8(channel))).getUint32(0) * this.claim.shards.length) / 2 ** 32);
  }

  epochOf(channel: string): number {
    return this.claim.shards[this.home(channel)]?.epoch ?? 0;
  }

  /** How long a channel keeps its messages. */
  retentionMs(channel: string): number {
    this.retentions ??= retentionsIn(this.facts);
    const own = this.retentions.filter(({ name, prefix }) => (prefix ? channel.startsWith(name) : channel === name));
    return 1000 * Math.min(...own.map(({ seconds }) => seconds));
  }

  seats(shard: number, hearsay?: Hearsay): Seat[] {
    const listed = this.claim.shards[shard];
    const names = hearsay?.holders(shard, listed?.epoch ?? 0) ?? listed?.seats ?? [];
    return names.flatMap((name) => this.reachable.get(name) ?? []);
  }

  get bridges(): Seat[] {
    return [...this.reachable.values()];
  }

  get credentials(): readonly Credential[] {
    return this.claim.credentials;
  }

  /** Every shard in the order that a peer tries them: its channels' homes, then its rendezvous order. */
  placement(peer: PublicKey, channels: readonly string[]): number[] {
    const rendezvous = this.claim.shards
      .map((_, shard) => {
        const rank = BigInt.asUintN(63, view(sha256(peer.bytes, bigEndian(shard, 4))).getBigUint64(0));
        return { shard, rank };
      })
      .sort((a, b) => Number(a.rank - b.rank));
    return [...new Set([...channels.map((channel) => this.home(channel)), ...rendezvous.map(({ shard }) => shard)])];
  }

  /** Begins a check ahead of its turn. Each waits for another thread, and on a busy device those waits must overlap. */
  beginCheck(frame: RunFrame): void {
    const checked = this.check(frame);
    checked.catch(() => {});
    this.begun.set(frame, checked);
  }

  /** Hashes a run and checks its seal. Nothing reaches the application but through here. */
  async check(frame: RunFrame): Promise<Run> {
    const begun = this.begun.get(frame);
    if (begun) return begun;
    const run = new Run(frame.channel, Number(frame.after), frame.previous, frame.records);
    if (!frame.seal || !(await this.vouches(frame.seal, run))) {
      throw new Error(`a run of ${JSON.stringify(run.channel)} is not sealed by a bridge of the network`);
    }
    return run;
  }

  /** A round's runs come together and share a signature, which is checked once. */
  private async vouches(seal: Seal, run: Run): Promise<boolean> {
    const signer = this.signers.get(seal.signer);
    if (!signer) return false;
    const signed = provedStatement(this.network, sealStatement(this.network, seal.epoch, run), seal.proof);
    const claim = concat(signer.bytes, signed, seal.signature);
    if (!this.lastRound || !equal(this.lastRound.claim, claim)) {
      this.lastRound = { claim, genuine: signer.verify(signed, seal.signature) };
    }
    return this.lastRound.genuine;
  }
}
