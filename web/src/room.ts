import type { ChannelEvent, Client, Cursor, HistoryPage, Message, Post, Subscription } from "@shardline/client";
import type { ReadMarker } from "../../examples/chat-app/src/marker.js";
import { Notes } from "../../examples/chat-app/src/notes.js";
import { Sweep } from "./sweep.js";

export const SCREENFUL = 50;
/** A room that is not being scrolled back holds this many messages. */
const USUAL_LENGTH = 200;
const RESUBSCRIBE_MS = 2000;

const erased = (message: Message): Message => ({ ...message, payload: new Uint8Array(), deleted: true });

/** One channel as the page shows it: a stretch of its log with no gap, then this device's posts. */
export class Room {
  messages: Message[] = [];
  /** By send key, until the saved message takes the post's place. */
  readonly posts = new Map<string, Post>();
  readonly savedBy = new Map<string, readonly string[]>();
  browsing = false;
  isEditing = () => false;
  /** The last seq that retention has removed, as far as the page has seen. */
  expiredThrough = 0;
  /** Why no new messages come. */
  stopped?: Error;
  loadingEarlier = false;
  /** Why the last call for earlier messages brought none. */
  earlierProblem?: Error;
  /** How many posts its subscriptions have brought. */
  deliveredPosts = 0;
  readonly sweep: Sweep;
  /** They stay while the room is closed, and are followed only while it is open. */
  readonly notes: Notes;
  /** The last place that the client has stored. The newest screenful can be shown ahead of that. */
  private storedThrough?: Cursor;
  /** The IDs of the messages whose deletion it has seen. A page that was already on its way may still have them. */
  private readonly deleted = new Set<string>();
  /** The seqs of the saved posts that are still shown as posts. */
  private readonly savedAt = new Map<string, number>();
  private caughtUp = false;
  private resetTo = 0;
  /** The seq from which the subscription goes on. */
  private nextLive?: number;
  private subscription?: Subscription;
  private resubscribe?: ReturnType<typeof setTimeout>;

  constructor(
    readonly name: string,
    readonly marker: ReadMarker,
    private readonly client: Client,
    user: string,
    private readonly changed: () => void,
  ) {
    // Each row says so if its notes have not come.
    this.notes = new Notes(client, user, name, { redraw: changed, showError() {} }, () => this.rows);
    this.sweep = new Sweep((afterEach) => {
      const handle = (event: ChannelEvent) => {
        if (event.kind !== "ended") this.take(event);
        afterEach(event);
      };
      return client.subscribe(name, handle, { start: { last: SCREENFUL }, newest: USUAL_LENGTH });
    }, changed);
  }

  get head(): number {
    return Math.max(this.messages.at(-1)?.seq ?? this.resetTo, this.expiredThrough);
  }

  /** The seq of the first record that is loaded, or would be. */
  private get start(): number {
    return this.messages[0]?.seq ?? this.resetTo + 1;
  }

  /** A deletion has a seq too, but is nothing to show. */
  get rows(): Message[] {
    return this.messages.filter(({ deletes }) => !deletes);
  }

  /** Whether any record after this seq is not loaded, so that a count from there is only a lower bound. */
  lacksAfter(seq: number): boolean {
    return this.start > Math.max(seq, this.expiredThrough) + 1;
  }

  /** Until then, having no messages does not mean that the channel has none. */
  get loaded(): boolean {
    return this.caughtUp || this.messages.length > 0;
  }

  get hasEarlier(): boolean {
    return this.lacksAfter(0);
  }

  /** Its newest records are mostly deletions, so there is little to see and nothing to scroll. */
  get wantsEarlier(): boolean {
    return this.caughtUp && !this.earlierProblem && this.rows.length < SCREENFUL;
  }

  /** Old messages must stay for a reader who has scrolled up, or is editing one. */
  get keepsOld(): boolean {
    return this.browsing || this.isEditing();
  }

  /** Only the room that is open gets its messages. */
  follow(): void {
    this.sweep.stop();
    this.subscription = this.client.subscribe(this.name, (event) => this.take(event), { start: { last: SCREENFUL } });
  }

  unfollow(): void {
    clearTimeout(this.resubscribe);
    this.subscription?.close();
    this.notes.state.pause();
    this.browsing = false;
    this.stopped = undefined;
  }

  sweepIfDue(): void {
    const { head } = this.marker;
    if (head && this.messages.length > 0) this.sweep.runIfDue(head, this.storedThrough);
  }

  takeStored(messages: readonly Message[]): void {
    this.storedThrough = messages.at(-1);
    this.merge(messages);
  }

  takeNewest({ messages, expiredThrough }: HistoryPage): void {
    if (expiredThrough > this.head) this.expire(expiredThrough);
    this.merge(messages);
  }

  /** Earlier messages go too, since a gap may lie between them and the next. */
  private expire(through: number): void {
    this.expiredThrough = through;
    this.messages = this.messages.filter(({ seq }) => seq > through);
    this.dropPassedPosts();
    this.changed();
  }

  leave(): Promise<void> {
    this.sweep.stop();
    this.unfollow();
    return this.client.forget(this.name);
  }

  take(event: ChannelEvent): void {
    if (event.kind === "ended") {
      this.stopped = event.error;
      this.resubscribe = setTimeout(() => this.follow(), RESUBSCRIBE_MS);
    }
    if (event.kind === "stalled") this.stopped = event.error;
    if (event.kind === "caught-up" || event.kind === "resumed") this.stopped = this.earlierProblem = undefined;
    if (event.kind === "caught-up") this.caughtUp = true;
    if (event.kind === "messages") {
      this.merge(event.messages, { first: this.nextLive });
      this.deliveredPosts += event.messages.filter(({ deletes }) => !deletes).length;
      this.storedThrough = event.messages.at(-1);
      this.nextLive = (this.storedThrough?.seq ?? 0) + 1;
    }
    if ("cursor" in event) [this.nextLive, this.storedThrough] = [undefined, event.cursor];
    if (event.kind === "gap") this.messages = this.messages.filter(({ seq }) => seq > event.cursor.seq);
    if (event.kind === "expired") this.expire(event.cursor.seq);
    if (event.kind === "reset") {
      this.messages = this.messages.filter(({ seq }) => seq <= event.cursor.seq);
      this.resetTo = event.cursor.seq;
      this.expiredThrough = Math.min(this.expiredThrough, this.resetTo);
      this.marker.resetTo(event.cursor);
    }
    this.changed();
  }

  track(post: Post): void {
    if (post.state !== "saved" && !this.shows(post)) this.posts.set(post.key, post);
    if (post.state === "failed" && !post.deletes) this.posts.delete(post.key);
    if (post.state !== "saved") return;
    void post.saved.then((receipt) => {
      this.savedBy.set(post.key, receipt.savedBy);
      this.savedAt.set(post.key, receipt.seq);
      if (!post.deletes) this.marker.passOwn(receipt);
      this.dropPassedPosts();
      this.changed();
    });
  }

  /** The log has gone past them, though their messages may lie before all that is loaded. */
  private dropPassedPosts(): void {
    for (const [key, seq] of this.savedAt) {
      if (seq > this.head) continue;
      this.posts.delete(key);
      this.savedAt.delete(key);
    }
  }

  /** Its message can come ahead of its acknowledgment. */
  private shows(post: Post): boolean {
    return this.messages.some(({ sender, key }) => key === post.key && sender === this.client.identity);
  }

  /**
   * The newest screenful can arrive before the catch-up that leads to it, and then the newer stretch wins.
   * A batch can stand for more seqs than its messages have, since the client skips kinds that it does not know.
   */
  merge(batch: readonly Message[], { first = batch[0]?.seq, last = batch.at(-1)?.seq } = {}): void {
    if (first === undefined || last === undefined) return;
    for (const { sender, key } of batch) if (sender === this.client.identity) this.posts.delete(key);
    const undone = batch.find(({ seq, id }) => (this.at(seq)?.id ?? id) !== id);
    // A force sends no reset for messages that were shown ahead of the subscription's cursor.
    if (undone) this.messages = this.messages.filter(({ seq }) => seq < undone.seq);
    const { start } = this;
    if (this.messages.length === 0 || first > this.head + 1) this.messages = [...batch];
    else if (last >= start - 1) {
      const newer = batch.filter(({ seq }) => seq > this.head);
      this.messages = [...batch.filter(({ seq }) => seq < start), ...this.messages, ...newer];
    }
    const oldest = this.keepsOld ? undefined : this.rows.at(-USUAL_LENGTH);
    this.messages = this.messages.filter(({ seq }) => seq >= (oldest?.seq ?? 0) && seq > this.expiredThrough);
    this.dropDeleted(batch);
    this.dropPassedPosts();
    this.changed();
  }

  private dropDeleted(batch: readonly Message[]): void {
    for (const { id, deleted, deletes } of batch) if (deleted || deletes) this.deleted.add(deletes ?? id);
    this.messages = this.messages.map((shown) =>
      !shown.deleted && this.deleted.has(shown.id) ? erased(shown) : shown,
    );
  }

  async delete(id: string): Promise<void> {
    await this.client.delete(this.name, id);
  }

  private at(seq: number): Message | undefined {
    return this.messages.findLast((message) => message.seq === seq);
  }

  async loadEarlier(): Promise<void> {
    if (this.loadingEarlier || !this.hasEarlier) return;
    this.loadingEarlier = true;
    this.earlierProblem = undefined;
    this.changed();
    try {
      await this.loadEarlierRow();
    } catch (error) {
      this.earlierProblem = error as Error;
    }
    this.loadingEarlier = false;
    this.changed();
  }

  /** Deletions add nothing to scroll through, so it goes on until a message has come. */
  private async loadEarlierRow(): Promise<void> {
    const top = this.rows[0]?.seq;
    for (let reached = Infinity; this.start < reached && this.hasEarlier && this.rows[0]?.seq === top; ) {
      reached = this.start;
      await (["connected", "stale"].includes(this.client.status.state) ? this.fetchEarlier() : this.recallEarlier());
    }
  }

  private async fetchEarlier(): Promise<void> {
    const [before] = this.messages;
    const page = await this.client.history(this.name, { before: before?.id, limit: SCREENFUL });
    if (!page.more) this.expiredThrough = (page.messages[0]?.seq ?? this.start) - 1;
    this.merge(page.messages, { last: before && before.seq - 1 });
  }

  private async recallEarlier(): Promise<void> {
    const [first] = this.messages;
    this.merge(await this.client.stored(this.name, this.messages.length + SCREENFUL));
    if (this.messages[0] === first) throw new Error("this device has none of them, and is not connected.");
  }
}
