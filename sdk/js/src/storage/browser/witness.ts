import { ifSound } from "../../errors.js";

const FILE = "count";
/** An empty folder, made once the file has a count. It tells a file that has lost its count from one that never had any. */
const WRITTEN = "written";

const folderName = (database: string) => `shardline-witness-${encodeURIComponent(database)}`;

/** The count comes twice, so that damage does not pass for a higher one. */
const testimony = (database: string, count: number) => `${count} ${folderName(database)} ${count}`;

/** What a copy that is missing or damaged says. */
const NOTHING = -1;

function countIn(text: string, database: string): number {
  const count = Number.parseInt(text, 10);
  return count >= 0 && text === testimony(database, count) ? count : NOTHING;
}

/** Chromium keeps the draft of a write that a crash cut off, and refuses to write a file that has 100. */
const removeDrafts = (folder: FileSystemDirectoryHandle, names: string[]) =>
  Promise.allSettled(names.filter((name) => name !== FILE && name !== WRITTEN).map((name) => folder.removeEntry(name)));

async function namesIn(folder: FileSystemDirectoryHandle): Promise<string[]> {
  const names: string[] = [];
  for await (const name of folder.keys()) names.push(name);
  return names;
}

/**
 * How many synced writes a database has had. It is kept in two places that the browser clears along with IndexedDB,
 * but does not lose with it: localStorage has it at once, which outlasts the page, and a file in the origin's private
 * file system before the write returns, which outlasts the browser. It is told of a write only afterwards, so it never leads.
 * One copy that is missing, damaged or unwritable stops nothing, and a worker has only the file.
 */
export class Witness {
  /** What it said when it was opened, or 0. */
  readonly count: number;
  /** Neither copy could be read. */
  private readonly mute: boolean;
  private latest: number;
  private recording = Promise.resolve();

  private constructor(
    private readonly database: string,
    /** It has a folder of its own, without which a late record would bring it back after site data was cleared. */
    private readonly folder: FileSystemDirectoryHandle | undefined,
    private readonly file: FileSystemFileHandle | undefined,
    private inFile: number,
    /** What the folder held when it was opened, and the mark once that is made. */
    private readonly names: string[],
  ) {
    const noted = ifSound(() => countIn(localStorage.getItem(folderName(database)) ?? "", database)) ?? NOTHING;
    this.latest = inFile;
    this.mute = inFile === NOTHING && noted === NOTHING;
    this.count = Math.max(inFile, noted, 0);
    this.note(this.count);
  }

  static async open(database: string): Promise<Witness> {
    let folder: FileSystemDirectoryHandle | undefined;
    let file: FileSystemFileHandle | undefined;
    let names: string[] = [];
    try {
      const root = await navigator.storage.getDirectory();
      folder = await root.getDirectoryHandle(folderName(database), { create: true });
      names = await namesIn(folder).catch(() => []);
      file = await folder.getFileHandle(FILE, { create: true });
      const [text] = await Promise.all([file.getFile().then((blob) => blob.text()), removeDrafts(folder, names)]);
      return new Witness(database, folder, file, countIn(text, database), names);
    } catch {
      return new Witness(database, folder, file, NOTHING, names);
    }
  }

  static async delete(database: string): Promise<void> {
    ifSound(() => localStorage.removeItem(folderName(database)));
    try {
      await (await navigator.storage.getDirectory()).removeEntry(folderName(database), { recursive: true });
    } catch {
      // There is none, or it stays and the next `open` reports a loss.
    }
  }

  /**
   * Takes the count of a database that has just been opened. Resolves to whether there had been a witness, which is
   * now lost: the database may then have lost writes with it. Where the file cannot be written, there never was one.
   */
  async begin(count: number): Promise<boolean> {
    const existed = this.names.includes(WRITTEN) || (count > 0 && !this.names.includes(FILE));
    const recorded = this.record(count);
    if (!this.mute) return false;
    await recorded;
    return existed && this.inFile === count;
  }

  /** Resolves when the file has it, or has failed. Of the counts that come during one record, only the last is written. */
  record(count: number): Promise<void> {
    if (count <= this.latest) return this.recording;
    this.latest = count;
    // A note that is gone went with the site's data, and must not come back.
    if (count > this.count && ifSound(() => localStorage.getItem(folderName(this.database)))) this.note(count);
    this.recording = this.recording.then(() => this.writeLatest()).catch(() => {});
    return this.recording;
  }

  /** Waits for every record so far. */
  close(): Promise<void> {
    return this.recording;
  }

  private note(count: number): void {
    ifSound(() => localStorage.setItem(folderName(this.database), testimony(this.database, count)));
  }

  private async writeLatest(): Promise<void> {
    const count = this.latest;
    if (!this.file || count === this.inFile) return;
    const stream = await this.file.createWritable();
    await stream.write(testimony(this.database, count));
    await stream.close();
    this.inFile = count;
    if (this.names.includes(WRITTEN)) return;
    await this.folder?.getDirectoryHandle(WRITTEN, { create: true });
    this.names.push(WRITTEN);
  }
}
