import type { ChannelState, Client, StateEvent } from "@shardline/client";
import { ReadMarker } from "./marker.js";

const PREFIX = "read-markers/";
const SAVE_GAP_MS = 1000;
const RETRY_MS = 5000;

/** Counts the outbox without markers, which are nothing that the user could lose. */
export const unsent = ({ outbox }: Client) =>
  outbox.filter(({ channel, writes }) => !(writes && channel.startsWith(PREFIX))).length;

function parse(value: Uint8Array): ReadMarker | undefined {
  const numbers = new TextDecoder().decode(value).split(" ").map(Number);
  const [seq = 0, posts = 0, epoch = 0, time] = numbers;
  const sound = numbers.length === 4 && numbers.every((n) => Number.isSafeInteger(n) && n >= 0);
  return sound && posts <= seq ? new ReadMarker(seq, posts, { epoch: epoch >>> 0, time }) : undefined;
}

/** Carries read markers between a user's devices. They are the state of a channel of the user's own, by channel name. */
export class RoamingMarkers {
  private readonly channel: string;
  /** What the network has. It is unset until that is known, so that no device saves an older marker over it. */
  private saved?: Map<string, ReadMarker>;
  /** The saved marker that each of the page's has last caught up with. */
  private readonly heeded = new WeakMap<ReadMarker, ReadMarker>();
  private readonly saving = new Set<string>();

  constructor(
    private readonly client: Client,
    private readonly user: string,
    private readonly changed: () => void,
  ) {
    // Users whose long names begin alike share the channel, but not their entries.
    this.channel = PREFIX + [...user].slice(0, 24).join("");
  }

  async follow(): Promise<void> {
    const { client, channel, user } = this;
    const again = () => {
      this.saved = undefined;
      setTimeout(() => this.follow(), RETRY_MS);
    };
    const hear = (event: StateEvent) => (event.kind === "changes" ? this.take(event) : again());
    try {
      const state = await client.state(channel, { user });
      this.saved = new Map();
      this.take(state);
      client.followState(channel, hear, { user, after: state.cursor });
    } catch {
      again();
    }
  }

  /** Moves a channel's marker up to the user's other devices, or saves it for them. */
  share(name: string, marker: ReadMarker): void {
    const saved = this.saved?.get(name);
    // Only once, since a reset may then take it back.
    if (saved && this.heeded.get(marker) !== saved) marker.catchUpWith(saved);
    if (saved) this.heeded.set(marker, saved);
    const { place } = marker;
    const isNews = place && marker.posts !== undefined && place.seq !== saved?.seq;
    if (!isNews || !this.saved || this.saving.has(name) || this.client.status.state !== "connected") return;
    this.saving.add(name);
    const rest = (ms: number) =>
      setTimeout(() => {
        this.saving.delete(name);
        this.changed();
      }, ms);
    this.client
      .setState(this.channel, name, [place.seq, place.posts, place.epoch, place.time].join(" "))
      .then((write) => write.saved)
      .then(
        () => rest(SAVE_GAP_MS),
        () => rest(RETRY_MS),
      );
  }

  private take({ entries }: ChannelState): void {
    for (const { name, value } of entries) {
      const marker = parse(value);
      if (marker) this.saved?.set(name, marker);
      else this.saved?.delete(name);
    }
    this.changed();
  }
}
