import { openDB } from "idb";
import { draftKey, draftsIn } from "../../src/sending/drafts.js";
import { IndexedDbStorage } from "../../src/storage/browser/indexeddb.js";
import { randomBytes } from "../../src/util/bytes.js";
import { Deferred } from "../../src/util/deferred.js";

const POSTS = draftsIn(0);
const post = (number: number, bytes = 1000) => ({ put: draftKey(number + 1), value: randomBytes(bytes) });
const codeOf = (error: Error & { code: unknown }) => (error.name === "ShardlineError" ? error.code : error.name);

async function within<T>(name: string, work: (storage: IndexedDbStorage) => Promise<T>): Promise<T> {
  const storage = await IndexedDbStorage.open(name);
  return work(storage).finally(() => storage.close());
}

const held = async (storage: IndexedDbStorage) => (await storage.last(POSTS, Infinity)).length;

let writes = 0;
/** How many writes of posts have returned since the page was loaded. */
export const writesMade = () => writes;

async function add(storage: IndexedDbStorage, count: number, sync = true, bytes?: number): Promise<void> {
  const first = await held(storage);
  for (let i = 0; i < count; i++, writes++) await storage.write([post(first + i, bytes)], sync);
}

export const store = (name: string, count: number, sync = true, bytes?: number) =>
  within(name, (storage) => add(storage, count, sync, bytes));

export const tryToStore = (name: string) => store(name, 1).then(() => "stored", codeOf);

/** Begins a write for each flag, and has those fail whose flag is false. Returns how many succeeded. */
export const storeAtOnce = (name: string, sound: boolean[]) =>
  within(name, async (storage) => {
    const { put } = IDBObjectStore.prototype;
    const writes = sound.map((succeeds, i) => {
      IDBObjectStore.prototype.put = function (...args) {
        const request = put.apply(this, args);
        if (!succeeds && typeof args[1] === "string")
          request.addEventListener("success", () => this.transaction.abort());
        return request;
      };
      return storage.write([post(100 + i)], true);
    });
    IDBObjectStore.prototype.put = put;
    return (await Promise.allSettled(writes)).filter(({ status }) => status === "fulfilled").length;
  });

/** How many posts the storage has, or the code of the error. */
export const count = (name: string) => within(name, held).catch(codeOf);

export const erase = (name: string) => IndexedDbStorage.delete(name).then(() => "deleted", codeOf);

/** Removes every post in one synced write. */
export const empty = (name: string) => within(name, (storage) => storage.write([{ clear: POSTS }], true));

/** Removes the oldest post as a save does, puts the next one again, and removes one that is not there. */
export const settleOldest = (name: string) =>
  within(name, async (storage) => {
    const [oldest = "", next] = (await storage.last(POSTS, Infinity)).map(([key]) => key);
    await storage.write([{ remove: oldest }, { remove: oldest }, { remove: draftKey(1_000_000) }], false);
    if (next) await storage.write([{ remove: next }, { put: next, value: randomBytes(1) }], false).catch(() => {});
  });

/** Stores posts, and then others without end. */
export async function storeForEver(name: string, count: number): Promise<void> {
  const storage = await IndexedDbStorage.open(name);
  await add(storage, count);
  void add(storage, Infinity);
}

let kept: IndexedDbStorage;
export async function keepOpen(name: string): Promise<void> {
  kept = await IndexedDbStorage.open(name);
}
export const storeInKept = (count: number) => add(kept, count);
export const closeKept = () => kept.close();

/** Writes as the client did before it had a witness. */
export async function storeUncounted(name: string, count: number): Promise<void> {
  const db = await openDB(name, 1, { upgrade: (empty) => empty.createObjectStore("entries") });
  for (const { put, value } of Array.from({ length: count }, (_, i) => post(i))) await db.put("entries", value, put);
  db.close();
}

export async function countKeys(name: string): Promise<number> {
  const db = await openDB(name);
  return db.count("entries").finally(() => db.close());
}

export function barWitnesses(how: "reading" | "writing"): void {
  const refuse = () => Promise.reject(new DOMException("", "SecurityError"));
  if (how === "reading") navigator.storage.getDirectory = refuse;
  else FileSystemFileHandle.prototype.createWritable = refuse;
}

const release = new Deferred<void>();
export const releaseRecords = () => release.resolve();
function beforeRecords(wait: () => Promise<unknown>): void {
  const { createWritable } = FileSystemFileHandle.prototype;
  FileSystemFileHandle.prototype.createWritable = function (options) {
    return wait().then(() => createWritable.call(this, options));
  };
}

export const slowRecords = (ms: number) => beforeRecords(() => new Promise((resolve) => setTimeout(resolve, ms)));

/** Returns when a post is in the kept database, and its record in the witness's file has yet to begin. */
export function storeAndHoldRecord(): Promise<void> {
  const held = new Deferred<void>();
  beforeRecords(() => {
    held.resolve();
    return release.promise;
  });
  void add(kept, 1);
  return held.promise;
}

const unfinished: FileSystemWritableFileStream[] = [];

/** Has a witness's next record begin as many writes as the browser allows, and finish none. */
export function beginAllRecords(name: string): Promise<void> {
  const { createWritable } = FileSystemFileHandle.prototype;
  FileSystemFileHandle.prototype.createWritable = async function (options) {
    for (;;) unfinished.push(await createWritable.call(this, options));
  };
  return store(name, 1);
}

export function inWorker(name: "store" | "count", ...args: unknown[]): Promise<unknown> {
  const call = `import("${import.meta.url}").then((module) => module.${name}(...${JSON.stringify(args)}))`;
  const worker = new Worker(URL.createObjectURL(new Blob([`${call}.catch(String).then(postMessage)`])));
  return new Promise((resolve) => worker.addEventListener("message", ({ data }) => resolve(data)));
}

/** Waits until no tab has the storage open. */
export const released = (name: string) => navigator.locks.request(`shardline ${name}`, () => true);

/** The second value's buffer has been transferred, as to a worker, so its request throws at once. */
export const storeWithOneUnfit = (name: string) =>
  within(name, async (storage) => {
    const unfit = post(1);
    structuredClone(unfit.value.buffer, { transfer: [unfit.value.buffer] });
    return storage.write([post(0), unfit], true).then(() => "stored", codeOf);
  });

let busy: Promise<string[]>;
let stopped = false;

/** Keeps requests to the kept storage in flight until `errorsOfWork`. */
export function beginWork(kind: "read" | "write"): void {
  stopped = false;
  const work = async (number: number) => {
    while (!stopped) await (kind === "read" ? held(kept) : kept.write([post(number)], false));
    return [];
  };
  busy = Promise.all([0, 1, 2].map((number) => work(number).catch(String))).then((errors) => errors.flat());
}

export function errorsOfWork(): Promise<string[]> {
  stopped = true;
  return busy;
}
