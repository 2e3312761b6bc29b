import type { Client, Message, Post } from "@shardline/client";
import { LiveState } from "./live-state.js";
import { Timeline } from "./timeline.js";
import { textOf, type View } from "./view.js";

export const threadOf = (message: Message): string => `${message.channel}/${message.id}`;

/** The open channel: its messages, their reactions and edits, and its topic and pins. */
export class Room {
  readonly timeline: Timeline;
  private readonly notes: LiveState;
  private readonly header: LiveState;
  private readonly pinIds = new Set<string>();

  constructor(
    private readonly client: Client,
    private readonly user: string,
    readonly channel: string,
    view: View,
  ) {
    this.timeline = new Timeline(client, channel, view);
    const filter = { prefix: "m/", count: true, user, expand: "m/edit", author: true };
    const shown = () => [...this.timeline.records.map(({ id }) => id), ...this.pinIds];
    this.notes = new LiveState(client, channel, filter, view, shown);
    this.header = new LiveState(client, channel, { prefix: "header/", shared: true }, view);
  }

  async open(): Promise<void> {
    // Following begins first, so it brings all the entries of every message that the subscription delivers.
    await Promise.all([this.notes.read([]), this.header.read()]);
    await this.timeline.open();
    await this.notes.read(this.timeline.records.slice(0, 50).map(({ id }) => id));
  }

  async scrollBack(): Promise<void> {
    const earlier = await this.timeline.scrollBack();
    await this.notes.read(earlier.map(({ id }) => id));
  }

  react(about: string, emoji: string): Promise<Post> {
    return this.client.setState(this.channel, `m/react/${emoji}`, "", { about });
  }

  edit(about: string, text: string): Promise<Post> {
    return this.client.setState(this.channel, "m/edit", text, { about });
  }

  setTopic(topic: string): Promise<Post> {
    return this.client.setState(this.channel, "header/topic", topic, { shared: true });
  }

  pin({ id, seq }: Message): Promise<Post> {
    return this.client.setState(this.channel, `header/pin/${id}`, String(seq), { shared: true });
  }

  unpin(id: string): Promise<Post> {
    return this.client.clearState(this.channel, `header/pin/${id}`, { shared: true });
  }

  unreact(about: string, emoji: string): Promise<Post> {
    return this.client.clearState(this.channel, `m/react/${emoji}`, { about });
  }

  reaction(about: string, emoji: string): { count: number; own: boolean } {
    const name = `m/react/${emoji}`;
    const own = this.notes.text(name, { about, user: this.user }) !== undefined;
    return { count: this.notes.count(name, about), own };
  }

  text(message: Message): string {
    return this.notes.text("m/edit", { about: message.id, user: message.user }) ?? textOf(message.payload);
  }

  get topic(): string | undefined {
    return this.header.text("header/topic");
  }

  /** Fetches the pinned messages and their entries. They may be far older than those on the screen. */
  async pinned(): Promise<Message[]> {
    const fetches = this.header.all.map(async ({ name }) => {
      const seq = Number(this.header.text(name));
      if (!name.startsWith("header/pin/") || !seq) return [];
      const { messages } = await this.client.history(this.channel, { before: { seq: seq + 1 }, limit: 1 });
      return messages.filter(({ id, deleted }) => name === `header/pin/${id}` && !deleted);
    });
    const pins = (await Promise.all(fetches)).flat();
    const added = pins.map(({ id }) => id).filter((id) => !this.pinIds.has(id));
    if (added.length > 0) await this.notes.read(added);
    for (const id of added) this.pinIds.add(id);
    return pins;
  }

  close(): void {
    for (const part of [this.timeline, this.notes, this.header]) part.close();
  }
}
