import { base64url } from "jose";
import { type Bytes, bigEndian, concat, utf8 } from "./bytes.js";
import { sha256 } from "./sha256.js";
import { counted, type Draft } from "./statements.js";

const STEM_BYTES = 12;
const TICK_MS = 64;
/** How long a stem's last tick is kept, since network time can go back a little. */
const KEPT_TICKS = 15_000 / TICK_MS;

/**
 * A salt is a stem, from the device's secret and the post, and then the tick of network time at which the post was
 * made. By the stem a home can tell this device's retry of a deleted message, and the tick tells one post from another.
 */
export class Salts {
  private readonly secret: Bytes;
  private readonly last = new Map<string, number>();
  private sweptAt = 0;

  constructor(seed: Uint8Array) {
    this.secret = concat(utf8("shardline salt\0"), seed);
  }

  for({ channel, key, payload }: Omit<Draft, "salt">, networkMs: number): Bytes {
    const stem = sha256(this.secret, counted(channel), counted(key), payload).subarray(0, STEM_BYTES);
    const [name, now] = [base64url.encode(stem), Math.floor(networkMs / TICK_MS)];
    if (Math.abs(now - this.sweptAt) > KEPT_TICKS) {
      for (const [old, tick] of this.last) if (tick < now - KEPT_TICKS) this.last.delete(old);
      this.sweptAt = now;
    }
    const tick = Math.max(now, (this.last.get(name) ?? 0) + 1);
    this.last.set(name, tick);
    return concat(stem, bigEndian(tick % 2 ** 32, 4));
  }
}
