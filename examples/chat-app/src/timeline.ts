import type { ChannelEvent, Client, Message, Subscription } from "@shardline/client";
import type { View } from "./view.js";

/** A channel's newest records, oldest first and with none missing. A record is a post or a deletion. */
export class Timeline {
  records: Message[] = [];
  hasEarlier = false;
  expiredThrough = 0;
  private subscription?: Subscription;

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
    const after = this.records.at(-1) ?? { seq: 0, epoch: 0 };
    this.subscription = this.client.subscribe(this.channel, (event) => this.hear(event), { after });
    await this.subscription.ready;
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
    this.subscription?.close();
  }

  private hear(event: ChannelEvent): void {
    if (event.kind === "messages") this.records = [...this.records, ...event.messages];
    if (event.kind === "reset") this.records = this.records.filter(({ seq }) => seq <= event.cursor.seq);
    if (event.kind === "reset") this.expiredThrough = Math.min(this.expiredThrough, event.cursor.seq);
    if (event.kind === "expired") {
      this.expiredThrough = event.cursor.seq;
      this.records = this.records.filter(({ seq }) => seq > event.cursor.seq);
    }
    if (event.kind === "ended") this.view.showError(event.error);
    this.view.redraw();
  }
}
