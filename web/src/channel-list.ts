import { ReadMarker } from "./marker.js";
import { recall, remember } from "./memory.js";

export interface Joined {
  readonly name: string;
  readonly marker: ReadMarker;
}

const FIRST_CHANNELS = ["general", "garden-club", "book-swap", "bike-repair"];

function parse(text: string): Joined[] {
  const channels: [name: string, seq: number, posts?: number, epoch?: number, time?: number][] = JSON.parse(text);
  const counted = (value = -1) => (Number.isSafeInteger(value) && value >= 0 ? value : undefined);
  return channels
    .filter(([name, seq]) => typeof name === "string" && Number.isInteger(seq))
    .map(([name, seq, posts, epoch, time]) => {
      const origin = { epoch: (counted(epoch) ?? 0) >>> 0, time: counted(time) };
      return { name, marker: new ReadMarker(counted(seq), counted(posts), origin) };
    });
}

const rowOf = ({ name, marker: { seq, posts, place } }: Joined) => [name, seq, posts, place?.epoch, place?.time];

/** The joined channels and how far each has been read, in localStorage, where all of the user's tabs see them. */
export class ChannelList {
  private written?: string;

  constructor(private readonly key: string) {}

  load(): Joined[] {
    return recall(this.key, parse) ?? FIRST_CHANNELS.map((name) => ({ name, marker: new ReadMarker(0, 0) }));
  }

  /** A tab that has nothing new leaves another's list alone. */
  save(channels: readonly Joined[]): void {
    const text = JSON.stringify(channels.map(rowOf));
    if (text !== this.written) remember(this.key, text);
    this.written = text;
  }

  onOtherTabsChange(take: (channels: Joined[]) => void): void {
    addEventListener("storage", ({ key }) => key === this.key && take(this.load()));
  }
}
