import { type FileHandle, open, readdir, rename, rm, statfs } from "node:fs/promises";
import { join } from "node:path";
import { crc32 } from "node:zlib";
import { damagedError } from "./errors.js";
import { LogFile, READ_AHEAD_BYTES, readAt, sourceOf, withFile, writeAt } from "./log-file.js";
import { encodeLog, LogDecoder, type Sealed } from "./log-format.js";
import { LogIndex, type Spot } from "./log-index.js";
import type { Change, Entry } from "./storage.js";

const HEAD = "log";
/** The draft of the head that follows this log. */
const draftName = (number: number) => `log.${number}.next`;
const sealedName = (number: number) => `log.${number}`;
const sealedNumbers = (names: string[]) =>
  names.flatMap((name) => /^log\.(\d+)$/.exec(name)?.slice(1) ?? []).map(Number);

/** Groups a log's entries into few reads. Each read costs a turn of the event loop, and every post waits behind them. */
function stretches(entries: [string, Spot][]) {
  const found: { at: number; end: number; entries: [string, Spot][] }[] = [];
  for (const entry of entries.sort(([, a], [, b]) => a.at - b.at)) {
    const { at, length } = entry[1];
    const last = found.at(-1);
    if (!last || at + length - last.at > READ_AHEAD_BYTES) found.push({ at, end: at + length, entries: [entry] });
    else {
      last.end = Math.max(last.end, at + length);
      last.entries.push(entry);
    }
  }
  return found;
}

/**
 * A storage's files: the head, `log`, which takes the writes, and the sealed logs that it names, `log.N`.
 * Only keys are held in memory. When the head is full a new one takes its place, and begins with a bounded part of
 * what is still current in the oldest logs, so that those can go. Logs go oldest first, since a later one may
 * hold the removal of an earlier one's key. Calls must not overlap.
 */
export class LogFolder {
  readonly index = new LogIndex();
  private head?: LogFile;
  private number = 0;
  private earlier: readonly Sealed[] = [];
  /** The head's length when it was made. */
  private startBytes = 0;
  /** A change of head has failed after the old one had given up its name. */
  private parked = false;

  constructor(
    private readonly dir: string,
    private readonly logBytes: number,
  ) {}

  async load(): Promise<void> {
    const names = await readdir(this.dir);
    if (!names.includes(HEAD)) {
      const newest = Math.max(...sealedNumbers(names));
      if (newest < 0) return this.renewHead();
      // A crash in a change of head leaves the draft of the next.
      if (!names.includes(draftName(newest))) throw damagedError(`${this.path(HEAD)}, which is missing`);
      await rename(this.path(sealedName(newest)), this.path(HEAD));
    }
    // A process that was killed may have left the head's name unsynced.
    await this.syncNames();
    const file = await open(this.path(HEAD), "r+");
    this.head = new LogFile(file, { bytes: 0, crc: 0 });
    const decoder = await LogDecoder.open(await sourceOf(file, this.path(HEAD)));
    ({ number: this.number, earlier: this.earlier } = decoder.lineage ?? { number: 0, earlier: [] });
    for (const sealed of this.earlier) await this.replaySealed(sealed, names);
    for await (const batch of decoder.batches()) this.index.apply(this.number, batch);
    this.head = new LogFile(file, decoder.end, !decoder.tidy);
    await this.removeLeftovers();
  }

  async read(entries: [string, Spot][]): Promise<Entry[]> {
    const values = new Map<Spot, Uint8Array>();
    for (const log of new Set(entries.map(([, spot]) => spot.log))) {
      const readAll = async (file: FileHandle) => {
        for (const stretch of stretches(entries.filter(([, spot]) => spot.log === log))) {
          const bytes = await readAt(file, stretch.at, stretch.end - stretch.at);
          for (const [key, spot] of stretch.entries) {
            const value = bytes.subarray(spot.at - stretch.at).subarray(0, spot.length);
            if (crc32(value) !== spot.crc) throw damagedError(`the entry ${key} in ${this.dir}`);
            values.set(spot, new Uint8Array(value));
          }
        }
      };
      if (this.head && log === this.number) await readAll(this.head.file);
      else await withFile(this.path(sealedName(log)), "r", readAll);
    }
    return entries.map(([key, spot]) => [key, values.get(spot) as Uint8Array]);
  }

  async write(changes: readonly Change[], sync: boolean): Promise<void> {
    const slackBytes = this.logBytes / 16;
    const fullBytes = Math.min(this.logBytes, this.startBytes + this.index.liveBytes + slackBytes);
    if (!this.head || this.head.spent || this.head.end.bytes >= fullBytes) await this.renewHead();
    const batch = await (this.head as LogFile).append(changes, sync);
    this.index.apply(this.number, batch);
  }

  get newest(): number {
    return this.number;
  }

  get oldest(): number {
    return this.earlier[0]?.number ?? this.number;
  }

  /** Moves a part of what is current in the oldest logs, whether or not that pays in room. */
  retireOldest(): Promise<void> {
    return this.renewHead(true);
  }

  async close(): Promise<void> {
    await this.head?.close();
  }

  private async replaySealed(sealed: Sealed, names: string[]): Promise<void> {
    const path = this.path(sealedName(sealed.number));
    if (!names.includes(sealedName(sealed.number))) throw damagedError(`${path}, which is missing`);
    await withFile(path, "r", async (file) => {
      const decoder = await LogDecoder.open(await sourceOf(file, path));
      for await (const batch of decoder.batches(sealed)) this.index.apply(sealed.number, batch);
    });
  }

  private async renewHead(purging = false): Promise<void> {
    const old = this.head;
    await old?.seal();
    const logs = old ? [...this.earlier, { number: this.number, ...old.end }] : [];
    const moved = await this.entriesToMove(logs, purging);
    const leftIn = ({ number }: Sealed) =>
      moved.reduce((left, [, { log, weight }]) => left - (log === number ? weight : 0), this.index.liveIn(number));
    const firstKept = logs.findIndex((log) => leftIn(log) > 0);
    const lineage = { number: this.number + 1, earlier: firstKept < 0 ? [] : logs.slice(firstKept) };
    const changes = (await this.read(moved)).map(([put, value]) => ({ put, value }));
    const { bytes, end, batch } = encodeLog(lineage, changes);
    const file = await this.install(bytes, lineage.earlier.length > 0);
    ({ number: this.number, earlier: this.earlier } = lineage);
    this.head = new LogFile(file, end);
    this.startBytes = end.bytes;
    this.index.apply(this.number, batch);
    await old?.close();
    await this.removeLeftovers();
  }

  private async removeLeftovers(): Promise<void> {
    const kept = new Set(this.earlier.map(({ number }) => sealedName(number)));
    for (const name of await readdir(this.dir)) {
      if (/^log\.(\d+|\d+\.next|new)$/.test(name) && !kept.has(name)) await rm(this.path(name));
    }
  }

  /** A small storage moves whole. A large one moves a part if most of its bytes are spent, and the disk has the room. */
  private async entriesToMove(logs: Sealed[], purging: boolean): Promise<[string, Spot][]> {
    const { index } = this;
    const maxBytes = (this.logBytes * 5) / 8;
    const numbers = logs.map(({ number }) => number);
    if (index.liveBytes > maxBytes && !purging) {
      if (logs.reduce((sum, { bytes }) => sum + bytes, 0) < 2 * index.liveBytes) return [];
      // A log of format 1 can have any size, and frees nothing until all of it has moved.
      const { bavail, bsize } = await statfs(this.dir);
      if (bavail * bsize < index.liveIn(numbers[0] ?? 0) + this.logBytes) return [];
    }
    return index.oldest(numbers, maxBytes);
  }

  /** Makes these bytes the head, and returns it open. The old head is sealed under its number, or else replaced. */
  private async install(bytes: Uint8Array, keepOld: boolean): Promise<FileHandle> {
    const draft = this.path(draftName(this.number));
    const file = await open(draft, "w+", 0o600);
    try {
      await writeAt(file, 0, bytes);
      await file.sync();
      if (keepOld) {
        await this.syncNames();
        if (!this.parked) await rename(this.path(HEAD), this.path(sealedName(this.number)));
        this.parked = true;
        await this.syncNames();
      }
      await rename(draft, this.path(HEAD));
      await this.syncNames();
    } catch (error) {
      // The draft keeps its name, but must not keep a full disk full.
      await file.close();
      await withFile(draft, "w", async () => {});
      throw error;
    }
    this.parked = false;
    return file;
  }

  private syncNames(): Promise<void> {
    return withFile(this.dir, "r", (folder) => folder.sync());
  }

  private path(name: string): string {
    return join(this.dir, name);
  }
}
