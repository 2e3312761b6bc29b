import type { Client, Cursor, Head, HistoryPage, Marker, Message } from "@shardline/client";

const MOST_RECOUNTED = 200;
const RECOUNT_MS = 10_000;

/** A stretch of a channel without a gap. */
interface Shown {
  readonly head: number;
  readonly expiredThrough: number;
  readonly messages: readonly Message[];
  readonly rows: readonly Message[];
  lacksAfter(seq: number): boolean;
}

/** What tells a record from one that takes its seq after a force. */
type Origin = Pick<Cursor, "epoch" | "time" | "ends">;

export type OwnPost = Pick<Cursor, "seq" | "epoch" | "time">;

/** How far the reader has come in a channel. What the channel has had in posts since then is unread. */
export class ReadMarker {
  /** The latest that the watch has given. */
  head?: Head;
  /** The channel's posts up to some later seq, for a marker that has no count and is too far back to get one. */
  private postsAtMost?: number;
  /** The own posts from an earlier visit, which a rollback may have lost since. */
  private unconfirmed: readonly OwnPost[];
  private counting = false;
  private readonly heard = new WeakSet<OwnPost>();

  constructor(
    public seq = 0,
    /** The channel's posts up to that seq. An earlier release stored none, and a reset voids it. */
    public posts?: number,
    private origin?: Origin,
    /** The user's posts after that seq, which are no news to the reader. */
    public own: OwnPost[] = [],
  ) {
    this.unconfirmed = own;
  }

  /** The marker as a watch can check it. One that an earlier release stored has no such form. */
  get place(): Marker | undefined {
    const { seq, posts = 0, origin } = this;
    return origin?.time
      ? { seq, epoch: origin.epoch, time: origin.time, ends: origin.ends, posts: Math.min(posts, seq) }
      : undefined;
  }

  /** Only a lower bound, unless the marker is `exact`. */
  get unread(): number {
    const { head } = this;
    if (!head) return 0;
    const own = this.own.filter(({ seq, epoch }) => seq <= head.seq && epoch === head.epoch);
    return Math.max(head.posts - (this.posts ?? this.postsAtMost ?? Infinity) - own.length, 0);
  }

  get exact(): boolean {
    return this.head !== undefined && (this.posts !== undefined || this.head.seq <= this.seq);
  }

  get needsRecords(): boolean {
    const hasDoubt = this.own.some((post) => this.unconfirmed.includes(post));
    return hasDoubt || (!this.exact && this.postsAtMost === undefined);
  }

  private dropUnconfirmed(isLost: (post: OwnPost) => boolean): void {
    this.own = this.own.filter((post) => !this.unconfirmed.includes(post) || !isLost(post));
  }

  /** Only the records after the marker can tell posts from deletions, and an own post from one that took its seq. */
  recountIfDue(client: Client, channel: string, counted: () => void): void {
    const { head } = this;
    if (!head || head.seq < this.seq || !this.needsRecords || this.counting) return;
    this.counting = true;
    void client
      .history(channel, { before: { seq: head.seq + 1 }, limit: Math.min(head.seq - this.seq, MOST_RECOUNTED) })
      .then(
        (page) => this.countBack(head, page),
        (error) => new Promise((resolve) => error.code === "closed" || setTimeout(resolve, RECOUNT_MS)),
      )
      .then(() => {
        this.counting = false;
        counted();
      });
  }

  /** Counts back from a head through the records that lead up to it. */
  countBack(head: Head, { messages, more }: Pick<HistoryPage, "messages" | "more">): void {
    if (!this.needsRecords || head.seq < this.seq || head.epoch !== this.head?.epoch) return;
    this.dropUnconfirmed((post) => messages.some(({ seq, time }) => seq === post.seq && time !== post.time));
    this.unconfirmed = [];
    if (!this.needsRecords) return;
    const posts = head.posts - messages.filter(({ seq, deletes }) => seq > this.seq && !deletes).length;
    if (more && (messages[0]?.seq ?? 0) > this.seq + 1) this.postsAtMost = posts;
    else this.posts = posts;
  }

  takeHead(head: Head): void {
    // A head can lag behind the open channel, but only a force makes one fall.
    if (head.seq < Math.min(this.seq, this.head?.seq ?? Infinity)) [this.seq, this.posts] = [head.seq, head.posts];
    if (head.seq === this.seq) [this.posts, this.origin] = [head.posts, head];
    this.dropUnconfirmed(({ seq }) => seq > head.seq);
    this.head = head;
  }

  /** Marks all that is shown as read. */
  pass(shown: Shown): void {
    if (shown.head < this.seq) return;
    const reaches = (seq: number) => shown.expiredThrough <= seq && seq <= shown.head && !shown.lacksAfter(seq);
    const from = [this.head, this].find((place) => place?.posts !== undefined && reaches(place.seq));
    this.posts = from && (from.posts ?? 0) + shown.rows.filter(({ seq }) => seq > from.seq).length;
    // If all has expired, only the watch's head tells which record that is.
    const head = this.head?.seq === shown.head ? this.head : undefined;
    this.origin = shown.messages.at(-1) ?? (shown.head === this.seq ? this.origin : head);
    this.seq = shown.head;
    this.own = this.own.filter(({ seq }) => seq > shown.head);
    this.postsAtMost = undefined;
  }

  /** The reader's own post may be saved after they have gone to another channel. */
  passOwn({ seq, epoch, time }: Cursor): void {
    if (seq > this.seq) this.own = [...this.own.filter((post) => post.seq !== seq), { seq, epoch, time }];
  }

  /** Takes the user's posts from other devices, once the head has reached them. A rollback may have lost them since. */
  hearOwn(posts: readonly OwnPost[]): void {
    const isKnown = ({ seq }: OwnPost) => seq <= this.seq || this.own.some((post) => post.seq === seq);
    for (const post of posts) {
      if (post.seq > (this.head?.seq ?? 0) || this.heard.has(post)) continue;
      this.heard.add(post);
      if (!isKnown(post))
        [this.own, this.unconfirmed] = [
          [...this.own, post],
          [...this.unconfirmed, post],
        ];
    }
  }

  /** Takes the place that the user has reached in another tab or on another device. */
  catchUpWith({ seq, posts, origin }: ReadMarker): void {
    if (seq <= this.seq) return;
    [this.seq, this.posts, this.origin, this.postsAtMost] = [seq, posts, origin, undefined];
    this.own = this.own.filter((post) => post.seq > seq);
  }

  resetTo(survivor: Cursor, posts?: number): void {
    if (survivor.seq < this.seq) [this.seq, this.posts, this.origin] = [survivor.seq, posts, survivor];
    this.own = this.own.filter(({ seq }) => seq <= survivor.seq);
    this.postsAtMost = undefined;
  }
}
