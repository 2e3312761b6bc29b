import { Backoff } from "./backoff.js";
import { ShardlineError } from "./errors.js";
import type { PublicKey } from "./identity.js";
import type { Target } from "./link.js";
import type { NetworkMap } from "./netmap.js";

/** Decides which shard to join, and which bridge to dial next and when. It does no IO. */
export class Dialler {
  private readonly backoffs = new Map<string, Backoff>();
  /** Holds back every dial, after a bridge has asked for that. */
  private readonly pause = new Backoff();
  private readonly guests: Target[];
  private shards: number[] = [];
  private seats: Target[] = [];
  private map?: NetworkMap;

  constructor(
    addresses: readonly string[],
    private readonly peer: PublicKey,
    private readonly channels: readonly string[],
    public shard: number | undefined,
  ) {
    if (addresses.length === 0) throw new ShardlineError("invalid", "name at least one bridge");
    for (const url of addresses) {
      if (/^wss?:\/\/[^\s#]+$/.test(url) && URL.canParse(url)) continue;
      throw new ShardlineError("invalid", `${JSON.stringify(url)} is not a ws:// or wss:// URL`);
    }
    this.guests = addresses.map((url) => ({ name: url, url }));
  }

  useMap(map: NetworkMap): void {
    this.map = map;
    this.shards = map.placement(this.peer, this.channels).filter((shard) => map.seats(shard).length > 0);
    this.join(this.shard !== undefined && this.shards.includes(this.shard) ? this.shard : this.shards[0]);
  }

  /** Moves on from a full shard, and pauses after the last. */
  shardFull(now: number, hintMs: number): void {
    const next = this.shards[this.shards.indexOf(this.shard ?? -1) + 1];
    if (next === undefined) this.hold(now, hintMs);
    this.join(next ?? this.shards[0]);
  }

  isSeated(target: Target): boolean {
    return this.seats.some((seat) => seat.key?.text === target.key?.text && seat.url === target.url);
  }

  /** A random one of the bridges that may be dialled now. */
  next(now: number, busy: readonly Target[], connected: boolean): Target | undefined {
    if (now < this.pause.notBefore) return undefined;
    // When no seat answers, the map may be out of date, and the addresses in the options can give a newer one.
    const lost = !connected && this.seats.every((seat) => this.backoff(seat).failures > 1);
    const ready = [...this.seats, ...(lost ? this.guests : [])].filter(
      (target) => now >= this.backoff(target).notBefore && !busy.some(({ name }) => name === target.name),
    );
    return ready[Math.floor(Math.random() * ready.length)];
  }

  failed(target: Target, now: number, hintMs: number): void {
    this.backoff(target).fail(now, hintMs);
  }

  worked(target: Target): void {
    this.backoff(target).reset();
    this.pause.reset();
  }

  hold(now: number, hintMs: number): void {
    this.pause.fail(now, hintMs);
  }

  /** The device's own network is back, so earlier failures say nothing about the bridges. */
  forgetFailures(): void {
    this.backoffs.clear();
  }

  private join(shard: number | undefined): void {
    this.shard = shard;
    this.seats = this.map?.seats(shard ?? -1) ?? [];
  }

  private backoff({ name }: Target): Backoff {
    const backoff = this.backoffs.get(name) ?? new Backoff();
    this.backoffs.set(name, backoff);
    return backoff;
  }
}
