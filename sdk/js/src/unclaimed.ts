import type { Archive } from "./archive.js";
import { fromUtf8, utf8 } from "./bytes.js";
import type { Message } from "./chain.js";
import { decodeDraft, draftNumber, draftsIn } from "./drafts.js";
import { damagedError, ifSound } from "./errors.js";
import type { Change } from "./storage.js";
import type { Writer } from "./writer.js";

const KEY = "unclaimed";
/** How many of the posts' channels are searched for their author. */
const INQUIRY_CHANNELS = 20;

/** A grant's `read` claim. */
interface Scope {
  channels?: string[];
  prefixes?: string[];
  members?: string[];
}

function covers({ channels, prefixes, members }: Scope, user: string, channel: string): boolean | undefined {
  const isMember = (prefix: string) =>
    channel.startsWith(prefix) && channel.slice(prefix.length).split("/").includes(user);
  return (
    channels?.includes(channel) || prefixes?.some((prefix) => channel.startsWith(prefix)) || members?.some(isMember)
  );
}

/**
 * What a storage held before it knew its user, and which may be another's. The posts are not sent until they
 * are claimed, and a channel's messages are not shown until a grant has covered it.
 */
export class Unclaimed {
  /** The posts up to this number in the outbox. */
  through = 0;
  posts = 0;
  private channels = new Set<string>();
  /** Only the storage's first user can ask the network, since after that the device has posted in that user's name. */
  private inquiry?: { channels: string[]; newKeys: Set<string>; begun: boolean };

  constructor(private readonly writer: Writer) {}

  static async load(writer: Writer): Promise<Unclaimed> {
    const [unclaimed, stored] = [new Unclaimed(writer), await writer.storage.get(KEY)];
    if (!stored) return unclaimed;
    const { through, channels } = ifSound(() => JSON.parse(fromUtf8(stored))) ?? {};
    if (!Number.isInteger(through) || !Array.isArray(channels)) throw damagedError("the list of what is unclaimed");
    const posts = await writer.storage.last(draftsIn(0, through), Infinity);
    return Object.assign(unclaimed, { through, posts: posts.length, channels: new Set(channels) });
  }

  /** `shared`: the device is known to have posted in several names. */
  static async everything(writer: Writer, archive: Archive, shared: boolean): Promise<Unclaimed> {
    const unclaimed = new Unclaimed(writer);
    unclaimed.channels = new Set(await archive.channels());
    const posts = await writer.storage.last(draftsIn(0), Infinity);
    const [lastKey] = posts.at(-1) ?? [];
    if (!lastKey) return unclaimed;
    const channels = [...new Set(posts.map(([, stored]) => decodeDraft(stored).channel))].slice(-INQUIRY_CHANNELS);
    const inquiry = shared ? undefined : { channels, newKeys: new Set(), begun: false };
    return Object.assign(unclaimed, { through: draftNumber(lastKey), posts: posts.length, inquiry });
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

  reveal(user: string, read: Scope): void {
    const covered = [...this.channels].filter((channel) => ifSound(() => covers(read, user, channel)));
    for (const channel of covered) this.channels.delete(channel);
    if (covered.length > 0) void this.writer.write([this.record()]);
  }

  /** The app has queued a post. It says nothing about who used the device before. */
  notePost(key: string): void {
    this.inquiry?.newKeys.add(key);
  }

  /** Whether the device's messages in the posts' channels are all the user's, and there are some. It asks once. */
  async inquire(device: string, user: string, newest: (channel: string) => Promise<readonly Message[]>) {
    const { inquiry } = this;
    if (!inquiry || inquiry.begun) return false;
    inquiry.begun = true;
    const users = new Set<string>();
    try {
      for (const channel of inquiry.channels) {
        for (const message of await newest(channel)) {
          if (message.sender === device && !inquiry.newKeys.has(message.key)) users.add(message.user);
        }
      }
    } finally {
      this.inquiry = undefined;
    }
    return users.size === 1 && users.has(user);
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
