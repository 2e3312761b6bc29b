import { base64url } from "jose";
import { isDamage } from "../errors.js";
import { sha256 } from "../protocol/sha256.js";
import { type Storage, sortable, under } from "../storage/storage.js";
import { fromUtf8, utf8 } from "../util/bytes.js";
import type { Riders } from "./riders.js";

const PREFIX = "doubt/";
/** The oldest are forgotten beyond this many. */
const MAX_DOUBTS = 10_000;

export const digestOf = (name: string, ...more: Uint8Array[]) =>
  base64url.encode(sha256(utf8(name), ...more).subarray(0, 16));

/** The failed posts that may have been saved. Their repeats are the same messages, also after a restart. */
export class Doubts {
  /** The key under which each name's digest is stored, oldest first. */
  private readonly keys = new Map<string, string>();
  private lastNumber = 0;

  constructor(private readonly riders: Riders) {}

  async restore(storage: Storage): Promise<void> {
    // Damage to these must not keep the client from its messages.
    const stored = await storage
      .last(under(PREFIX), Infinity)
      .catch((error) => (isDamage(error) ? [] : Promise.reject(error)));
    for (const [key, digest] of stored) {
      this.keys.set(fromUtf8(digest), key);
      this.lastNumber = Number(key.slice(PREFIX.length));
    }
  }

  has(name: string): boolean {
    return this.keys.has(digestOf(name));
  }

  add(name: string): void {
    const digest = digestOf(name);
    if (this.keys.has(digest)) return;
    const key = PREFIX + sortable(++this.lastNumber);
    this.riders.put(key, utf8(digest));
    const [oldest = digest] = this.keys.set(digest, key).keys();
    if (this.keys.size > MAX_DOUBTS) this.drop(oldest);
  }

  delete(name: string): void {
    this.drop(digestOf(name));
  }

  private drop(digest: string): void {
    const key = this.keys.get(digest);
    this.keys.delete(digest);
    if (key) this.riders.remove(key);
  }
}
