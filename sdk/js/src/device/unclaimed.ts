import type { JWTPayload } from "jose";
import { gives } from "../access/scope.js";
import { damagedError, ifSound } from "../errors.js";
import { draftNumber, draftsIn } from "../sending/drafts.js";
import type { Change } from "../storage/storage.js";
import { fromUtf8, utf8 } from "../util/bytes.js";
import type { Writer } from "./writer.js";

const KEY = "unclaimed";

/**
 * What a storage held before it knew its user, and which may be another's. The posts are not sent until they
 * are claimed, and a channel's messages are not shown until a grant has covered it.
 */
export class Unclaimed {
  /** The posts up to this number in the outbox. */
  through = 0;
  posts = 0;
  private channels = new Set<string>();

  constructor(private readonly writer: Writer) {}

  static async load(writer: Writer): Promise<Unclaimed> {
    const [unclaimed, stored] = [new Unclaimed(writer), await writer.storage.get(KEY)];
    if (!stored) return unclaimed;
    const { through, channels } = ifSound(() => JSON.parse(fromUtf8(stored))) ?? {};
    if (!Number.isInteger(through) || !Array.isArray(channels)) throw damagedError("the list of what is unclaimed");
    const posts = await writer.storage.last(draftsIn(0, through), Infinity);
    return Object.assign(unclaimed, { through, posts: posts.length, channels: new Set(channels) });
  }

  static async allPosts(writer: Writer, channels: string[]): Promise<Unclaimed> {
    const posts = await writer.storage.last(draftsIn(0), Infinity);
    const [lastKey] = posts.at(-1) ?? [];
    const through = lastKey ? draftNumber(lastKey) : 0;
    return Object.assign(new Unclaimed(writer), { through, posts: posts.length, channels: new Set(channels) });
  }

  hides(channel: string): boolean {
    return this.channels.has(channel);
  }

  get hidesAny(): boolean {
    return this.channels.size > 0;
  }

  record(): Change {
    if (this.through === 0 && !this.hidesAny) return { remove: KEY };
    return { put: KEY, value: utf8(JSON.stringify({ through: this.through, channels: [...this.channels] })) };
  }

  reveal(claims: JWTPayload): void {
    const covered = [...this.channels].filter((channel) => gives(claims, "read", channel));
    for (const channel of covered) this.channels.delete(channel);
    if (covered.length > 0) void this.writer.write([this.record()]);
  }

  /** All of it is the user's. Returns the number of the last post, which the outbox can now take. */
  async claim(): Promise<number> {
    const { through } = this;
    await this.settle(new Set(), []);
    return through;
  }

  async dropPosts(): Promise<void> {
    const posts = await this.writer.storage.last(draftsIn(0, this.through), Infinity);
    // A claim may have come between.
    if (this.through > 0)
      await this.settle(
        this.channels,
        posts.map(([remove]) => ({ remove })),
      );
  }

  private async settle(hidden: Set<string>, changes: Change[]): Promise<void> {
    const { through, posts, channels } = this;
    if (through === 0 && !this.hidesAny) return;
    Object.assign(this, { through: 0, posts: 0, channels: hidden });
    await this.writer.write([...changes, this.record()], true).catch((error) => {
      Object.assign(this, { through, posts, channels });
      throw error;
    });
  }
}
