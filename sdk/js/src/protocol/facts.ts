import { base64url, decodeJwt } from "jose";
import { ifSound, ShardlineError } from "../errors.js";
import { utf8, view } from "../util/bytes.js";
import type { PublicKey } from "./public-key.js";
import { sha256 } from "./sha256.js";

const FACT_CONTEXT = "shardline fact\0";
const UNGUARDED = "-";
/** The fact that ends every change. It has the hash of all the others, so its signature vouches for them too. */
const COVER = "whole";
/** The fact that voids every earlier one on a channel or a prefix. */
const SWEEP = "swept";
/** The subject of a whole map of format 1 or 2, which stays among the facts as one of them. */
const LEGACY = "";

export interface LegacyMap {
  format: number;
  version: number;
  tuned?: number;
  lineage?: string[];
  bridges: { name: string; key: string; web?: string }[];
  retired?: string[];
  limits?: { retention_seconds?: number };
  shards: { seats: string[]; epoch: number; forced?: number; since?: number[]; seen?: number }[];
}

/** One signed line of a map. docs/map.md has the rules, which must give the very facts that a bridge keeps. */
export interface Fact {
  readonly line: string;
  readonly subject: string;
  readonly rank: number;
  readonly serial: number;
  /** A guarded fact's own ID, and then those of the facts that it replaces. */
  readonly ids: readonly string[];
  readonly value: string;
  readonly signature: string;
  readonly legacy?: LegacyMap;
}

export const unsignedError = (network: PublicKey) =>
  new ShardlineError("incompatible", `the map is not signed by network ${network.text}`);

export const formatError = () =>
  new ShardlineError("incompatible", "the map is not of format 1 to 4, which this release reads");

function splitFact(line: string): Fact | undefined {
  const signature = line.slice(-86);
  const fields = /^(\S+) (\d+) (\d+) (\S+) (.*) [\w-]{86}$/s.exec(line);
  if (fields) {
    const [, subject = "", rank, serial, guard = "", value = ""] = fields;
    return { line, subject, rank: Number(rank), serial: Number(serial), ids: guard.split(","), value, signature };
  }
  // An earlier format's token has no space, and every fact has. So neither's signature can stand for the other's.
  if (line.includes(" ")) return undefined;
  const legacy = ifSound(() => decodeJwt<{ map?: LegacyMap }>(line).map);
  return legacy && { line, subject: LEGACY, rank: 0, serial: legacy.version, ids: [], value: "", signature, legacy };
}

/** The keys that a map has retired. Early releases could leave one listed too, and then trusted it. */
export const retiredIn = ({ retired = [], bridges }: LegacyMap): string[] =>
  retired.filter((key) => !bridges.some((bridge) => bridge.key === key));

function follows(map: LegacyMap, old: LegacyMap, oldSignature: string): boolean {
  if (map.lineage?.includes(`${old.version}.${oldSignature.slice(0, 11)}`)) return true;
  const oldest = map.lineage?.[0];
  return (
    old.version < (oldest ? Number.parseInt(oldest, 10) : map.version) &&
    map.shards.length === old.shards.length &&
    map.shards.every(({ epoch }, shard) => epoch >= (old.shards[shard]?.epoch ?? 0)) &&
    !retiredIn(old).some((key) => map.bridges.some((bridge) => bridge.key === key))
  );
}

export const compareText = (a: string, b: string): number => Number(a > b) - Number(a < b);

function beats(fact: Fact, other: Fact): boolean {
  if (fact.legacy && other.legacy) return follows(fact.legacy, other.legacy, other.signature);
  if (fact.ids[0] !== UNGUARDED) return fact.ids.includes(other.ids[0] ?? "", 1);
  return (fact.rank - other.rank || fact.serial - other.serial || compareText(fact.signature, other.signature)) > 0;
}

async function isSigned({ line, legacy, signature }: Fact, network: PublicKey): Promise<boolean> {
  const bytes = ifSound(() => base64url.decode(signature));
  const body = line.slice(0, -signature.length - 1);
  // With another spelling of its signature, one fact could be passed off as several.
  if (!bytes || base64url.encode(bytes) !== signature) return false;
  return network.verify(utf8(legacy ? body : FACT_CONTEXT + body), bytes);
}

/** A set of facts, in the order in which a map lists them. */
export class Facts {
  readonly all: readonly Fact[];
  private readonly bySubject = new Map<string, Fact[]>();

  constructor(facts: readonly Fact[] = []) {
    const sorted = [...facts].sort(
      (a, b) => compareText(a.subject, b.subject) || compareText(a.signature, b.signature),
    );
    for (const fact of sorted) {
      if (!this.has(fact)) this.bySubject.set(fact.subject, [...this.on(fact.subject), fact]);
    }
    this.all = [...this.bySubject.values()].flat();
  }

  static split(lines: readonly string[]): Facts | undefined {
    const facts = lines.flatMap((line) => splitFact(line) ?? []);
    return facts.length === lines.length ? new Facts(facts) : undefined;
  }

  has({ subject, signature }: Fact): boolean {
    return this.on(subject).some((own) => own.signature === signature);
  }

  filter(wanted: (fact: Fact) => boolean): Facts {
    return new Facts(this.all.filter(wanted));
  }

  /** Each fact after a line break. */
  text(): string {
    return this.all.map(({ line }) => `\n${line}`).join("");
  }

  digest(): bigint {
    return view(sha256(utf8(this.text()))).getBigUint64(0);
  }

  version(): number {
    return this.all.reduce((highest, { serial }) => Math.max(highest, serial), 0);
  }

  /** What stands of both sets, which is this one itself if nothing is new. No offered fact counts before it is verified. */
  async merge(offered: Facts, network: PublicKey): Promise<Facts> {
    const fresh = offered.sweptBy(this).filter((fact) => !this.has(fact) && (!!fact.legacy || !this.beat(fact)));
    if (fresh.all.length === 0) return this;
    const both = new Facts([...this.all.filter((fact) => fact.legacy || !fresh.beat(fact)), ...fresh.all]).sweptBy(
      fresh,
    );
    const proofs = both.isCovered() ? both.on(COVER) : fresh.all;
    const verdicts = await Promise.all(proofs.map((fact) => isSigned(fact, network)));
    if (verdicts.includes(false)) throw unsignedError(network);
    const standing = both.filter((fact) => !both.beat(fact));
    return standing.all.every((fact) => this.has(fact)) ? this : standing;
  }

  private on(subject: string): readonly Fact[] {
    return this.bySubject.get(subject) ?? [];
  }

  private sweptBy(other: Facts): Facts {
    const horizon = new Facts(other.on(SWEEP)).version();
    if (horizon === 0) return this;
    return this.filter(({ subject, serial }) => serial >= horizon || !/^(channel|prefix)\//.test(subject));
  }

  private beat(fact: Fact): boolean {
    return this.on(fact.subject).some((own) => beats(own, fact));
  }

  private isCovered(): boolean {
    const [cover, another] = this.on(COVER);
    const hash = sha256(utf8(this.filter(({ subject }) => subject !== COVER).text()));
    return !another && cover?.value === `"${base64url.encode(hash)}"`;
  }
}
