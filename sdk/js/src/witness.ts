import { ifSound } from "./errors.js";

const FILE = "count";

const folderName = (database: string) => `shardline-witness-${encodeURIComponent(database)}`;

/** The count comes twice, so that damage does not pass for a higher one. */
const testimony = (database: string, count: number) => `${count} ${folderName(database)} ${count}`;

function countIn(text: string, database: string): number {
  const count = Number.parseInt(text, 10);
  return text === testimony(database, count) ? count : 0;
}

/** Chromium keeps the draft of a write that a crash cut off, and refuses to write a file that has 100. */
async function removeDrafts(folder: FileSystemDirectoryHandle): Promise<void> {
  const names: string[] = [];
  for await (const name of folder.keys()) names.push(name);
  await Promise.allSettled(names.filter((name) => name !== FILE).map((name) => folder.removeEntry(name)));
}

/**
 * How many synced writes a database has had. It is kept in two places that the browser clears along with IndexedDB,
 * but does not lose with it: localStorage has it at once, which outlasts the page, and a file in the origin's private
 * file system before the write returns, which outlasts the browser. It is told of a write only afterwards, so it never leads.
 * A copy that is missing, damaged or unwritable stops nothing, and a worker has only the file.
 */
export class Witness {
  /** What it said when it was opened, or 0. */
  readonly count: number;
  private latest: number;
  private recording = Promise.resolve();

  private constructor(
    private readonly database: string,
    /** It has a folder of its own, without which a late record would bring it back after site data was cleared. */
    private readonly file: FileSystemFileHandle | undefined,
    private inFile: number,
  ) {
    const noted = ifSound(() => countIn(localStorage.getItem(folderName(database)) ?? "", database)) ?? 0;
    this.latest = inFile;
    this.count = Math.max(inFile, noted);
    this.note(this.count);
  }

  static async open(database: string): Promise<Witness> {
    let file: FileSystemFileHandle | undefined;
    try {
      const root = await navigator.storage.getDirectory();
      const folder = await root.getDirectoryHandle(folderName(database), { create: true });
      file = await folder.getFileHandle(FILE, { create: true });
      const [text] = await Promise.all([
        file.getFile().then((blob) => blob.text()),
        removeDrafts(folder).catch(() => {}),
      ]);
      return new Witness(database, file, countIn(text, database));
    } catch {
      return new Witness(database, file, 0);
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
    if (count === this.inFile) return;
    const stream = await this.file?.createWritable();
    await stream?.write(testimony(this.database, count));
    await stream?.close();
    this.inFile = count;
  }
}
