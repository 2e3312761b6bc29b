interface File {
  now: Buffer;
  synced: Buffer;
}

const failure = (code: string) => Object.assign(new Error(code), { code });

/** One folder in memory, with the calls of node:fs/promises that FileStorage makes. It knows what has been synced. */
export class ForgetfulDisk {
  /** Called after each step that changes the disk. It may throw, as a failing disk does. */
  afterStep = () => {};
  private readonly names = new Map<string, File>();
  private syncedNames = new Map<string, File>();

  constructor(
    private readonly random: () => number,
    files: Record<string, Buffer | undefined> = {},
  ) {
    for (const [path, now] of Object.entries(files)) if (now) this.names.set(path, { now, synced: now });
    this.syncedNames = new Map(this.names);
  }

  /** What a killed process leaves. */
  content(path: string): Buffer | undefined {
    return this.names.get(path)?.now;
  }

  /** What a power cut may leave: any of the unsynced bytes, with zeros or rubbish for new ones that were lost. */
  afterPowerCut(path: string): Buffer | undefined {
    const file = (this.random() < 0.5 ? this.names : this.syncedNames).get(path);
    if (!file) return undefined;
    const { now, synced } = file;
    const left = Buffer.alloc(
      this.random() < 0.5 ? now.length : synced.length + this.below(now.length - synced.length + 1),
    );
    const [grain, rubbish] = [[1, 5, 512, 4096][this.below(4)] as number, this.below(2) * this.below(256)];
    left.fill(rubbish).set(synced);
    for (let at = 0; at < left.length; at += grain) if (this.random() < 0.7) now.copy(left, at, at, at + grain);
    return left;
  }

  async readFile(path: string): Promise<Buffer> {
    return this.content(path) ?? Promise.reject(failure("ENOENT"));
  }

  async rename(from: string, to: string): Promise<void> {
    this.names.set(to, this.names.get(from) as File);
    this.names.delete(from);
    this.afterStep();
  }

  async open(path: string, flags?: string) {
    const close = async () => {};
    if (flags !== "w") return { close, sync: async () => this.syncNames() };
    const file: File = { now: Buffer.alloc(0), synced: Buffer.alloc(0) };
    this.names.set(path, file);
    const sync = async () => {
      file.synced = file.now;
      this.afterStep();
    };
    const write = async (bytes: Uint8Array, offset: number, length: number, position: number) => {
      const bytesWritten = this.random() < 0.3 ? 1 + this.below(length) : length;
      file.now = Buffer.concat([file.now], Math.max(file.now.length, position + bytesWritten));
      file.now.set(bytes.subarray(offset, offset + bytesWritten), position);
      this.afterStep();
      return { bytesWritten };
    };
    return { close, sync, datasync: sync, write };
  }

  private syncNames(): void {
    this.syncedNames = new Map(this.names);
    this.afterStep();
  }

  private below(bound: number): number {
    return Math.floor(this.random() * bound);
  }
}
