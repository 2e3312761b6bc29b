import { Archive } from "../device/archive.js";
import { Writer } from "../device/writer.js";
import { MemoryStorage } from "../storage/memory.js";
import type { Progress, Subscriptions } from "./subscriptions.js";

/** A set of subscriptions, at most one for each channel, and where their cursors go. */
export interface ReaderSet {
  readonly subscriptions: Subscriptions;
  readonly archive: Archive;
}

type Make = (archive: Archive, hooks: { progress(of: Progress): void; siblings: Subscriptions[] }) => Subscriptions;

/** Lets several tabs read one channel over one link, each from its own place. Only one set stores what it reads. */
export class Readers {
  readonly all: Subscriptions[] = [];
  readonly storing: ReaderSet;
  private readonly others: ReaderSet[] = [];
  private readonly catchUps = new Map<Archive, Progress>();

  constructor(
    archive: Archive,
    private readonly make: Make,
    private readonly report: (progress: Progress) => void,
  ) {
    this.storing = this.add(archive);
  }

  /** A set that stores nothing, and is not among these. */
  otherThan(taken: readonly (ReaderSet | undefined)[]): ReaderSet {
    const free = this.others.find((set) => !taken.includes(set));
    if (free) return free;
    const added = this.add(new Archive(new Writer(new MemoryStorage()), 0));
    this.others.push(added);
    return added;
  }

  private add(archive: Archive): ReaderSet {
    const subscriptions = this.make(archive, { progress: (of) => this.sumUp(archive, of), siblings: this.all });
    this.all.push(subscriptions);
    return { subscriptions, archive };
  }

  private sumUp(archive: Archive, progress: Progress): void {
    const parts = [...this.catchUps.set(archive, progress).values()];
    const sum = parts.reduce((a, b) => ({ done: a.done + b.done, total: a.total + b.total }));
    if (sum.done === sum.total) this.catchUps.clear();
    this.report(sum);
  }
}
