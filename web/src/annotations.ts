import type { ChannelState, Client, Message, StateEvent, StateFollower } from "@shardline/client";

const PREFIX = "m/";
const EDIT = "m/edit";
const REACTION = "m/react/";
const MOST_PER_READ = 200;
const RETRY_MS = 2000;

/** What users have added to one message. */
export class Annotation {
  /** By emoji. */
  readonly counts = new Map<string, number>();
  readonly own = new Set<string>();
  /** The author's new text. */
  edit?: Uint8Array;
}

/** The reactions and edits of one channel's messages. They are entries of its state. */
export class Annotations {
  private known = new Map<string, Annotation>();
  private readonly asked = new Set<string>();
  /** Later messages were posted after the first read, so the follower brings all their entries. */
  private followedAfter = Infinity;
  private cursor?: string;
  private follower?: StateFollower;
  private reading = false;
  private closed = false;

  constructor(
    readonly channel: string,
    private readonly user: string,
    private readonly client: Client,
    private readonly changed: () => void,
  ) {}

  of(id: string): Annotation | undefined {
    return this.known.get(id);
  }

  /** Reads the entries of any messages that are new on the screen, and then follows on. */
  async cover(messages: readonly Message[]): Promise<void> {
    const unasked = messages.filter(({ id, seq }) => seq <= this.followedAfter && !this.asked.has(id));
    if (this.reading || this.closed || (this.follower && unasked.length === 0)) return;
    this.reading = true;
    this.stopFollowing();
    try {
      const after = await this.read(unasked.slice(-MOST_PER_READ).map(({ id }) => id));
      if (!this.closed)
        this.follower = this.client.followState(this.channel, (event) => this.hear(event), { ...this.filter, after });
    } catch {
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
    this.reading = false;
    this.changed();
  }

  async react(about: string, emoji: string, on: boolean): Promise<void> {
    const { client, channel } = this;
    const name = REACTION + emoji;
    await (await (on ? client.setState(channel, name, "", { about }) : client.clearState(channel, name, { about })))
      .saved;
  }

  async edit(about: string, text: string): Promise<void> {
    await (await this.client.setState(this.channel, EDIT, text, { about })).saved;
  }

  close(): void {
    this.closed = true;
    this.stopFollowing();
  }

  private get filter() {
    return { prefix: PREFIX, count: true, user: this.user, expand: EDIT, author: true };
  }

  /** Returns the older of its own cursor and the follower's. */
  private async read(about: string[]): Promise<string> {
    const state = await this.client.state(this.channel, { ...this.filter, about });
    if (this.cursor === undefined) {
      this.followedAfter = (await this.client.history(this.channel, { limit: 0 })).head?.seq ?? 0;
      this.known = new Map();
    }
    for (const id of about) this.asked.add(id);
    this.take(state);
    this.cursor ??= state.cursor;
    return this.cursor;
  }

  private hear(event: StateEvent): void {
    if (event.kind === "changes") {
      this.take(event);
      this.cursor = event.cursor;
    } else {
      [this.cursor, this.follower, this.followedAfter] = [undefined, undefined, Infinity];
      this.asked.clear();
    }
    this.changed();
  }

  private take({ counts, entries }: ChannelState): void {
    for (const { about = "", name, count } of counts) {
      if (name.startsWith(REACTION)) this.open(about).counts.set(name.slice(REACTION.length), count);
    }
    for (const { about = "", name, value, cleared } of entries) {
      const annotation = this.open(about);
      if (name === EDIT) annotation.edit = cleared ? undefined : value;
      else if (name.startsWith(REACTION)) annotation.own[cleared ? "delete" : "add"](name.slice(REACTION.length));
    }
  }

  private open(id: string): Annotation {
    const annotation = this.known.get(id) ?? new Annotation();
    this.known.set(id, annotation);
    return annotation;
  }

  private stopFollowing(): void {
    this.follower?.close();
    this.follower = undefined;
  }
}
