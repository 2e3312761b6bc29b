import { open, readdir, rename, rm, statfs } from "node:fs/promises";
import { join } from "node:path";
import { damagedError, isDamage } from "../../errors.js";
import type { Change, Entry, KeyRange } from "../storage.js";
import { KeyTree } from "./key-tree.js";
import { LogDraft } from "./log-draft.js";
import { LogFile, sourceOf, syncFolder, withFile } from "./log-file.js";
import { type Batch, LogDecoder, type Sealed } from "./log-format.js";
import { CHANGE_BYTES, LogIndex, oldestOf, weightOf } from "./log-index.js";
import type { Item, Page } from "./log-item.js";
import { LogReader } from "./log-reader.js";

const HEAD = "log";
/** A write that removes something may put this much, such as a mark or a cursor, and still use the reserve. */
const INCIDENTAL_BYTES = 1024;
/** How often the logs are compared with what they hold. */
const WEIGH_EVERY = 64;
/** An empty file that tells the next opener of damage which has stopped a write. */
const DAMAGED = "damaged";
/** The draft of the head that follows this log. */
const draftName = (number: number) => `log.${number}.next`;
const sealedName = (number: number) => `log.${number}`;
const sealedNumbers = (names: string[]) =>
  names.flatMap((name) => /^log\.(\d+)$/.exec(name)?.slice(1) ?? []).map(Number);

const noRoomError = (dir: string) =>
  Object.assign(new Error(`ENOSPC: too little space is left on the device of ${dir}`), { code: "ENOSPC" });

/** Everything that bounds memory follows from the size of a log. */
const limitsFor = (logBytes: number) => ({
  logBytes,
  slackBytes: logBytes / 16,
  moveBytes: (logBytes * 5) / 8,
  pageKeys: Math.min(Math.max(logBytes >> 12, 2), 64),
  /** Each may cost the next change of head a page. */
  headKeys: Math.max(logBytes / 1024, 8),
  replayKeys: Math.max(logBytes / 256, 8),
});

/**
 * A storage's files: the head, `log`, which takes the writes, and the sealed logs that it names, `log.N`.
 * Only the keys of the head's writes are held in memory, and only those are read at the start. When the head is full
 * a new one takes its place. It begins with the tree's changed pages, and a bounded part of what is still current
 * in the oldest logs, so that those can go. Calls must not overlap.
 */
export class LogFolder {
  private readonly limits: ReturnType<typeof limitsFor>;
  private readonly reader = new LogReader(
    (log) => this.path(log === this.number ? HEAD : sealedName(log)),
    (log) => (log === this.number ? this.head?.file : log === this.draft?.log ? this.draft.file : undefined),
  );
  private tree: KeyTree;
  private recent = new LogIndex();
  private head?: LogFile;
  private draft?: LogDraft;
  private number = 0;
  private earlier: readonly Sealed[] = [];
  /** The length at which the head is full. */
  private fullBytes = 0;
  /** A change of head has failed after the old one had given up its name. */
  private parked = false;
  private writes = 0;
  /** What has been written since the disk was last seen to have room. */
  private uncheckedBytes = 0;
  /** By how much the logs exceeded what they hold when all were last rewritten for room. */
  private overheadBytes = 0;

  constructor(
    private readonly dir: string,
    logBytes: number,
    /** An earlier holder may still write to the head and the draft that it has open, so neither file takes a write. */
    private contested = false,
  ) {
    this.limits = limitsFor(logBytes);
    this.tree = this.treeOf([]);
  }

  async load(): Promise<void> {
    const names = await readdir(this.dir);
    if (names.includes(DAMAGED)) throw damagedError(`a part of ${this.dir} that a write has needed`);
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
    const { number = 0, earlier = [], root } = decoder.lineage ?? {};
    [this.number, this.earlier, this.tree] = [number, earlier, this.treeOf(root ?? [])];
    const present = new Set(sealedNumbers(names));
    const missing = earlier.find((sealed) => !present.has(sealed.number));
    if (missing) throw damagedError(`${this.path(sealedName(missing.number))}, which is missing`);
    const { logBytes, slackBytes } = this.limits;
    this.fullBytes = decoder.end.bytes + Math.min(logBytes, weightOf(this.tree.root) + slackBytes);
    if (!root) for (const sealed of earlier) await this.replaySealed(sealed);
    await this.replay(number, decoder.batches());
    this.head = new LogFile(file, decoder.end, !decoder.tidy || this.contested);
    await (this.draft ? this.renewHead() : this.removeLeftovers());
  }

  async last(range: KeyRange, limit: number): Promise<Entry[]> {
    const items = await this.tree.last(range, limit, this.recent);
    const values = await this.reader.read(items);
    return items.map(({ key }, i) => [key, values[i] as Uint8Array]);
  }

  async write(changes: readonly Change[], sync: boolean): Promise<void> {
    await this.keepReserve(changes);
    const { head, recent } = this;
    const full = !head || head.spent || head.end.bytes >= this.fullBytes || recent.size >= this.limits.headKeys;
    if (full || (this.writes++ % WEIGH_EVERY === 0 && (await this.bloated()))) await this.renewHead();
    const batch = await (this.head as LogFile).append(changes, sync);
    this.recent.apply(this.number, batch);
  }

  get newest(): number {
    return this.number;
  }

  get oldest(): number {
    return this.earlier[0]?.number ?? this.number;
  }

  /** Moves a part of what is current in the oldest logs, whether or not that pays in room. */
  retireOldest(): Promise<void> {
    return this.renewHead(this.limits.moveBytes);
  }

  async close(): Promise<void> {
    await Promise.allSettled([this.reader.closeFiles(), this.draft?.abandon()]);
    await this.head?.close();
  }

  /** With the head. */
  private get logs(): Sealed[] {
    return this.head ? [...this.earlier, { number: this.number, ...this.head.end }] : [];
  }

  private get bytes(): number {
    return this.logs.reduce((sum, { bytes }) => sum + bytes, 0);
  }

  private async freeBytes(): Promise<number> {
    const { bavail, bsize, blocks } = await statfs(this.dir);
    // A file system that states no size states no free space either.
    return blocks === 0 ? Infinity : bavail * bsize;
  }

  /** At most what the logs hold. Damage is for the read or the change of head that needs the page to report. */
  private liveBytes(): Promise<number> {
    return this.tree.weight(this.recent).catch((error) => (isDamage(error) ? this.bytes : Promise.reject(error)));
  }

  /** Removals take no room, so they would not fill the head and free what they have removed. */
  private async bloated(): Promise<boolean> {
    const { logBytes } = this.limits;
    if (this.bytes <= logBytes || this.bytes <= 3 * (await this.liveBytes()) + logBytes) return false;
    return this.movingPays();
  }

  /** Freeing a log needs room to move what is current in it. Were puts to take that, a full disk would stay full. */
  private async keepReserve(changes: readonly Change[]): Promise<void> {
    const puts = changes.filter((change) => "put" in change);
    const bytes = puts.reduce((sum, { put, value }) => sum + put.length + value.length, 0);
    this.uncheckedBytes += bytes + changes.length * CHANGE_BYTES;
    if (this.uncheckedBytes < this.limits.slackBytes / 4) return;
    if (await this.makeRoom(bytes)) this.uncheckedBytes = 0;
    else if (puts.length === changes.length || bytes > INCIDENTAL_BYTES) throw noRoomError(this.dir);
  }

  /** Frees the oldest logs until the disk has room for so many bytes beside the reserve, if that can be done. */
  private async makeRoom(bytes: number): Promise<boolean> {
    const { logBytes, slackBytes } = this.limits;
    // More than a log, since small values move along with their neighbours.
    const needed = (liveBytes: number) => bytes + Math.min(liveBytes + bytes, 1.5 * logBytes) + 2 * slackBytes;
    let free = await this.freeBytes();
    if (free >= needed(this.bytes)) return true;
    const [liveBytes, newest] = [await this.liveBytes(), this.number];
    const worthwhile = this.bytes - liveBytes > this.overheadBytes + slackBytes;
    for (; worthwhile && free < needed(liveBytes) && this.oldest <= newest; free = await this.freeBytes()) {
      const spareBytes = Math.max(free - slackBytes, free / 2);
      const pinningBytes = weightOf(await this.tree.oldest(spareBytes, this.recent, this.oldest));
      // Moving a part would use the reserve up, and free nothing.
      if (pinningBytes >= spareBytes) break;
      await this.renewHead(pinningBytes + 1);
      if (this.oldest > newest) this.overheadBytes = this.bytes - liveBytes;
    }
    return free >= needed(liveBytes);
  }

  /** Before format 3 there was no tree, so all logs are read to make one. */
  private replaySealed(sealed: Sealed): Promise<void> {
    const path = this.path(sealedName(sealed.number));
    return withFile(path, "r", async (file) => {
      const decoder = await LogDecoder.open(await sourceOf(file, path));
      await this.replay(sealed.number, decoder.batches(sealed));
    });
  }

  /** Keys that are too many for memory go into the next head's draft. The logs stay as they are until that is whole. */
  private async replay(log: number, batches: AsyncIterable<Batch>): Promise<void> {
    for await (const batch of batches) {
      this.recent.apply(log, batch);
      if (this.recent.size < this.limits.replayKeys) continue;
      const draft = await this.openDraft();
      this.tree = await this.tree.with(this.recent.cleared, this.recent.puts.values(), draft.addPage);
      this.recent = new LogIndex();
      await draft.flush();
    }
  }

  /** It moves about `moveBytes` of what is current in the oldest logs, or by default as much as pays. */
  private async renewHead(moveBytes?: number): Promise<void> {
    const old = this.head;
    await old?.seal();
    const { logs } = this;
    moveBytes ??= (await this.movingPays()) ? this.limits.moveBytes : 0;
    const draft = await this.openDraft();
    try {
      await this.install(draft, logs, moveBytes);
    } catch (error) {
      await draft.abandon();
      if (isDamage(error)) await withFile(this.path(DAMAGED), "w", async () => {});
      throw error;
    } finally {
      this.draft = undefined;
    }
    // Until its name is on the disk, the new head must take no write.
    const head = this.head as LogFile;
    head.spent = true;
    await Promise.all([old?.close(), this.reader.closeFiles()]);
    await this.syncNames();
    head.spent = false;
    await this.removeLeftovers();
  }

  /** A small storage moves whole. A large one moves a part if most of its bytes are spent, and the disk has the room. */
  private async movingPays(): Promise<boolean> {
    const liveBytes = await this.liveBytes();
    if (liveBytes <= this.limits.moveBytes) return true;
    if (this.bytes < 2 * liveBytes) return false;
    // A log of format 1 can have any size, and frees nothing until all of it has moved.
    return (await this.freeBytes()) >= Math.min(this.logs[0]?.bytes ?? 0, liveBytes) + this.limits.logBytes;
  }

  /** Fills the draft and makes it the head. The old head is sealed under its number, or else replaced. */
  private async install(draft: LogDraft, logs: Sealed[], moveBytes: number): Promise<void> {
    const { logBytes, slackBytes } = this.limits;
    const moving = moveBytes > 0;
    const moved = moving ? await this.tree.oldest(moveBytes, this.recent) : [];
    const puts = new Map<string, Item>(this.recent.puts.entries());
    // A damaged value moves as it is, with its CRC, so that it stops only those who read it.
    for await (const [item, bytes] of this.reader.unchecked(moved)) {
      puts.set(item.key, { ...item, log: draft.log, at: await draft.add(bytes) });
    }
    const tree = await this.tree.with(this.recent.cleared, puts.values(), draft.addPage);
    const oldest = oldestOf(tree.root);
    const earlier = logs.filter(({ number }) => number >= oldest);
    const head = await draft.finish({ number: draft.log, earlier, root: tree.root });
    if (earlier.length > 0) {
      await this.syncNames();
      if (!this.parked) await rename(this.path(HEAD), this.path(sealedName(this.number)));
      this.parked = true;
      await this.syncNames();
    }
    await rename(draft.path, this.path(HEAD));
    [this.head, this.number, this.earlier, this.parked] = [head, draft.log, earlier, false];
    [this.tree, this.recent] = [tree, new LogIndex()];
    // While values move, writes must not outrun them.
    const movedBytes = weightOf(moved);
    this.fullBytes = head.end.bytes + (moving ? Math.min(logBytes - movedBytes, movedBytes + slackBytes) : logBytes);
  }

  private async openDraft(): Promise<LogDraft> {
    const path = this.path(draftName(this.number));
    if (this.contested) await rm(path, { force: true });
    this.contested = false;
    this.draft ??= await LogDraft.open(path, this.number + 1);
    return this.draft;
  }

  private treeOf(root: Page): KeyTree {
    return new KeyTree(root, this.limits.pageKeys, (pages) => this.reader.pagesAt(pages));
  }

  private async removeLeftovers(): Promise<void> {
    const kept = new Set(this.earlier.map(({ number }) => sealedName(number)));
    const spent = (await readdir(this.dir)).filter(
      (name) => /^log\.(\d+|\d+\.next|new)$/.test(name) && !kept.has(name),
    );
    for (const name of spent) await rm(this.path(name));
    // Or a power cut would bring deleted payloads back.
    if (spent.length > 0) await this.syncNames();
  }

  private syncNames(): Promise<void> {
    return syncFolder(this.dir);
  }

  private path(name: string): string {
    return join(this.dir, name);
  }
}
