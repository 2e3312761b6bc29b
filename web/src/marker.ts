import type { Cursor, Head, HistoryPage, Marker, Message } from "@shardline/client";

/** A stretch of a channel without a gap. */
interface Shown {
  readonly head: number;
  readonly messages: readonly Message[];
  readonly rows: readonly Message[];
  lacksAfter(seq: number): boolean;
}

/** What tells a record from one that takes its seq after a force. */
type Origin = Pick<Cursor, "epoch" | "time">;

/** How far the reader has come in a channel. What the channel has had in posts since then is unread. */
export class ReadMarker {
  /** The latest that the watch has given. */
  head?: Head;
  /** The channel's posts up to some later seq, for a marker that has no count and is too far back to get one. */
  private postsAtMost?: number;

  constructor(
    public seq = 0,
    /** The channel's posts up to that seq. An earlier release stored none, and a reset voids it. */
    public posts?: number,
    private origin?: Origin,
  ) {}

  /** The marker as a watch can check it. One that an earlier release stored has no such form. */
  get place(): Marker | undefined {
    const { seq, posts = 0, origin } = this;
    return origin?.time ? { seq, epoch: origin.epoch, time: origin.time, posts: Math.min(posts, seq) } : undefined;
  }

  /** Only a lower bound, unless the marker is `exact`. */
  get unread(): number {
    return Math.max((this.head?.posts ?? 0) - (this.posts ?? this.postsAtMost ?? Infinity), 0);
  }

  get exact(): boolean {
    return this.posts !== undefined || (this.head?.seq ?? 0) <= this.seq;
  }

  get needsRecords(): boolean {
    return !this.exact && this.postsAtMost === undefined;
  }

  /** Counts back from a head through the records that lead up to it. */
  countBack(head: Head, { messages, more }: Pick<HistoryPage, "messages" | "more">): void {
    if (!this.needsRecords || head.seq < this.seq || head.epoch !== this.head?.epoch) return;
    const posts = head.posts - messages.filter(({ seq, deletes }) => seq > this.seq && !deletes).length;
    if (more && (messages[0]?.seq ?? 0) > this.seq + 1) this.postsAtMost = posts;
    else this.posts = posts;
  }

  takeHead(head: Head): void {
    // A head can lag behind the open channel, but only a force makes one fall.
    if (head.seq < Math.min(this.seq, this.head?.seq ?? Infinity)) [this.seq, this.posts] = [head.seq, head.posts];
    if (head.seq === this.seq) [this.posts, this.origin] = [head.posts, head];
    this.head = head;
  }

  /** Marks all that is shown as read. */
  pass(shown: Shown): void {
    if (shown.head < this.seq) return;
    const reaches = (seq: number) => seq <= shown.head && !shown.lacksAfter(seq);
    const from = [this.head, this].find((place) => place?.posts !== undefined && reaches(place.seq));
    this.posts = from && (from.posts ?? 0) + shown.rows.filter(({ seq }) => seq > from.seq).length;
    this.origin = shown.messages.at(-1) ?? (shown.head === this.seq ? this.origin : undefined);
    this.seq = shown.head;
    this.postsAtMost = undefined;
  }

  /** The reader's own post may be saved after they have gone to another channel. */
  passOwn(saved: Cursor): void {
    if (saved.seq !== this.seq + 1 || this.posts === undefined) return;
    // Across a force the marker may be a lost one, which the watch has yet to reset.
    if (this.seq > 0 && this.origin && this.origin.epoch !== saved.epoch) return;
    [this.seq, this.posts, this.origin] = [saved.seq, this.posts + 1, saved];
  }

  catchUpWith({ seq, posts, origin }: ReadMarker): void {
    if (seq > this.seq) [this.seq, this.posts, this.origin, this.postsAtMost] = [seq, posts, origin, undefined];
  }

  resetTo(survivor: Cursor, posts?: number): void {
    if (survivor.seq < this.seq) [this.seq, this.posts, this.origin] = [survivor.seq, posts, survivor];
    this.postsAtMost = undefined;
  }
}
