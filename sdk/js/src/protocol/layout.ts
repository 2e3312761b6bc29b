import { view } from "../util/bytes.js";
import { compareText, type Facts, type LegacyMap, retiredIn } from "./facts.js";
import { PublicKey } from "./public-key.js";

const MAX_EPOCH = 4095;

interface Listing {
  name: string;
  web?: string;
  place: number;
}

export interface ListedBridge extends Listing {
  key: PublicKey;
}

/** The key that any number of gateways share, and the URL that leads to any of them. */
export interface Credential {
  key: PublicKey;
  web?: string;
}

/** What a client needs of a map. A seat that a retired bridge still has is left out. */
export interface Layout {
  bridges: ListedBridge[];
  credentials: Credential[];
  shards: { seats: string[]; epoch: number }[];
}

/** What one fact, or a map of an earlier format, says on a subject. The highest precedence counts. */
interface Claim<T> {
  precedence: number[];
  value: T;
}

export const signerOf = (key: PublicKey): number => view(key.bytes).getUint32(0);

function claim<K, T>(claims: Map<K, Claim<T>>, subject: K, precedence: number[], value: T): void {
  const standing = claims.get(subject)?.precedence ?? [];
  const lead = standing.map((theirs, i) => (precedence[i] ?? 0) - theirs).find((by) => by !== 0) ?? 0;
  if (lead >= 0) claims.set(subject, { precedence, value });
}

class Claims {
  private size = 0;
  /** By key. A retired one has null. */
  private readonly listings = new Map<string, Claim<Listing | null>>();
  /** By key. A revoked one has null. */
  private readonly enrolments = new Map<string, Claim<{ web?: string } | null>>();
  private readonly signers = new Map<number, Claim<number[]>>();
  /** The forces that no other has replaced, by shard and ID. */
  private readonly forces = new Map<string, { shard: number; epoch: number }>();

  constructor({ all }: Facts) {
    const sides = all.flatMap(({ legacy }) => legacy ?? []);
    sides.sort((a, b) => (a.tuned ?? 0) - (b.tuned ?? 0) || a.version - b.version);
    for (const side of sides) this.takeLegacy(side, sides);
    for (const { subject, rank, serial, ids, value } of all) {
      const [kind, name = ""] = subject.split("/");
      if (kind === "shards") this.size = Number(name);
      if (kind === "bridge") claim(this.listings, name, [rank, 1, serial], JSON.parse(value));
      if (kind === "gateway") claim(this.enrolments, name, [rank, 1, serial], JSON.parse(value));
      if (kind === "seats") claim(this.signers, Number(name), [rank, 1, serial], JSON.parse(value).signers);
      if (kind === "epoch") {
        for (const id of ids) this.forces.delete(`${name} ${id}`);
        this.forces.set(`${name} ${ids[0]}`, { shard: Number(name), epoch: rank });
      }
    }
  }

  private takeLegacy(map: LegacyMap, sides: readonly LegacyMap[]): void {
    this.size = map.shards.length;
    for (const key of retiredIn(map)) claim(this.listings, key, [1, 0, map.version], null);
    for (const [place, bridge] of map.bridges.entries()) {
      claim(this.listings, bridge.key, [0, 0, map.version], { ...bridge, place });
    }
    const signerNamed = new Map(map.bridges.map(({ name, key }) => [name, signerOf(new PublicKey(key))]));
    for (const [shard, { seats, epoch, forced = 0, since = [], seen }] of map.shards.entries()) {
      const signers = seats.flatMap((name) => signerNamed.get(name) ?? []);
      claim(this.signers, shard, [2 * epoch + (seen ? 1 : 0), 0, Math.max(0, ...since)], signers);
      if (epoch > 0 && sides.every((side) => (side.shards[shard]?.epoch ?? 0) <= epoch)) {
        this.forces.set(`${shard} was:${epoch}.${forced}`, { shard, epoch });
      }
    }
  }

  /** Undefined if a fact is missing that another relies on. */
  layout(): Layout | undefined {
    const bridges = this.bridges();
    const names = new Map<number, string[]>();
    for (const [key, { value }] of this.listings) if (!value) names.set(signerOf(new PublicKey(key)), []);
    for (const { key, name } of bridges) names.set(signerOf(key), [name]);
    const shards: Layout["shards"] = [];
    for (let number = 0; number < this.size; number++) {
      const forces = [...this.forces.values()].filter(({ shard }) => shard === number);
      const epoch = Math.max(0, ...forces.map((force) => force.epoch));
      const seated = this.signers.get(number);
      if (!seated?.value.every((signer) => names.has(signer)) || (seated.precedence[0] ?? 0) >> 1 !== epoch) return;
      const seats = seated.value.flatMap((signer) => names.get(signer) ?? []);
      // Rival forces stop their shard in an epoch that nobody can begin.
      if (forces.length > 1) shards.push({ seats, epoch: Math.min(epoch + 1, MAX_EPOCH) });
      else shards.push({ seats, epoch });
    }
    const credentials = [...this.enrolments].flatMap(([key, { value }]) =>
      value ? { key: new PublicKey(key), web: value.web } : [],
    );
    return shards.length > 0 ? { bridges, credentials, shards } : undefined;
  }

  /** The bridge that was added first keeps a name, or the start of a key, that two have. */
  private bridges(): ListedBridge[] {
    const listed = [...this.listings].flatMap(([key, { value }]) =>
      value ? { ...value, key: new PublicKey(key) } : [],
    );
    listed.sort((a, b) => a.place - b.place || compareText(a.key.text, b.key.text));
    const [bySigner, taken] = [new Map<number, ListedBridge>(), new Set<string>()];
    for (const bridge of listed) {
      if (bySigner.has(signerOf(bridge.key))) continue;
      if (taken.has(bridge.name)) {
        bridge.name = `${[...bridge.name].slice(0, 25).join("")}-${bridge.key.text.slice(0, 8)}`;
      }
      bySigner.set(signerOf(bridge.key), bridge);
      taken.add(bridge.name);
    }
    return [...bySigner.values()];
  }
}

export const layoutOf = (facts: Facts): Layout | undefined => new Claims(facts).layout();
