import { basename } from "node:path";

interface File {
  now: Buffer;
  synced: Buffer;
}

/** A folder's files by name. */
export type Files = Record<string, Buffer>;

const failure = (code: string) => Object.assign(new Error(code), { code });

/** One folder in memory, with the calls of node:fs/promises that FileStorage makes. It knows what has been synced. */
export class ForgetfulDisk {
  /** Called after each step that changes the disk. It may throw, as a failing disk does. */
  afterStep = () => {};
  syncsFail = false;
  capacity = Infinity;
  private readonly names = new Map<string, File>();
  /** The folder at its last sync, and after each change since. */
  private listings: Map<string, File>[];

  constructor(
    private readonly random: () => number,
    private readonly folder: string,
    files: Files = {},
  ) {
    for (const [name, now] of Object.entries(files)) this.names.set(name, { now, synced: now });
    this.listings = [new Map(this.names)];
  }

  get used(): number {
    return [...this.names.values()].reduce((sum, { now }) => sum + now.length, 0);
  }

  /** What a killed process leaves. */
  content(): Files {
    return Object.fromEntries([...this.names].map(([name, { now }]) => [name, now]));
  }

  /** What a power cut may leave: some of the changes to names, and any of the unsynced bytes. */
  afterPowerCut(): Files {
    const listing = this.listings[this.below(this.listings.length)] ?? [];
    return Object.fromEntries([...listing].map(([name, file]) => [name, this.remainsOf(file)]));
  }

  async readdir(): Promise<string[]> {
    return [...this.names.keys()];
  }

  async rename(from: string, to: string): Promise<void> {
    const file = this.names.get(basename(from));
    if (!file) throw failure("ENOENT");
    // A rename that fails has not happened.
    this.afterStep();
    this.names.set(basename(to), file).delete(basename(from));
    this.listings.push(new Map(this.names));
  }

  async rm(path: string): Promise<void> {
    this.names.delete(basename(path));
    this.listings.push(new Map(this.names));
    this.afterStep();
  }

  async open(path: string, flags: string) {
    const close = async () => {};
    if (path === this.folder) return { close, sync: async () => this.syncNames() };
    if (flags.startsWith("w")) {
      this.names.set(basename(path), { now: Buffer.alloc(0), synced: Buffer.alloc(0) });
      this.listings.push(new Map(this.names));
    }
    const file = this.names.get(basename(path));
    if (!file) throw failure("ENOENT");
    const sync = async () => {
      if (this.syncsFail) throw failure("ENOSPC");
      file.synced = file.now;
      this.afterStep();
    };
    const write = async (bytes: Uint8Array, offset: number, length: number, position: number) => {
      const bytesWritten = this.random() < 0.3 ? 1 + this.below(length) : length;
      if (this.used + position + bytesWritten - file.now.length > this.capacity) throw failure("ENOSPC");
      file.now = Buffer.concat([file.now], Math.max(file.now.length, position + bytesWritten));
      file.now.set(bytes.subarray(offset, offset + bytesWritten), position);
      this.afterStep();
      return { bytesWritten };
    };
    const read = async (into: Buffer, offset: number, length: number, position: number) => ({
      bytesRead: file.now.subarray(position, position + length).copy(into, offset),
    });
    const truncate = async (length: number) => {
      file.now = file.now.subarray(0, length);
      this.afterStep();
    };
    return { close, sync, datasync: sync, write, read, truncate, stat: async () => ({ size: file.now.length }) };
  }

  /** New bytes that were lost are zeros or rubbish. */
  private remainsOf({ now, synced }: File): Buffer {
    if (now === synced) return now;
    if (now.length < synced.length) return this.random() < 0.5 ? now : synced;
    const left = Buffer.alloc(
      this.random() < 0.5 ? now.length : synced.length + this.below(now.length - synced.length + 1),
    );
    const [grain, rubbish] = [[1, 5, 512, 4096][this.below(4)] as number, this.below(2) * this.below(256)];
    left.fill(rubbish).set(synced);
    for (let at = 0; at < left.length; at += grain) if (this.random() < 0.7) now.copy(left, at, at, at + grain);
    return left;
  }

  private syncNames(): void {
    this.listings = [new Map(this.names)];
    this.afterStep();
  }

  private below(bound: number): number {
    return Math.floor(this.random() * bound);
  }
}
