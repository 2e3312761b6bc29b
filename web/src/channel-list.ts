import { ReadMarker } from "../../examples/chat-app/src/marker.js";
import { recall, remember } from "../../examples/chat-app/src/memory.js";
import { formatChannels, type MarkedChannel, parseChannels } from "./channels.js";

const FIRST_CHANNELS = ["general", "garden-club", "book-swap", "bike-repair"];
export const MARKERS = "read-markers/";

/** Users whose long names begin alike share the channel, but not their entries. */
export const markersChannelOf = (user: string) => MARKERS + [...user].slice(0, 24).join("");

/** The joined channels and how far each has been read, in localStorage, where all of the user's tabs see them. */
export class ChannelList {
  private written?: string;

  constructor(private readonly key: string) {}

  load(): MarkedChannel[] {
    return recall(this.key, parseChannels) ?? FIRST_CHANNELS.map((name) => ({ name, marker: new ReadMarker(0, 0) }));
  }

  /** A tab that has nothing new leaves another's list alone. */
  save(channels: readonly MarkedChannel[]): void {
    const text = formatChannels(channels);
    if (text !== this.written) remember(this.key, text);
    this.written = text;
  }

  onOtherTabsChange(take: (channels: MarkedChannel[]) => void): void {
    addEventListener("storage", ({ key }) => key === this.key && take(this.load()));
  }
}
