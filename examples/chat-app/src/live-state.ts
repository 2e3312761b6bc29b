import type { ChannelState, Client, StateEntry, StateEvent, StateFilter, StateFollower } from "@shardline/client";
import { textOf, type View } from "./view.js";

const keyOf = (name: string, about = "", user = "") => JSON.stringify([name, about, user]);

/** A copy of some of a channel's state, which keeps itself up to date. */
export class LiveState {
  private readonly entries = new Map<string, StateEntry>();
  private readonly counts = new Map<string, number>();
  private readonly reads: (string[] | undefined)[] = [];
  private lastRead: Promise<unknown> = Promise.resolve();
  private cursor?: string;
  private follower?: StateFollower;
  private closed = false;

  constructor(
    private readonly client: Client,
    private readonly channel: string,
    private readonly filter: StateFilter,
    private readonly view: View,
  ) {}

  get names(): string[] {
    return [...this.entries.values()].map(({ name }) => name);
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
    this.reads.push(about);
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
      const state = await this.client.state(this.channel, { ...this.filter, about });
      this.cursor ??= state.cursor;
      this.take(state);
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
      for (const about of this.reads.splice(0)) this.read(about).catch((error) => this.view.showError(error));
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
