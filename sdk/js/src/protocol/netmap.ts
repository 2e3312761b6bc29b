import { base64url, decodeJwt } from "jose";
import { ifSound, ShardlineError } from "../errors.js";
import type { Run as RunFrame, Seal } from "../gen/wire_pb.js";
import { bigEndian, concat, equal, utf8, view } from "../util/bytes.js";
import { Run } from "./chain.js";
import { PublicKey } from "./public-key.js";
import { sha256 } from "./sha256.js";
import { provedStatement, sealStatement } from "./statements.js";

const FORMATS = [1, 2];
/** A map is named by its version, and by this much of its signature. */
const ID_CHARS = 11;

interface MapClaim {
  format: number;
  version: number;
  lineage?: string[];
  bridges: { name: string; key: string; web?: string }[];
  shards: { seats: string[]; epoch: number }[];
}

/** A bridge that a browser can reach. */
export interface Seat {
  readonly name: string;
  readonly key: PublicKey;
  readonly url: string;
}

/** One version of the signed document that lays a network out. */
export class NetworkMap {
  readonly version: number;
  private readonly signers = new Map<number, PublicKey>();
  private readonly reachable = new Map<string, Seat>();
  private readonly begun = new WeakMap<RunFrame, Promise<Run>>();
  private lastRound?: { claim: Uint8Array; genuine: Promise<boolean> };

  private constructor(
    readonly network: PublicKey,
    readonly signed: string,
    private readonly claim: MapClaim,
  ) {
    this.version = claim.version;
    for (const { name, key: text, web } of claim.bridges) {
      const key = new PublicKey(text);
      this.signers.set(view(key.bytes).getUint32(0), key);
      if (web) this.reachable.set(name, { name, key, url: web });
    }
  }

  static async parse(signed: string, network: PublicKey): Promise<NetworkMap> {
    const cut = signed.lastIndexOf(".");
    const signature = ifSound(() => base64url.decode(signed.slice(cut + 1)));
    if (!signature || !(await network.verify(utf8(signed.slice(0, cut)), signature))) {
      throw new ShardlineError("incompatible", `the map is not signed by network ${network.text}`);
    }
    const payload = decodeJwt<{ map?: MapClaim }>(signed);
    if (!payload.map || !FORMATS.includes(payload.map.format)) {
      throw new ShardlineError(
        "incompatible",
        `the map is not of format ${FORMATS.join(" or ")}, which this release reads`,
      );
    }
    return new NetworkMap(network, signed, payload.map);
  }

  /** Whether this map is the other, or says that it was made from it. */
  includes({ signed, version }: NetworkMap): boolean {
    const signature = signed.slice(signed.lastIndexOf(".") + 1);
    return signed === this.signed || !!this.claim.lineage?.includes(`${version}.${signature.slice(0, ID_CHARS)}`);
  }

  /** The shard that orders and stores a channel. */
  home(channel: string): number {
    return Math.floor((view(sha256(utf8(channel))).getUint32(0) * this.claim.shards.length) / 2 ** 32);
  }

  epochOf(channel: string): number {
    return this.claim.shards[this.home(channel)]?.epoch ?? 0;
  }

  seats(shard: number): Seat[] {
    return this.claim.shards[shard]?.seats.flatMap((name) => this.reachable.get(name) ?? []) ?? [];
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
