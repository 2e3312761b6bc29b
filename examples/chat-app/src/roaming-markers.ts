import type { Client, StateEntry } from "@shardline/client";
import { LiveState } from "./live-state.js";
import { type OwnPost, ReadMarker } from "./marker.js";
import { textOf, type View } from "./view.js";

/** A tab may close at any moment, so a marker is saved at once. Only a long run of changes is slowed to one a second. */
const BURST = 10;
const SAVE_GAP_MS = 1000;
/** How long the follower has to bring a write back, before it is made again. */
const ECHO_MS = 5000;
/** As many as fit in an entry. */
const MOST_OWN = 100;
const MAX_NAME_BYTES = 128;

function numbersIn(value: Uint8Array): number[] {
  const numbers = textOf(value).split(" ").map(Number);
  return numbers.every((n) => Number.isSafeInteger(n) && n >= 0) ? numbers : [];
}

/** A place is its seq, posts, epoch and time. */
function parsePlace(value: Uint8Array): ReadMarker | undefined {
  const numbers = numbersIn(value);
  const [seq = 0, posts = 0, epoch = 0, time] = numbers;
  return numbers.length === 4 && posts <= seq ? new ReadMarker(seq, posts, { epoch: epoch >>> 0, time }) : undefined;
}

/** Each own post is its seq, epoch and time. */
function parseOwn(value: Uint8Array): OwnPost[] {
  const numbers = numbersIn(value);
  return Array.from({ length: Math.floor(numbers.length / 3) }, (_, i) => {
    const [seq = 0, epoch = 0, time] = numbers.slice(3 * i);
    return { seq, epoch, time };
  });
}

/** Unset if the saved place is the same. */
function newPlace({ place, posts }: ReadMarker, saved: ReadMarker | undefined): string | undefined {
  if (!place || posts === undefined || place.seq === saved?.seq) return undefined;
  return [place.seq, place.posts, place.epoch, place.time].join(" ");
}

/** Unset if the saved posts include the marker's. */
function newOwn(marker: ReadMarker, saved: readonly OwnPost[]): string | undefined {
  const bySeq = new Map([...saved, ...marker.own].map((post) => [post.seq, post]));
  const after = [...bySeq.values()].filter(({ seq }) => seq > marker.seq);
  const own = after.sort((a, b) => a.seq - b.seq).slice(-MOST_OWN);
  if (own.every(({ seq }) => saved.some((post) => post.seq === seq))) return undefined;
  return own.flatMap(({ seq, epoch, time = 0 }) => [seq, epoch, time]).join(" ");
}

/** What an entry says, if it is of either kind. */
interface Saved {
  readonly place?: ReadMarker;
  readonly own: readonly OwnPost[];
}

/** Carries read markers between a user's devices. They are the state of a channel of the user's own. */
export class RoamingMarkers {
  readonly entries: LiveState;
  /** What the network has, by name. */
  private saved = new Map<string, Saved>();
  private readonly parsed = new WeakMap<StateEntry, Saved>();
  /** The saved marker that each of the page's has last caught up with. */
  private readonly heeded = new WeakMap<ReadMarker, ReadMarker>();
  /** What is on its way to the network, by name. */
  private readonly written = new Map<string, string>();
  private allowance = BURST;
  private refilled = Promise.resolve();

  constructor(
    private readonly client: Client,
    private readonly channel: string,
    /** An entry's name is the prefix and the marked channel's name, with a space between for the own posts. */
    private readonly filter: { user: string; prefix?: string },
    private readonly view: View,
  ) {
    const showError = (error: unknown) => view.showError(error);
    this.entries = new LiveState(client, channel, filter, { redraw: () => this.take(), showError });
  }

  /** Moves a channel's marker up to the user's other devices, or saves it for them. */
  share(channel: string, marker: ReadMarker): void {
    const { prefix = "" } = this.filter;
    const [placeName, ownName] = [prefix + channel, `${prefix} ${channel}`];
    const [place, own] = [this.saved.get(placeName)?.place, this.saved.get(ownName)?.own ?? []];
    // Only once, since a reset may then take it back.
    if (place && this.heeded.get(marker) !== place) marker.catchUpWith(place);
    if (place) this.heeded.set(marker, place);
    marker.hearOwn(own);
    // Until the network's markers are known, a device could save an older one over them.
    if (!this.entries.knows() || this.client.status.state !== "connected") return;
    this.offer(placeName, newPlace(marker, place));
    this.offer(ownName, newOwn(marker, own));
  }

  private offer(name: string, value: string | undefined): void {
    if (value === undefined || value === this.written.get(name) || this.allowance === 0) return;
    if (new TextEncoder().encode(name).length <= MAX_NAME_BYTES) void this.write(name, value);
  }

  private async write(name: string, value: string): Promise<void> {
    const rest = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
    this.written.set(name, value);
    this.allowance--;
    const ended = Promise.allSettled([this.client.setState(this.channel, name, value).then(({ saved }) => saved)]);
    this.refilled = Promise.all([ended, this.refilled.then(() => rest(SAVE_GAP_MS))]).then(() => {
      this.allowance++;
      this.view.redraw();
    });
    await ended;
    await rest(ECHO_MS);
    if (this.written.get(name) === value) this.written.delete(name);
    this.view.redraw();
  }

  private take(): void {
    this.saved = new Map();
    for (const entry of this.entries.all) {
      const saved = this.parsed.get(entry) ?? { place: parsePlace(entry.value), own: parseOwn(entry.value) };
      this.parsed.set(entry, saved);
      this.saved.set(entry.name, saved);
    }
    this.view.redraw();
  }
}
