import { Deferred } from "./deferred.js";
import { asError } from "./errors.js";
import type { Change, Storage } from "./storage.js";

interface Batch {
  changes: Change[];
  sync: boolean;
  written: Deferred<void>;
}

/** Writes changes in call order. Those that come during one transaction share the next. */
export class Writer {
  private next?: Batch;
  private busy = Promise.resolve();

  constructor(readonly storage: Storage) {}

  /** The promise may be ignored where a lost write does no harm. */
  write(changes: readonly Change[], sync = false): Promise<void> {
    if (!this.next) {
      const batch: Batch = { changes: [], sync, written: new Deferred() };
      this.next = batch;
      this.busy = this.busy
        .then(() => {
          this.next = undefined;
          return this.storage.write(batch.changes, batch.sync);
        })
        .then(batch.written.resolve, (thrown) => batch.written.reject(asError(thrown)));
    }
    this.next.changes.push(...changes);
    this.next.sync ||= sync;
    return this.next.written.promise;
  }

  /** Waits for every write so far. */
  idle(): Promise<void> {
    return this.busy;
  }
}
