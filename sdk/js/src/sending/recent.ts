import type { Message } from "../protocol/chain.js";
import { formatId } from "../protocol/id.js";
import { bytesOf } from "./pace.js";
import type { Entry } from "./post.js";

/** About 340 posts of 1 KB. A phone may have to upload them all before its next post. */
const MAX_BYTES = 512 << 10;

interface Acked {
  readonly entry: Entry;
  readonly id: Uint8Array;
  /** The last that is known to have had the post. */
  readonly epoch: number;
}

/**
 * The latest acknowledged posts. A force that has not heard some holders may lack those until the holders return,
 * and by then they could only be saved behind this client's later ones. So the client repeats them before it sends more.
 */
export class Recent {
  /** Oldest first. */
  private readonly posts = new Set<Acked>();
  private bytes = 0;
  /** All the IDs that a post has had, by its payload, which only its repeats share. */
  private readonly ids = new WeakMap<Uint8Array, Set<string>>();

  note(entry: Entry, id: Uint8Array, epoch: number): void {
    if (entry.deletes) {
      this.forget(entry.channel, entry.deletes);
      return;
    }
    this.noteId(entry, formatId(id));
    this.posts.add({ entry, id: new Uint8Array(id), epoch });
    this.bytes += bytesOf(entry);
    for (const oldest of this.posts) {
      if (this.bytes <= MAX_BYTES) return;
      this.drop(oldest);
    }
  }

  /** Takes what a device has read. A force can lose a deletion, so a deleted post must not be repeated. */
  noteRead(device: string, { channel, id, epoch, sender, key, deleted, deletes }: Message): void {
    if (deletes) this.forget(channel, deletes);
    if (deletes || sender !== device) return;
    // A force or a hand-in gives a post a new ID, which its deletion would name.
    for (const { entry, epoch: ackedIn } of this.posts) {
      if (ackedIn < epoch && entry.channel === channel && entry.key === key) this.noteId(entry, id);
    }
    if (deleted) this.forget(channel, id);
  }

  /** Removes and returns some of a channel's. */
  take(channel: string, chosen: (post: Acked) => boolean): Acked[] {
    const taken = [...this.posts].filter((post) => post.entry.channel === channel && chosen(post));
    for (const post of taken) this.drop(post);
    return taken;
  }

  private noteId({ payload }: Entry, id: string): void {
    this.ids.set(payload, new Set(this.ids.get(payload)).add(id));
  }

  private forget(channel: string, id: string): void {
    this.take(channel, ({ entry }) => this.ids.get(entry.payload)?.has(id) ?? false);
  }

  private drop(post: Acked): void {
    this.posts.delete(post);
    this.bytes -= bytesOf(post.entry);
  }
}
