import { base64url } from "jose";
import { type Bytes, bigEndian, concat, equal, utf8, view } from "../util/bytes.js";
import { sha256 } from "./sha256.js";
import { counted, type Draft } from "./statements.js";

export const STEM_BYTES = 12;
const TICK_MS = 64;
/** A home looks 45 s to each side of a message's time, and that is within 15 s of its attempt's. */
const FRESH_MS = 25_000;
/** How long a salt is remembered past its tick, since network time can go back a little. */
const KEPT_MS = 15_000;

export const msSinceSalt = (salt: Uint8Array, networkMs: number): number =>
  ((Math.floor(networkMs / TICK_MS) - view(salt).getUint32(STEM_BYTES)) | 0) * TICK_MS;

/** Whether a record of a time is too old for any salt that has replaced this one. It leaves room for the clocks' error. */
export const predatesRenewal = (salt: Uint8Array, timeMs: number): boolean => msSinceSalt(salt, timeMs) < FRESH_MS / 2;

/**
 * A salt is a stem, from the device's secret and the post, and then a tick of network time near the post's attempts.
 * By the stem a home can tell this device's retry of a deleted message, and the tick tells one post from another.
 */
export class Salts {
  private readonly secret: Bytes;
  /** Recent salts, and until when each is kept. That goes by the steady clock, since the times given may be wrong. */
  private readonly used = new Map<string, number>();
  private sweepAt = 0;

  constructor(seed: Uint8Array) {
    this.secret = concat(utf8("shardline salt\0"), seed);
  }

  for(post: Omit<Draft, "salt">, networkMs: number): Bytes {
    return this.unused(this.stemOf(post), networkMs, post.as);
  }

  /** A new salt for an attempt at a time, if that is far from the post's tick. A salt without this device's stem stays. */
  renew(post: Draft, madeMs: number): Bytes | undefined {
    if (post.deletion || Math.abs(msSinceSalt(post.salt, madeMs)) <= FRESH_MS) return undefined;
    const stem = this.stemOf(post);
    return equal(stem, post.salt.subarray(0, STEM_BYTES)) ? this.unused(stem, madeMs, post.as) : undefined;
  }

  private stemOf({ channel, key, payload }: Omit<Draft, "salt">): Uint8Array {
    return sha256(this.secret, counted(channel), counted(key), payload).subarray(0, STEM_BYTES);
  }

  /** Each user's send keys are its own. The stem leaves the user out, as in the salts that are saved. */
  private unused(stem: Uint8Array, timeMs: number, user = ""): Bytes {
    const [name, now] = [`${base64url.encode(stem)}${user} `, performance.now()];
    if (now >= this.sweepAt) {
      for (const [old, until] of this.used) if (until < now) this.used.delete(old);
      this.sweepAt = now + KEPT_MS;
    }
    let tick = Math.floor(timeMs / TICK_MS);
    while (this.used.has(name + tick)) tick++;
    this.used.set(name + tick, now + tick * TICK_MS - timeMs + KEPT_MS);
    return concat(stem, bigEndian(tick % 2 ** 32, 4));
  }
}
