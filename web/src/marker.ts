import type { Head, Message } from "@shardline/client";

/** A stretch of a channel without a gap. */
interface Shown {
  readonly head: number;
  readonly rows: readonly Message[];
  lacksAfter(seq: number): boolean;
}

/** How far the reader has come in a channel. What the channel has had in posts since then is unread. */
export class ReadMarker {
  /** The latest that the watch has given. */
  head?: Head;

  constructor(
    public seq = 0,
    /** The channel's posts up to that seq. Until it is known, all later records are taken for posts. */
    public posts?: number,
  ) {}

  get unread(): number {
    const { head, seq, posts } = this;
    if (!head) return 0;
    return Math.max(posts === undefined ? Math.min(head.seq - seq, head.posts) : head.posts - posts, 0);
  }

  takeHead(head: Head): void {
    // A head can lag behind the open channel, but only a force makes one fall.
    if (head.seq < Math.min(this.seq, this.head?.seq ?? Infinity)) [this.seq, this.posts] = [head.seq, head.posts];
    if (head.seq === this.seq) this.posts = head.posts;
    this.head = head;
  }

  /** Marks all that is shown as read. */
  pass(shown: Shown): void {
    if (shown.head < this.seq) return;
    const reaches = (seq: number) => seq <= shown.head && !shown.lacksAfter(seq);
    const from = [this.head, this].find((place) => place?.posts !== undefined && reaches(place.seq));
    this.posts = from && (from.posts ?? 0) + shown.rows.filter(({ seq }) => seq > from.seq).length;
    this.seq = shown.head;
  }

  /** The reader's own post may be saved after they have gone to another channel. */
  passOwn(seq: number): void {
    if (seq === this.seq + 1 && this.posts !== undefined) [this.seq, this.posts] = [seq, this.posts + 1];
  }

  resetTo(seq: number): void {
    if (seq < this.seq) [this.seq, this.posts] = [seq, undefined];
  }
}
