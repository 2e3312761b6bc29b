import type { Cursor } from "../protocol/cursor.js";

/** So many of the latest places all stay. Half as many stay of each doubling of the distance. */
const DENSITY = 8;
/** So many places are noted between two thinnings. */
const SLACK = 16;
/** What a query has left for its channel's name and its earlier places. */
const BYTES = 152;

interface Footprint {
  readonly seq: number;
  readonly time: number;
}

/** Keeps the first of each stretch of numbers. The stretches double in length with their distance. */
function thinned(places: Footprint[], density: number): Footprint[] {
  const last = places.at(-1)?.seq ?? 0;
  return places.filter(({ seq }, i) => {
    let stretch = 1;
    while (stretch * density <= last - seq) stretch *= 2;
    return Math.floor(seq / stretch) !== Math.floor((places[i - 1]?.seq ?? -Infinity) / stretch);
  });
}

function varint(value: number): number[] {
  return value < 128 ? [value] : [(value % 128) + 128, ...varint(Math.floor(value / 128))];
}

/**
 * Some of the places that a reader has passed in one epoch of a channel, fewer the further back.
 * If a force loses its last place, they prove what it shares with the home.
 */
export class Footprints {
  private epoch = 0;
  private places: Footprint[] = [];
  private thinAt = SLACK;

  /** Adds a place that continues the earlier ones. */
  note({ seq, epoch, time }: Cursor): void {
    if (epoch !== this.epoch) [this.epoch, this.places] = [epoch, []];
    const last = this.places.at(-1) ?? { seq: 0, time: 0 };
    if (!time || seq <= last.seq || time < last.time) return;
    if (this.places.push({ seq, time }) < this.thinAt) return;
    this.places = thinned(this.places, DENSITY);
    this.thinAt = this.places.length + SLACK;
  }

  has({ seq, epoch, time }: Cursor): boolean {
    return epoch === this.epoch && this.places.some((place) => place.seq === seq && place.time === time);
  }

  /** As many as fit into a query of a channel, as its `earlier`. */
  encode(channel: string): Uint8Array | undefined {
    if (this.places.length === 0) return undefined;
    const room = BYTES - new TextEncoder().encode(channel).length;
    for (let density = DENSITY; ; density /= 2) {
      const data = thinned(this.places, density).flatMap(({ seq, time }, i, all) => [
        ...varint(seq - (all[i - 1]?.seq ?? 0)),
        ...varint(time - (all[i - 1]?.time ?? 0)),
      ]);
      data.unshift(...varint(this.epoch));
      // A place that is cut short is passed over.
      if (data.length <= room || density === 1) return Uint8Array.from(data.slice(0, room));
    }
  }
}
