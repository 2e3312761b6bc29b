import { type FileHandle, open } from "node:fs/promises";
import { crc32 } from "node:zlib";
import { damagedError } from "../../errors.js";
import { READ_AHEAD_BYTES, readAt } from "./log-file.js";
import { decodePage } from "./log-format.js";
import type { Page, Spot } from "./log-item.js";

const OPEN_FILES = 16;
const CACHED_PAGES = 256;

const nameOf = ({ log, at }: Spot) => `${log} ${at}`;

/** Groups spots into few reads. Each read costs a turn of the event loop, and every post waits behind them. */
function stretches(spots: readonly Spot[]) {
  const found: { log: number; at: number; end: number; spots: Spot[] }[] = [];
  for (const spot of [...spots].sort((a, b) => a.log - b.log || a.at - b.at)) {
    const [{ log, at, length }, last] = [spot, found.at(-1)];
    if (last?.log !== log || at + length - last.at > READ_AHEAD_BYTES) {
      found.push({ log, at, end: at + length, spots: [spot] });
    } else {
      last.end = Math.max(last.end, at + length);
      last.spots.push(spot);
    }
  }
  return found;
}

/** Reads values and pages from a folder's logs. Calls must not overlap. */
export class LogReader {
  private readonly files = new Map<number, FileHandle>();
  /** The least recently used comes first. */
  private readonly pages = new Map<string, Page>();

  constructor(
    private readonly pathOf: (log: number) => string,
    /** The file of a log that is not sealed. */
    private readonly unsealed: (log: number) => FileHandle | undefined,
  ) {}

  /** In the order of the spots. */
  async read(spots: readonly Spot[]): Promise<Uint8Array[]> {
    const values = new Map<Spot, Uint8Array>();
    for await (const [spot, bytes] of this.unchecked(spots)) {
      if (crc32(bytes) !== spot.crc) throw damagedError(`byte ${spot.at} of ${this.pathOf(spot.log)}`);
      values.set(spot, new Uint8Array(bytes));
    }
    return spots.map((spot) => values.get(spot) as Uint8Array);
  }

  /** In the order of the files. */
  async *unchecked<T extends Spot>(spots: readonly T[]): AsyncGenerator<[T, Uint8Array]> {
    for (const { log, at, end, spots: within } of stretches(spots)) {
      const bytes = await readAt(await this.fileOf(log), at, end - at);
      for (const spot of within) yield [spot as T, bytes.subarray(spot.at - at, spot.at - at + spot.length)];
    }
  }

  /** In the order of the spots. */
  async pagesAt(spots: readonly Spot[]): Promise<Page[]> {
    const cached = spots.map((spot) => this.pages.get(nameOf(spot)));
    const missing = await this.read(spots.filter((_, i) => !cached[i]));
    return spots.map((spot, i) => {
      const page = cached[i] ?? decodePage(missing.shift() as Uint8Array);
      this.pages.delete(nameOf(spot));
      this.pages.set(nameOf(spot), page);
      if (this.pages.size > CACHED_PAGES) this.pages.delete(this.pages.keys().next().value as string);
      return page;
    });
  }

  async closeFiles(): Promise<void> {
    const files = [...this.files.values()];
    this.files.clear();
    await Promise.all(files.map((file) => file.close()));
  }

  private async fileOf(log: number): Promise<FileHandle> {
    const known = this.unsealed(log) ?? this.files.get(log);
    if (known) return known;
    if (this.files.size >= OPEN_FILES) await this.closeFiles();
    const file = await open(this.pathOf(log), "r");
    this.files.set(log, file);
    return file;
  }
}
