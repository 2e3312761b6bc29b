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

  note(entry: Entry, id: Uint8Array, epoch: number): void {
    if (entry.deletion) {
      this.take(entry.channel, (post) => formatId(post.id) === entry.deletes);
      return;
    }
    this.posts.add({ entry, id: new Uint8Array(id), epoch });
    this.bytes += bytesOf(entry);
    for (const oldest of this.posts) {
      if (this.bytes <= MAX_BYTES) return;
      this.drop(oldest);
    }
  }

  /** Removes and returns some of a channel's. */
  take(channel: string, chosen: (post: Acked) => boolean): Acked[] {
    const taken = [...this.posts].filter((post) => post.entry.channel === channel && chosen(post));
    for (const post of taken) this.drop(post);
    return taken;
  }

  private drop(post: Acked): void {
    this.posts.delete(post);
    this.bytes -= bytesOf(post.entry);
  }
}
