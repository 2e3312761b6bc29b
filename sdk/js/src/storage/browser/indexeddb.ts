import { deleteDB, type IDBPDatabase, openDB, unwrap } from "idb";
import { damagedError, ShardlineError } from "../../errors.js";
import { Deferred } from "../../util/deferred.js";
import { handleFor } from "../../util/handle.js";
import type { Change, Entry, KeyRange, Storage } from "../storage.js";
import { checkFence, readFence, renewFence, takenError } from "./fence.js";
import { bounds, isEmpty } from "./idb-range.js";
import { askToPersist } from "./persistence.js";
import { amendRoll, dropRoll, missesRoll, resetRoll } from "./roll.js";
import { extendTally, readTally, resetTally } from "./tally.js";
import { complete, type Part } from "./transaction.js";
import { Witness } from "./witness.js";

const STORE = "entries";
/** A page that is being reloaded lets go of its lock within this time. */
const LOCK_WAIT_MS = 2000;
const RECONNECT_PAUSES_MS = [10, 100, 1000];

export const storageLock = (database: string) => `shardline ${database}`;

interface Hold {
  stolen: boolean;
  release(): void;
}

async function lock(database: string): Promise<Hold> {
  if (!navigator.locks) {
    throw new ShardlineError("invalid", "there are no Web Locks here: the page must come from https:// or localhost");
  }
  const [name, waiting] = [storageLock(database), new AbortController()];
  const [granted, released] = [new Deferred<Hold>(), new Deferred<void>()];
  const hold = { stolen: false, release: released.resolve };
  navigator.locks
    .request(name, { signal: waiting.signal }, () => {
      granted.resolve(hold);
      return released.promise;
    })
    .catch((error) => {
      hold.stolen = true;
      granted.reject(error);
    });
  // The wait also runs out while this page is too busy to take a free lock, so only the browser's queue shows a rival.
  const timer = setTimeout(async () => {
    const { pending } = await navigator.locks.query();
    if (!pending?.some((request) => request.name === name)) return;
    waiting.abort(new ShardlineError("locked", `the database ${JSON.stringify(database)} is open in another tab`));
  }, LOCK_WAIT_MS);
  return granted.promise.finally(() => clearTimeout(timer));
}

interface Connection {
  readonly db: IDBPDatabase;
  /** Chromium empties all of an origin's databases if one is corrupt, and tells only the next to be set up. */
  readonly emptied: boolean;
  readonly witness: Witness;
  /** The number of the last synced write. */
  count: number;
  /** The fencing token, as it was when the storage was opened. */
  fence?: string;
  readonly lostWrites: boolean;
  /** Nothing is left to show whether it has its newest writes. */
  readonly lostWitness: boolean;
}

/** Each request reports its own failure, so the transaction's must not also go uncaught. */
function storeToRead(db: IDBPDatabase) {
  const { store, done } = db.transaction(STORE);
  done.catch(() => {});
  return store;
}

async function openDatabase(name: string): Promise<Pick<Connection, "db" | "emptied">> {
  let emptied = false;
  const db = await openDB(name, 1, {
    upgrade(empty, _from, _to, _transaction, event) {
      emptied = "dataLoss" in event && event.dataLoss === "total";
      empty.createObjectStore(STORE);
    },
  });
  return { db, emptied };
}

/** Makes every later write fail in the page that now has the database open. */
export async function fenceOff(name: string): Promise<void> {
  const { db } = await openDatabase(name);
  try {
    const { store, done } = db.transaction(STORE, "readwrite");
    await Promise.all([done, renewFence(store)]);
  } finally {
    db.close();
  }
}

async function connect(name: string): Promise<Connection> {
  const [{ db, emptied }, witness] = await Promise.all([openDatabase(name), Witness.open(name)]);
  try {
    const store = storeToRead(db);
    const [{ count, hasGap }, lostPosts, fence] = await Promise.all([
      readTally(store),
      missesRoll(store),
      readFence(store),
    ]);
    const lostWitness = await witness.begin(count);
    return {
      db,
      emptied,
      witness,
      count,
      fence,
      lostWitness,
      lostWrites: hasGap || lostPosts || count < witness.count,
    };
  } catch (error) {
    db.close();
    throw error;
  }
}

/** While a browser is closing a site's connections, it aborts new ones too. */
async function connectAgain(name: string): Promise<Connection> {
  for (const pause of RECONNECT_PAUSES_MS) {
    try {
      return await connect(name);
    } catch {
      await new Promise((resolve) => setTimeout(resolve, pause));
    }
  }
  return connect(name);
}

function disconnect({ db, witness }: Connection): Promise<void> {
  db.close();
  return witness.close();
}

const answers = ({ db }: Connection): Promise<boolean> =>
  Promise.resolve()
    .then(() => storeToRead(db).count(""))
    .then(
      () => true,
      () => false,
    );

async function atomically({ db, fence }: Connection, sync: boolean, ...parts: Part[]): Promise<void> {
  const transaction = unwrap(db).transaction(STORE, "readwrite", { durability: sync ? "strict" : "relaxed" });
  await complete(transaction.objectStore(STORE), (store, after) => checkFence(store, after, fence), ...parts);
}

/** Keeps a loss from being reported again. It is the tally that gives way, since the witness may be unwritable. */
function writeOff(connection: Connection): Promise<void> {
  const count = Math.max(connection.count, connection.witness.count);
  return atomically(connection, true, resetRoll, (store) => resetTally(store, count));
}

function apply(store: IDBObjectStore, changes: readonly Change[]): void {
  for (const change of changes) {
    if ("put" in change) store.put(change.value, change.put);
    else if ("remove" in change) store.delete(change.remove);
    else if (!isEmpty(change.clear)) store.delete(bounds(change.clear));
  }
}

const transact = (connection: Connection, changes: readonly Change[], sync: boolean, count?: number) =>
  atomically(
    connection,
    sync,
    (store, after) => amendRoll(store, after, changes, () => apply(store, changes)),
    (store) => count && extendTally(store, count),
  );

/** A full quota refuses the puts of the tally and the roll, and must not refuse a write that only makes room. */
const makeRoom = (connection: Connection, changes: readonly Change[], sync: boolean) =>
  atomically(connection, sync, (store) => apply(store, changes), dropRoll);

const emptiedError = () => damagedError("this site's databases, which the browser has emptied");

/** Storage for browsers. One tab at a time can have a database open. */
export class IndexedDbStorage implements Storage {
  /** Whether the browser has agreed to keep the storage when it is short of room. It may ask the user first. */
  readonly persistent = askToPersist();
  private reconnecting?: Promise<void>;
  private closed = false;
  private readonly retained: { put: string; value: Uint8Array }[] = [];

  private constructor(
    private connection: Connection,
    private readonly hold: Hold,
  ) {}

  /** Rejects with `damaged` if the browser has lost synced writes, or all that would show it. The next call goes on with what is left. */
  static async open(name: string): Promise<IndexedDbStorage> {
    const hold = await lock(name);
    try {
      const connection = await connect(name);
      const { emptied, lostWrites, lostWitness } = connection;
      if (!emptied && !lostWrites && !lostWitness)
        return handleFor(new IndexedDbStorage(connection, hold), ["persistent"]);
      // If this fails, the next call reports the loss again.
      if (lostWrites) await writeOff(connection).catch(() => {});
      await disconnect(connection);
      const loss = lostWrites ? "has lost writes" : "has lost its witness, and perhaps writes";
      throw emptied ? emptiedError() : damagedError(`the database ${JSON.stringify(name)}, which ${loss}`);
    } catch (error) {
      hold.release();
      throw error;
    }
  }

  /** Deletes a storage that is not open. Deleting only its database would look like damage. */
  static async delete(name: string): Promise<void> {
    const hold = await lock(name);
    try {
      await Witness.delete(name);
      await deleteDB(name);
    } finally {
      hold.release();
    }
  }

  get(key: string): Promise<Uint8Array | undefined> {
    return this.use(({ db }) => storeToRead(db).get(key));
  }

  last(range: KeyRange, limit: number): Promise<Entry[]> {
    return this.use(async ({ db }) => {
      const entries: Entry[] = [];
      if (isEmpty(range)) return entries;
      await complete(unwrap(db).transaction(STORE).objectStore(STORE), (store, after) => {
        const walk = store.openCursor(bounds(range), "prev");
        after(walk, () => {
          if (!walk.result || entries.length >= limit) return;
          entries.push([walk.result.key as string, walk.result.value]);
          walk.result.continue();
        });
      });
      return entries.reverse();
    });
  }

  write(changes: readonly Change[], sync: boolean): Promise<void> {
    return this.use(async (connection) => {
      if (this.hold.stolen) throw takenError();
      // Writes that overlap share a number, so one that fails leaves no gap.
      const count = sync && !connection.lostWrites ? connection.count + 1 : undefined;
      try {
        await transact(connection, changes, sync, count);
      } catch (error) {
        if ((error as Error).name !== "QuotaExceededError" || changes.some((change) => "put" in change)) throw error;
        return makeRoom(connection, changes, sync);
      }
      if (!count) return;
      connection.count = count;
      await connection.witness.record(count);
    });
  }

  retain(put: string, value: Uint8Array): void {
    this.retained.push({ put, value });
  }

  async close(): Promise<void> {
    this.closed = true;
    await this.reconnecting?.catch(() => {});
    await disconnect(this.connection);
    this.hold.release();
  }

  /**
   * A browser may close the connection, as when it loses its storage process. Work that began before the page heard of
   * that fails with errors that have other causes too, so only a further request tells.
   */
  private async use<T>(work: (connection: Connection) => Promise<T>): Promise<T> {
    const { connection } = this;
    try {
      return await work(connection);
    } catch (error) {
      const connected = await answers(connection);
      if (connected || this.closed) throw error;
    }
    if (connection === this.connection) this.reconnecting ??= this.reconnect();
    await this.reconnecting;
    return work(this.connection);
  }

  /**
   * A database that has lost writes goes on uncounted, which leaves the loss for the next `open` to report. Until then
   * the client has its posts in memory, and the witness may yet go too, if the site's data is being cleared.
   */
  private async reconnect(): Promise<void> {
    await disconnect(this.connection);
    const connection = await connectAgain(this.connection.db.name).catch((error) => {
      this.reconnecting = undefined;
      throw error;
    });
    connection.fence = this.connection.fence;
    if (connection.emptied) {
      await disconnect(connection);
      // `reconnecting` keeps the error, since a second try would find the emptied database sound.
      throw emptiedError();
    }
    try {
      // A database that still has them may be too full for a write.
      const found = await Promise.all(this.retained.map(async ({ put }) => storeToRead(connection.db).count(put)));
      if (found.includes(0)) await transact(connection, this.retained, true);
      this.connection = connection;
    } catch (error) {
      await disconnect(connection);
      throw error;
    } finally {
      this.reconnecting = undefined;
    }
  }
}
