import type { Client, Message, Post } from "@shardline/client";
import { LiveState } from "./live-state.js";
import { EDIT, Notes } from "./notes.js";
import { Timeline } from "./timeline.js";
import { textOf, type View } from "./view.js";

export const threadOf = (message: Message): string => `${message.channel}/${message.id}`;

/** The open channel: its messages, their reactions and edits, and its topic and pins. */
export class Room {
  readonly timeline: Timeline;
  readonly notes: Notes;
  private readonly header: LiveState;
  private pins: Message[] = [];

  constructor(
    private readonly client: Client,
    user: string,
    readonly channel: string,
    view: View,
  ) {
    const redraw = () => {
      this.notes.state.refresh();
      view.redraw();
    };
    this.timeline = new Timeline(client, channel, { redraw, showError: (error) => view.showError(error) });
    this.notes = new Notes(client, user, channel, view, () => [...this.pins, ...this.timeline.messages]);
    this.header = new LiveState(client, channel, { prefix: "header/", shared: true }, view);
  }

  async open(): Promise<void> {
    await Promise.all([this.timeline.open(), this.header.read()]);
    await this.notes.state.read();
  }

  async scrollBack(): Promise<void> {
    await this.timeline.scrollBack();
    await this.notes.state.read();
  }

  react(about: string, emoji: string): Promise<Post> {
    return this.notes.react(about, emoji);
  }

  edit(about: string, text: string): Promise<Post> {
    return this.client.setState(this.channel, EDIT, text, { about });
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

  reaction(about: string, emoji: string): { count: number; own: boolean } {
    return this.notes.reaction(about, emoji);
  }

  /** It is unset until the room knows whether the message has been edited. */
  text(message: Message): string | undefined {
    return this.notes.editOf(message) ?? (this.notes.state.knows(message) ? textOf(message.payload) : undefined);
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
    this.pins = pins;
    await this.notes.state.read();
    return pins;
  }

  close(): void {
    this.timeline.close();
    this.notes.close();
    this.header.close();
  }
}
