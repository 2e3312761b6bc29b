import type { Challenge, Gateway } from "../gen/wire_pb.js";
import type { NetworkMap } from "../protocol/netmap.js";
import { equal } from "../util/bytes.js";
import type { Target } from "./link.js";

/** So many failures in a row begin or end a detour. */
const MISSES = 3;
const MAX_PARTNERS = 2;

/**
 * Where a network has gateways, a client uses those in place of its shard's seats. It comes in by an entrance, which is
 * a URL that may lead to any of them. Its primary then names two partners with URLs of their own, so that no standby or
 * failover waits for a balancer's health check (journal/clients-through-gateways.md). This does no IO.
 */
export class Gateways {
  /** A URL at which a gateway has shown a key that the map lacks. */
  stranger?: string;
  private map?: NetworkMap;
  /** The URLs from the options that have turned out to lead to bridges. */
  private readonly aliases = new Set<string>();
  private partnerCards: Gateway[] = [];
  private lastPrimary?: string;
  /** The client goes to bridges while no gateway serves. Being offline must not cause that, so a bridge has to answer first. */
  private detour = { bridgeAnswered: false, taken: false, misses: 0 };

  constructor(private readonly addresses: readonly string[]) {}

  useMap(map: NetworkMap): void {
    this.map = map;
  }

  /** Whether a client that has no primary dials gateways. */
  get wanted(): boolean {
    return !this.detour.taken && this.entranceUrls.length > 0;
  }

  /** The options' own go before the map's. */
  get entranceUrls(): string[] {
    return [...new Set([...this.named, ...(this.map?.credentials.flatMap(({ web }) => web ?? []) ?? [])])];
  }

  get partners(): Target[] {
    return this.partnerCards.flatMap(({ web }) => this.target(web, 0));
  }

  /** A return goes by the entrance, which is how new gateways get their share. */
  all(returning: boolean): Target[] {
    const { named } = this;
    const group = [this.lastPrimary ?? [], this.partnerCards.map(({ web }) => web)].flat();
    const turnOf = (url: string) => {
      const nearest = named.length > 0 ? named.includes(url) : this.entranceUrls.includes(url);
      if (returning ? nearest : group.includes(url)) return 0;
      return nearest || group.includes(url) ? 1 : 2;
    };
    return [...new Set([...this.entranceUrls, ...group])].flatMap((url) => this.target(url, turnOf(url)));
  }

  /** Whom a dial has reached, by its challenge, or undefined if that is no gateway of the network. */
  identify({ url, sendersPort }: Target, { bridge, gateway }: Challenge): Target | undefined {
    const key = this.map?.credentials.find((credential) => equal(credential.key.bytes, bridge))?.key;
    if (!gateway) this.aliases.add(url);
    else if (!key) this.stranger = url;
    else return { name: gateway.web || gateway.name, url, key, sendersPort, gateway };
  }

  trusts({ key }: Target): boolean {
    return this.map?.credentials.some((credential) => credential.key.text === key?.text) === true;
  }

  takePartners(from: Target, partners: Gateway[]): void {
    this.lastPrimary = from.gateway?.web || undefined;
    this.partnerCards = partners.slice(0, MAX_PARTNERS);
  }

  /** The URL of the partner that a frame names. */
  partnerUrl(nameOrId: string | number): string | undefined {
    return this.partnerCards.find(({ id, name }) => id === nameOrId || name === nameOrId)?.web;
  }

  /** Whether a standby would give no notice of its primary's failure, where another would. */
  isStray(primary: Target, standby: Target): boolean {
    if (!primary.gateway || !standby.gateway) return !primary.gateway !== !standby.gateway;
    return this.partnerCards.length > 0 && this.partnerCards.every(({ id }) => id !== standby.gateway?.id);
  }

  bridgeAnswered(): void {
    this.detour.bridgeAnswered ||= this.wanted;
  }

  /** A dial has failed while the client has no primary. A server that is full or denies the client does serve, and is no miss. */
  failed({ gateway, url }: Target, missed: boolean): void {
    const { bridgeAnswered, taken, misses } = this.detour;
    // A former partner may be long gone, which says nothing of the rest.
    if (!bridgeAnswered || (gateway && !this.entranceUrls.includes(url))) return;
    if (missed && misses + 1 < MISSES) this.detour.misses++;
    else this.detour = { taken: taken !== missed, bridgeAnswered: taken !== missed, misses: 0 };
  }

  welcomed(): void {
    this.stranger = undefined;
    this.detour = { bridgeAnswered: false, taken: false, misses: 0 };
  }

  private get named(): string[] {
    const { map } = this;
    if (!map?.credentials.length) return [];
    return this.addresses.filter((url) => !this.aliases.has(url) && map.bridges.every((bridge) => bridge.url !== url));
  }

  /** It has any credential's key until the gateway shows its own. */
  private target(url: string, turn: number): Target[] {
    const key = this.map?.credentials[0]?.key;
    return key ? [{ name: url, url, key, turn, gateway: {} }] : [];
  }
}
