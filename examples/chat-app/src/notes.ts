import type { Client, Message, Post } from "@shardline/client";
import { LiveState, type Subject } from "./live-state.js";
import { textOf, type View } from "./view.js";

export const EDIT = "m/edit";
const REACTION = "m/react/";

/** The reactions and edits of a channel's messages, with the user's own that are still in the outbox. */
export class Notes {
  readonly state: LiveState;
  private readonly stopListening: () => void;
  /** The outbox's writes to this channel, listed anew after each change. */
  private writes?: Post[];

  constructor(
    private readonly client: Client,
    private readonly user: string,
    private readonly channel: string,
    private readonly view: View,
    shown: () => readonly Subject[],
  ) {
    const filter = { prefix: "m/", count: true, user, expand: EDIT, author: true };
    this.state = new LiveState(client, channel, filter, view, shown);
    this.stopListening = client.on("post", (post) => this.hear(post));
  }

  react(about: string, emoji: string): Promise<Post> {
    return this.client.setState(this.channel, REACTION + emoji, "", { about });
  }

  unreact(about: string, emoji: string): Promise<Post> {
    return this.client.clearState(this.channel, REACTION + emoji, { about });
  }

  /** The channel's answer. */
  reaction(about: string, emoji: string): { count: number; own: boolean } {
    const own = this.state.text(REACTION + emoji, { about, user: this.user }) !== undefined;
    return { count: Math.max(this.state.count(REACTION + emoji, about), Number(own)), own };
  }

  /** What the user has last asked for, if that is not yet saved. */
  wantedReaction(about: string, emoji: string): boolean | undefined {
    const write = this.waiting(REACTION + emoji, about).at(-1)?.writes;
    return write && write.value !== undefined;
  }

  /** The author's newest text, saved or not. */
  editOf({ id, user }: Message): string | undefined {
    const waiting = user === this.user ? this.waitingEdits(id).at(-1)?.writes?.value : undefined;
    return waiting ? textOf(waiting) : this.state.text(EDIT, { about: id, user });
  }

  /** Oldest first. */
  waitingEdits(about: string): Post[] {
    return this.waiting(EDIT, about);
  }

  close(): void {
    this.stopListening();
    this.state.close();
  }

  private waiting(name: string, about: string): Post[] {
    this.writes ??= this.client.outbox.filter(({ channel, writes }) => writes && channel === this.channel);
    return this.writes.filter(({ writes }) => writes?.name === name && writes.about === about);
  }

  private hear({ channel, writes, state }: Post): void {
    if (channel !== this.channel || !writes?.about) return;
    this.writes = undefined;
    const { name, about, value = new Uint8Array() } = writes;
    const cleared = writes.value ? undefined : true;
    if (state === "saved") this.state.takeSaved({ name, about, user: this.user, value, cleared });
    this.view.redraw();
  }
}
