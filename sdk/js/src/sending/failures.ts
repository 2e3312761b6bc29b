import type { ShardlineError } from "../errors.js";
import type { Doubts } from "./doubts.js";
import type { Entry } from "./post.js";

/** How often a removal that the storage has turned down is tried again. */
const RETRY_MS = 1000;

interface Failure {
  readonly error: ShardlineError;
  readonly maybeSaved: boolean;
  removal?: Promise<void>;
  /** Set once the storage has turned down a removal. */
  retryAt?: number;
}

interface Owner {
  erase(entry: Entry): Promise<void>;
  removed(entry: Entry, error: ShardlineError): void;
  stuck(entry: Entry, cause: Error): void;
}

/** Posts that have failed. One counts as such only once it is out of the storage, since a restart would send it again. */
export class Failures {
  private readonly stored = new Map<Entry, Failure>();

  constructor(
    private readonly doubts: Doubts,
    private readonly owner: Owner,
  ) {}

  /** Those that the storage has failed to remove. */
  get stuck(): Entry[] {
    return [...this.stored].filter(([, { retryAt }]) => retryAt !== undefined).map(([entry]) => entry);
  }

  add(entry: Entry, error: ShardlineError, maybeSaved: boolean): void {
    if (maybeSaved) this.doubts.add(entry.name);
    else if (error.code === "key_reused" || error.code === "key_deleted") this.doubts.delete(entry.name);
    this.stored.set(entry, { error, maybeSaved: this.doubts.has(entry.name) });
    this.remove(entry).catch(() => {});
  }

  /** Rejects if the post has failed and is still stored. */
  async remove(entry: Entry): Promise<void> {
    const failure = this.stored.get(entry);
    if (!failure) return;
    failure.removal ??= this.owner.erase(entry).then(
      () => {
        this.stored.delete(entry);
        entry.maybeSaved = failure.maybeSaved;
        this.owner.removed(entry, failure.error);
      },
      (cause) => {
        const isNews = failure.retryAt === undefined;
        [failure.removal, failure.retryAt] = [undefined, performance.now() + RETRY_MS];
        if (isNews) this.owner.stuck(entry, cause);
        throw cause;
      },
    );
    await failure.removal;
  }

  tick(now: number): void {
    for (const [entry, { removal, retryAt = Infinity }] of this.stored) {
      if (!removal && now >= retryAt) this.remove(entry).catch(() => {});
    }
  }

  /** What a last try does not remove is left to the next client. */
  close(error: Error): void {
    for (const entry of this.stored.keys()) this.remove(entry).catch(() => entry.outcome.reject(error));
  }
}
