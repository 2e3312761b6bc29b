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

/** The seq, posts, epoch and time of the place, and then the seq, epoch and time of each own post after it. */
function parse(value: Uint8Array): ReadMarker | undefined {
  const numbers = textOf(value).split(" ").map(Number);
  const [seq = 0, posts = 0, epoch = 0, time, ...rest] = numbers;
  const sound = time !== undefined && rest.length % 3 === 0 && numbers.every((n) => Number.isSafeInteger(n) && n >= 0);
  const own = Array.from({ length: rest.length / 3 }, (_, i) => {
    const [seq = 0, epoch = 0, time] = rest.slice(3 * i);
    return { seq, epoch, time };
  });
  return sound && posts <= seq ? new ReadMarker(seq, posts, { epoch: epoch >>> 0, time }, own) : undefined;
}

/** Unset if the saved marker says all that this one does. */
function formatNews(marker: ReadMarker, saved: ReadMarker | undefined): string | undefined {
  const place = marker.seq === 0 ? { seq: 0, posts: 0, epoch: 0, time: 0 } : marker.place;
  if (!place || marker.posts === undefined) return undefined;
  const bySeq = new Map<number, OwnPost>([...(saved?.own ?? []), ...marker.own].map((post) => [post.seq, post]));
  const after = [...bySeq.values()].filter(({ seq }) => seq > place.seq);
  const own = after.sort((a, b) => a.seq - b.seq).slice(-MOST_OWN);
  const isSaved = ({ seq }: OwnPost) => saved?.own.some((post) => post.seq === seq);
  if (place.seq === (saved?.seq ?? 0) && own.every(isSaved)) return undefined;
  const ownNumbers = own.flatMap(({ seq, epoch, time = 0 }) => [seq, epoch, time]);
  return [place.seq, place.posts, place.epoch, place.time, ...ownNumbers].join(" ");
}

/** Carries read markers between a user's devices. They are the state of a channel of the user's own. */
export class RoamingMarkers {
  readonly entries: LiveState;
  /** What the network has, by name. */
  private saved = new Map<string, ReadMarker | undefined>();
  private readonly parsed = new WeakMap<StateEntry, ReadMarker | undefined>();
  /** The saved marker that each of the page's has last caught up with. */
  private readonly heeded = new WeakMap<ReadMarker, ReadMarker>();
  /** What is on its way to the network, by name. */
  private readonly written = new Map<string, string>();
  private allowance = BURST;
  private refilled = Promise.resolve();

  constructor(
    private readonly client: Client,
    private readonly channel: string,
    /** An entry's name is the prefix and the marked channel's name. */
    private readonly filter: { user: string; prefix?: string },
    private readonly view: View,
  ) {
    const showError = (error: unknown) => view.showError(error);
    this.entries = new LiveState(client, channel, filter, { redraw: () => this.take(), showError });
  }

  /** Moves a channel's marker up to the user's other devices, or saves it for them. */
  share(channel: string, marker: ReadMarker): void {
    const name = (this.filter.prefix ?? "") + channel;
    const saved = this.saved.get(name);
    // Only once, since a reset may then take it back.
    if (saved && this.heeded.get(marker) !== saved) marker.catchUpWith(saved);
    if (saved) this.heeded.set(marker, saved);
    marker.hearOwn(saved?.own ?? []);
    // Until the network's markers are known, a device could save an older one over them.
    if (!this.entries.knows() || this.client.status.state !== "connected" || this.allowance === 0) return;
    const value = formatNews(marker, saved);
    if (value !== undefined && value !== this.written.get(name)) void this.write(name, value);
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
    const { all } = this.entries;
    for (const entry of all) if (!this.parsed.has(entry)) this.parsed.set(entry, parse(entry.value));
    this.saved = new Map(all.map((entry) => [entry.name, this.parsed.get(entry)]));
    this.view.redraw();
  }
}
