import type { ChannelEvent, Client, Message, Subscription } from "@shardline/client";
import { REOPEN_MS, type View } from "./view.js";

const SCREENFUL = 50;

/** A channel's newest records, oldest first and with none missing. A record is a post or a deletion. */
export class Timeline {
  records: Message[] = [];
  hasEarlier = false;
  expiredThrough = 0;
  private subscription?: Subscription;
  private reopening?: ReturnType<typeof setTimeout>;
  private filling?: Promise<void>;
  private closed = false;

  constructor(
    private readonly client: Client,
    readonly channel: string,
    private readonly view: View,
  ) {}

  /** The posts to show. */
  get messages(): Message[] {
    const gone = new Set(this.records.map(({ deletes }) => deletes));
    return this.records.filter(({ id, deleted, deletes }) => !deleted && !deletes && !gone.has(id));
  }

  async open(): Promise<void> {
    await this.scrollBack();
    await this.follow();
    await this.fill();
  }

  /** Adds the 50 records before the oldest that it has, and returns them. */
  async scrollBack(): Promise<Message[]> {
    const before = this.records[0]?.id;
    const page = await this.client.history(this.channel, { before });
    if (this.records[0]?.id !== before) return []; // Another call has added this page meanwhile.
    this.records = [...page.messages, ...this.records];
    this.hasEarlier = page.more;
    this.expiredThrough = Math.max(this.expiredThrough, page.expiredThrough);
    this.view.redraw();
    return page.messages;
  }

  close(): void {
    this.closed = true;
    clearTimeout(this.reopening);
    this.subscription?.close();
  }

  private async follow(): Promise<void> {
    if (this.closed) return;
    const after = this.records.at(-1) ?? { seq: 0, epoch: 0 };
    this.subscription = this.client.subscribe(this.channel, (event) => this.hear(event), { after });
    await this.subscription.ready;
  }

  /** After an erasure, the newest records may all be deletions. */
  private fill(): Promise<void> {
    const readOn = async () => {
      while (!this.closed && this.hasEarlier && this.messages.length < SCREENFUL) {
        if ((await this.scrollBack()).length === 0) break;
      }
    };
    this.filling ??= readOn().finally(() => {
      this.filling = undefined;
    });
    return this.filling;
  }

  private hear(event: ChannelEvent): void {
    if (event.kind === "messages") {
      // If a reset had emptied the list, `scrollBack` may have read the newest page, which the subscription brings again.
      const next = event.messages[0]?.seq ?? Infinity;
      this.records = [...this.records.filter(({ seq }) => seq < next), ...event.messages];
    }
    if (event.kind === "reset") this.records = this.records.filter(({ seq }) => seq <= event.cursor.seq);
    if (event.kind === "reset") this.expiredThrough = Math.min(this.expiredThrough, event.cursor.seq);
    if (event.kind === "expired") {
      this.expiredThrough = event.cursor.seq;
      this.records = this.records.filter(({ seq }) => seq > event.cursor.seq);
    }
    if (event.kind === "messages") this.fill().catch((error) => this.view.showError(error));
    if (event.kind === "ended") {
      this.view.showError(event.error);
      this.reopening = setTimeout(() => this.follow().catch(() => {}), REOPEN_MS); // A failure comes here again.
    }
    this.view.redraw();
  }
}
