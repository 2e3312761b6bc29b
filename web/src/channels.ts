// The stored form of a list of channels, each with how far it has been read.
import { type OwnPost, ReadMarker } from "../../examples/chat-app/src/marker.js";

type Row = [name: string, seq: number, posts?: number, epoch?: number, time?: number, ends?: string, own?: OwnPost[]];

export interface MarkedChannel {
  readonly name: string;
  readonly marker: ReadMarker;
}

const counted = (stored = -1) => (Number.isSafeInteger(stored) && stored >= 0 ? stored : undefined);

export function parseChannels(text: string): MarkedChannel[] {
  const rows: Row[] = JSON.parse(text);
  return rows
    .filter(([name, seq]) => typeof name === "string" && Number.isInteger(seq))
    .map(([name, seq, posts, epoch, time, ends, own]) => {
      const origin = { epoch: counted(epoch) ?? 0, time: counted(time), ends: ends ?? undefined };
      return { name, marker: new ReadMarker(counted(seq), counted(posts), origin, own ?? []) };
    });
}

export function formatChannels(channels: readonly MarkedChannel[]): string {
  const rows = channels.map(
    ({ name, marker: { seq, posts, place, own } }): Row => [
      name,
      seq,
      posts,
      place?.epoch,
      place?.time,
      place?.ends,
      own,
    ],
  );
  return JSON.stringify(rows);
}
