import type { ChannelState, Client, StateEntry, StateEvent, StateFilter, StateFollower } from "@shardline/client";
import { textOf, type View } from "./view.js";

const MESSAGES_PER_READ = 200;
const keyOf = (name: string, about = "", user = "") => JSON.stringify([name, about, user]);

/** A copy of some of a channel's state, which keeps itself up to date. */
export class LiveState {
  private readonly entries = new Map<string, StateEntry>();
  private readonly counts = new Map<string, number>();
  private lastRead: Promise<unknown> = Promise.resolve();
  private cursor?: string;
  private follower?: StateFollower;
  private closed = false;

  constructor(
    private readonly client: Client,
    private readonly channel: string,
    private readonly filter: StateFilter,
    private readonly view: View,
    /** The IDs of the messages on the screen, if the entries are about messages. */
    private readonly shown?: () => string[],
  ) {}

  get all(): StateEntry[] {
    return [...this.entries.values()];
  }

  /** A shared entry has no user. */
  text(name: string, { about, user }: { about?: string; user?: string } = {}): string | undefined {
    const entry = this.entries.get(keyOf(name, about, user));
    return entry && textOf(entry.value);
  }

  count(name: string, about: string): number {
    return this.counts.get(keyOf(name, about)) ?? 0;
  }

  /** Adds the entries about these messages, or else those about no message. Reads take turns. */
  read(about?: string[]): Promise<void> {
    const read = this.lastRead.then(() => this.readAndFollow(about));
    this.lastRead = Promise.allSettled([read]);
    return read;
  }

  close(): void {
    this.closed = true;
    this.follower?.close();
  }

  private async readAndFollow(about?: string[]): Promise<void> {
    // The follower pauses, so that a slow read cannot overwrite a newer change.
    this.follower?.close();
    try {
      const unread = about?.slice();
      do {
        const query = { ...this.filter, about: unread?.splice(0, MESSAGES_PER_READ) };
        const state = await this.client.state(this.channel, query);
        this.cursor ??= state.cursor;
        this.take(state);
      } while (unread?.length);
    } finally {
      if (this.cursor !== undefined && !this.closed) {
        const options = { ...this.filter, after: this.cursor };
        this.follower = this.client.followState(this.channel, (event) => this.hear(event), options);
      }
    }
  }

  private hear(event: StateEvent): void {
    if (event.kind === "changes") {
      this.cursor = event.cursor;
      this.take(event);
    } else if (event.kind === "reset") {
      this.cursor = undefined;
      this.entries.clear();
      this.counts.clear();
      this.read(this.shown?.()).catch((error) => this.view.showError(error));
    } else {
      this.view.showError(event.error);
    }
  }

  private take({ entries, counts }: ChannelState): void {
    for (const { name, about, count } of counts) this.counts.set(keyOf(name, about), count);
    for (const entry of entries) {
      const key = keyOf(entry.name, entry.about, entry.user);
      if (entry.cleared) this.entries.delete(key);
      else this.entries.set(key, entry);
    }
    this.view.redraw();
  }
}
