import { type IDBPDatabase, openDB } from "idb";
import { Deferred } from "./deferred.js";
import { damagedError, ShardlineError } from "./errors.js";
import type { Change, Entry, KeyRange, Storage } from "./storage.js";

const STORE = "entries";
/** A page that is being reloaded lets go of its lock within this time. */
const LOCK_WAIT_MS = 2000;

const bounds = ({ from, to }: KeyRange) => IDBKeyRange.bound(from, to, false, true);

/** Resolves to the function that releases the lock. */
function lock(name: string): Promise<() => void> {
  return new Promise((resolve, reject) => {
    const released = new Deferred<void>();
    navigator.locks
      .request(`shardline ${name}`, { signal: AbortSignal.timeout(LOCK_WAIT_MS) }, () => {
        resolve(released.resolve);
        return released.promise;
      })
      .catch(() => reject(new ShardlineError("locked", `the database ${JSON.stringify(name)} is open in another tab`)));
  });
}

/** Chromium empties all of an origin's databases if one is corrupt, and tells only the next to be set up. */
async function connect(name: string): Promise<IDBPDatabase> {
  let lost = false;
  const db = await openDB(name, 1, {
    upgrade(empty, _from, _to, _transaction, event) {
      lost = "dataLoss" in event && event.dataLoss === "total";
      empty.createObjectStore(STORE);
    },
  });
  if (!lost) return db;
  db.close();
  throw damagedError("this site's databases, which the browser has emptied");
}

/** Storage for browsers. One tab at a time can have a database open. */
export class IndexedDbStorage implements Storage {
  private reconnecting?: Promise<void>;
  private closed = false;

  private constructor(
    private db: IDBPDatabase,
    private readonly unlock: () => void,
  ) {}

  static async open(name: string): Promise<IndexedDbStorage> {
    const unlock = await lock(name);
    try {
      return new IndexedDbStorage(await connect(name), unlock);
    } catch (error) {
      unlock();
      throw error;
    }
  }

  get(key: string): Promise<Uint8Array | undefined> {
    return this.use((db) => db.get(STORE, key));
  }

  last(range: KeyRange, limit: number): Promise<Entry[]> {
    return this.use(async (db) => {
      const entries: Entry[] = [];
      let cursor = await db.transaction(STORE).store.openCursor(bounds(range), "prev");
      for (; cursor && entries.length < limit; cursor = await cursor.continue()) {
        entries.push([cursor.key as string, cursor.value]);
      }
      return entries.reverse();
    });
  }

  write(changes: readonly Change[], sync: boolean): Promise<void> {
    return this.use(async (db) => {
      const { store, done } = db.transaction(STORE, "readwrite", { durability: sync ? "strict" : "relaxed" });
      const requests = changes.map((change) =>
        "put" in change
          ? store.put(change.value, change.put)
          : store.delete("clear" in change ? bounds(change.clear) : change.remove),
      );
      await Promise.all([done, ...requests]);
    });
  }

  async close(): Promise<void> {
    this.closed = true;
    await this.reconnecting?.catch(() => {});
    this.db.close();
    this.unlock();
  }

  /** A browser may close the connection, as when it loses its storage process. No transaction begins after that. */
  private async use<T>(work: (db: IDBPDatabase) => Promise<T>): Promise<T> {
    const { db } = this;
    try {
      return await work(db);
    } catch (error) {
      if (this.closed || (error as Error).name !== "InvalidStateError") throw error;
    }
    if (db === this.db) this.reconnecting ??= this.reconnect();
    await this.reconnecting;
    return work(this.db);
  }

  private async reconnect(): Promise<void> {
    try {
      this.db = await connect(this.db.name);
      this.reconnecting = undefined;
    } catch (error) {
      // A second try would find the emptied database sound.
      if (!(error instanceof ShardlineError)) this.reconnecting = undefined;
      throw error;
    }
  }
}
