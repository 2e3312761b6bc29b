import { asError, closedError } from "../errors.js";
import type { Change, Storage } from "../storage/storage.js";
import { Deferred } from "../util/deferred.js";

/** Writes that build on each other. Once one has failed, the rest are left out. */
export interface Series {
  broken: boolean;
}

interface Batch {
  parts: { changes: readonly Change[]; series?: Series }[];
  sync: boolean;
  written: Deferred<void>;
}

/** Writes changes in call order. Those that come during one transaction share the next. */
export class Writer {
  private next?: Batch;
  private busy = Promise.resolve();
  private closed = false;
  private first?: () => Change[];
  /** Called if another client has taken the storage over, before anyone hears of the write that has failed. */
  taken?: () => void;

  constructor(readonly storage: Storage) {}

  /** The promise may be ignored where a lost write does no harm. */
  write(changes: readonly Change[], sync = false, series?: Series): Promise<void> {
    if (!this.next) {
      const batch: Batch = { parts: [], sync, written: new Deferred() };
      this.next = batch;
      this.busy = this.busy
        .then(() => {
          if (this.next === batch) this.next = undefined;
          if (this.closed) throw closedError();
          const sound = batch.parts.flatMap((part) => (part.series?.broken ? [] : part.changes));
          return this.store(sound, batch.sync);
        })
        .then(batch.written.resolve, (thrown) => {
          if (thrown?.code === "locked") this.taken?.();
          for (const part of batch.parts) if (part.series) part.series.broken = true;
          batch.written.reject(asError(thrown));
        });
    }
    this.next.parts.push({ changes, series });
    this.next.sync ||= sync;
    return this.next.written.promise;
  }

  /** As `write`, in a transaction that no other write shares. */
  writeAlone(changes: readonly Change[]): Promise<void> {
    this.next = undefined;
    const written = this.write(changes);
    this.next = undefined;
    return written;
  }

  /** For changes that later ones depend on. They lead every write that is more than a removal, until they are stored. */
  writeFirst(changes: () => Change[]): void {
    this.first = changes;
    void this.write([]);
  }

  private async store(changes: Change[], sync: boolean): Promise<void> {
    const { first } = this;
    const onlyRemoves = changes.length > 0 && changes.every((change) => !("put" in change));
    if (!first || onlyRemoves) return this.storage.write(changes, sync);
    await this.storage.write([...first(), ...changes], true);
    this.first = undefined;
  }

  /** Waits for every write so far. */
  idle(): Promise<void> {
    return this.busy;
  }

  /** Closes the storage behind every write so far. Later ones fail. */
  close(): Promise<void> {
    const closed = this.busy.then(() => {
      this.closed = true;
      return this.storage.close();
    });
    this.busy = closed.catch(() => {});
    return closed;
  }
}
