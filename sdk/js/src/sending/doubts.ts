import { base64url } from "jose";
import { isDamage } from "../errors.js";
import { sha256 } from "../protocol/sha256.js";
import { type Change, type Storage, sortable, under } from "../storage/storage.js";
import { fromUtf8, utf8 } from "../util/bytes.js";

const PREFIX = "doubt/";
/** The oldest are forgotten beyond this many. */
const MAX_DOUBTS = 10_000;

const digestOf = (name: string) => base64url.encode(sha256(utf8(name)).subarray(0, 16));

/** The failed posts that may have been saved. Their repeats are the same messages, also after a restart. */
export class Doubts {
  /** The key under which each name's digest is stored, oldest first. */
  private readonly keys = new Map<string, string>();
  private readonly unwritten = new Map<string, Change>();
  private lastNumber = 0;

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
    this.unwritten.set(key, { put: key, value: utf8(digest) });
    const [oldest = digest] = this.keys.set(digest, key).keys();
    if (this.keys.size > MAX_DOUBTS) this.drop(oldest);
  }

  delete(name: string): void {
    this.drop(digestOf(name));
  }

  /** Has a write carry the changes that are not stored yet. If that fails it goes alone, since a full disk takes only removals. */
  storeWith(write: (changes: Change[]) => Promise<void>): Promise<void> {
    const carried = new Map(this.unwritten);
    if (carried.size === 0) return write([]);
    this.unwritten.clear();
    return write([...carried.values()]).catch(() => {
      for (const [key, change] of carried) if (!this.unwritten.has(key)) this.unwritten.set(key, change);
      return write([]);
    });
  }

  private drop(digest: string): void {
    const key = this.keys.get(digest);
    this.keys.delete(digest);
    if (key) this.unwritten.set(key, { remove: key });
  }
}
