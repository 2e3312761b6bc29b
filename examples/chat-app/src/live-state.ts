import type { ChannelState, Client, StateEntry, StateEvent, StateFilter, StateFollower } from "@shardline/client";
import { textOf, type View } from "./view.js";

const MESSAGES_PER_READ = 200;
const RETRY_MS = 2000;

/** A message that entries are about. */
export interface Subject {
  readonly id: string;
  readonly seq: number;
}

const NO_MESSAGE: Subject = { id: "", seq: 0 };
const keyOf = (name: string, user = "") => JSON.stringify([name, user]);

/** What is known about one subject. */
class Facts {
  readonly entries = new Map<string, StateEntry>();
  readonly counts = new Map<string, number>();
  /** It has been whole, though it may be old by now. */
  complete = false;
}

/**
 * A copy of some of a channel's state, which keeps itself up to date. It keeps a value until it has a newer one, since
 * a missing edit would bring back the text that was edited away.
 */
export class LiveState {
  private readonly facts = new Map<string, Facts>();
  /** The subjects that have been read since the last pause. */
  private asked = new Set<string>();
  /** The subjects to read again, whatever their seq. */
  private readonly doubted = new Set<string>();
  /** Later messages were posted after a read, so the follower brings all their entries. */
  private followedAfter = Infinity;
  private cursor?: string;
  private follower?: StateFollower;
  private reading?: Promise<void>;
  private retry?: ReturnType<typeof setTimeout>;
  private mode: "follow" | "read" | "paused" = "paused";
  private closed = false;
  private readonly stopListening: () => void;

  constructor(
    private readonly client: Client,
    private readonly channel: string,
    private readonly filter: StateFilter,
    private readonly view: View,
    /** The messages on the screen, if the entries are about messages. */
    private readonly shown: () => readonly Subject[] = () => [NO_MESSAGE],
  ) {
    this.stopListening = client.on("status", ({ state }) => {
      // A catch-up can bring messages well ahead of their entries.
      if (state !== "connected" && state !== "stale") this.vouchForNoMore();
    });
  }

  /** The entries about no message. */
  get all(): StateEntry[] {
    return [...(this.facts.get("")?.entries.values() ?? [])];
  }

  /** Until then, having no entry does not mean that there is none. */
  knows({ id, seq }: Subject = NO_MESSAGE): boolean {
    return seq > this.followedAfter || this.facts.get(id)?.complete === true;
  }

  /** A shared entry has no user. */
  text(name: string, { about = "", user }: { about?: string; user?: string } = {}): string | undefined {
    const entry = this.facts.get(about)?.entries.get(keyOf(name, user));
    return entry && textOf(entry.value);
  }

  count(name: string, about: string): number {
    return this.facts.get(about)?.counts.get(name) ?? 0;
  }

  /** Reads the entries that it lacks, and follows their changes. After a failure it also tries again by itself. */
  read(mode: "follow" | "read" = "follow"): Promise<void> {
    if (this.closed) return Promise.resolve();
    this.mode = mode;
    if (this.missing().length > 0 || (mode === "follow" && !this.follower)) this.reading ??= this.readMissing();
    return this.reading ?? Promise.resolve();
  }

  /** Like `read`, for each redraw: it waits for nothing, and hurries no retry. */
  refresh(mode: "follow" | "read" = "follow"): void {
    if (!this.retry) this.read(mode).catch(() => {}); // The view has been told.
  }

  /** Takes a write of this device's that has just been saved, which the follower would bring only later. */
  takeSaved(entry: StateEntry): void {
    this.take({ entries: [entry], counts: [] });
    // Another device may have written since.
    this.asked.delete(entry.about ?? "");
    this.doubted.add(entry.about ?? "");
    if (this.mode !== "paused") this.refresh(this.mode);
  }

  /** Stops following. The next read begins anew. */
  pause(): void {
    this.vouchForNoMore();
    clearTimeout(this.retry);
    this.follower?.close();
    this.follower = this.cursor = this.retry = undefined;
    [this.asked, this.mode] = [new Set(), "paused"];
  }

  close(): void {
    this.pause();
    this.stopListening();
    this.closed = true;
  }

  /** From now on, a new message is unknown until it has been read. */
  private vouchForNoMore(): void {
    if (this.followedAfter === Infinity) return;
    for (const { id } of this.shown().filter(({ seq }) => seq > this.followedAfter)) {
      this.about(id).complete = true;
      this.asked.add(id);
    }
    this.followedAfter = Infinity;
  }

  private missing(): string[] {
    const lacks = ({ id, seq }: Subject) => this.doubted.has(id) || (seq <= this.followedAfter && !this.asked.has(id));
    return this.shown().flatMap((subject) => (lacks(subject) ? [subject.id] : []));
  }

  private async readMissing(): Promise<void> {
    try {
      do await this.readSome(this.missing().slice(-MESSAGES_PER_READ));
      while (this.mode !== "paused" && (this.cursor === undefined || this.missing().length > 0));
    } catch (error) {
      if (this.mode === "paused") return;
      this.retryAfter(error);
      throw error;
    } finally {
      this.reading = undefined;
      this.follow();
    }
  }

  private async readSome(ids: string[]): Promise<void> {
    const { client, channel, asked } = this;
    // The follower pauses, so that a slow read cannot overwrite a newer change.
    this.follower?.close();
    this.follower = undefined;
    const about = ids.includes("") ? undefined : ids;
    for (const id of ids) asked.add(id);
    try {
      const state = await client.state(channel, { ...this.filter, about });
      const begins = about && this.followedAfter === Infinity && this.mode === "follow";
      const head = begins ? (await client.history(channel, { limit: 0 })).head : undefined;
      if (asked !== this.asked) return;
      if (this.cursor === undefined) this.begin(state.cursor);
      if (head) this.followedAfter = head.seq;
      this.replace(new Set(ids.filter((id) => asked.has(id))), state);
    } catch (error) {
      for (const id of ids) asked.delete(id);
      throw error;
    }
    this.view.redraw();
  }

  private begin(cursor: string): void {
    this.cursor = cursor;
    const shown = new Set(this.shown().map(({ id }) => id));
    for (const id of this.facts.keys()) if (!shown.has(id)) this.facts.delete(id);
  }

  private follow(): void {
    if (this.cursor === undefined || this.mode !== "follow") return;
    const options = { ...this.filter, after: this.cursor };
    try {
      this.follower = this.client.followState(this.channel, (event) => this.hear(event), options);
    } catch (error) {
      this.retryAfter(error);
    }
  }

  private retryAfter(error: unknown): void {
    this.view.showError(error);
    if (this.client.status.state === "closed") return;
    clearTimeout(this.retry);
    this.retry = setTimeout(() => {
      this.retry = undefined;
      if (this.mode !== "paused") this.refresh(this.mode);
    }, RETRY_MS);
  }

  private hear(event: StateEvent): void {
    if (event.kind === "changes") {
      this.cursor = event.cursor;
      this.take(event);
      this.view.redraw();
      return;
    }
    this.pause();
    this.mode = "follow";
    if (event.kind === "reset") this.refresh();
    else this.retryAfter(event.error);
  }

  private replace(ids: Set<string>, { entries, counts }: ChannelState): void {
    const isAsked = ({ about = "" }: { about?: string }) => ids.has(about);
    for (const id of ids) {
      this.facts.set(id, Object.assign(new Facts(), { complete: true }));
      this.doubted.delete(id);
    }
    this.take({ entries: entries.filter(isAsked), counts: counts.filter(isAsked) });
  }

  private take({ entries, counts }: Omit<ChannelState, "cursor">): void {
    for (const { name, about, count } of counts) this.about(about).counts.set(name, count);
    for (const entry of entries) {
      const [known, key] = [this.about(entry.about).entries, keyOf(entry.name, entry.user)];
      if (entry.cleared) known.delete(key);
      else known.set(key, entry);
    }
  }

  private about(id = ""): Facts {
    const facts = this.facts.get(id) ?? new Facts();
    this.facts.set(id, facts);
    return facts;
  }
}
