import { draftKey, draftsIn } from "../../src/sending/drafts.js";
import { fenceOff, IndexedDbStorage } from "../../src/storage/browser/indexeddb.js";
import { type Change, type Storage, sortable } from "../../src/storage/storage.js";
import { seeded } from "./talk.js";

export const exerciseIndexedDb = () => exercise(() => IndexedDbStorage.open("contract"));

/** "opened", or the code of the error. */
export const tryIndexedDb = (name = "contract") =>
  IndexedDbStorage.open(name).then(
    (storage) => storage.close().then(() => "opened"),
    (error) => error.code,
  );

/** The page's own work keeps the browser from granting the lock for longer than `open` waits for one. */
export function tryIndexedDbWhileBusy(): Promise<string> {
  const outcome = tryIndexedDb();
  for (const until = performance.now() + 2200; performance.now() < until; );
  return outcome;
}

/** Runs random writes, reads and reopenings against a plain Map, and returns how many reads agreed. */
export async function exercise(open: () => Promise<Storage>, valueBytes = 4): Promise<number> {
  const random = seeded(7);
  const key = () => sortable(Math.floor(random() * 40));
  const range = (from = key(), to = key()) => (from < to ? { from, to } : { from: to, to: `${from}~` });
  const model = new Map<string, number>();
  const within = ({ from, to }: { from: string; to: string }) =>
    [...model.keys()].filter((k) => from <= k && k < to).sort();
  let storage = await open();
  let agreed = 0;
  for (let step = 0; step < 200; step++) {
    const [put, remove, clear] = [key(), key(), range()];
    const changes: Change[] = [{ put, value: new Uint8Array(valueBytes).fill(step) }];
    model.set(put, step);
    if (step % 3 === 0) changes.push({ remove });
    if (step % 3 === 0) model.delete(remove);
    if (step % 20 === 0) changes.push({ clear });
    if (step % 20 === 0) for (const gone of within(clear)) model.delete(gone);
    await storage.write(changes, step % 10 === 0);
    if (step % 90 === 89) storage = await storage.close().then(open);
    const asked = range();
    const empty = { from: asked.to, to: step % 2 ? asked.to : asked.from };
    await storage.write([{ clear: empty }], false);
    if ((await storage.last(empty, 5)).length > 0) continue;
    const got = (await storage.last(asked, 5)).map(([k, value]) => [k, value[0]]);
    const want = within(asked)
      .slice(-5)
      .map((k) => [k, model.get(k)]);
    if (String(got) === String(want) && (await storage.get(remove))?.[0] === model.get(remove)) agreed++;
  }
  await storage.close();
  return agreed;
}

/** How many rejections nobody handles when the browser aborts a read. */
export async function abortRead(): Promise<number> {
  let unhandled = 0;
  addEventListener("unhandledrejection", () => unhandled++);
  const storage = await IndexedDbStorage.open("contract");
  const { openCursor } = IDBObjectStore.prototype;
  IDBObjectStore.prototype.openCursor = function (...range) {
    queueMicrotask(() => this.transaction.abort());
    return openCursor.apply(this, range);
  };
  await storage.last({ from: "a", to: "b" }, 1).catch(() => {});
  await storage.close();
  await new Promise((resolve) => setTimeout(resolve, 200));
  return unhandled;
}

/** Opens and writes while the browser has yet to say whether the storage may persist, and then has it answer. */
export async function askToPersist(
  answer: boolean | "error" | "absent",
): Promise<[asked: number, persistent: boolean]> {
  const replies: (() => void)[] = [];
  const persist = () =>
    new Promise((resolve, reject) => replies.push(() => (answer === "error" ? reject(new Error()) : resolve(answer))));
  Object.defineProperty(navigator.storage, "persist", { value: answer === "absent" ? undefined : persist });
  const storage = await IndexedDbStorage.open("persisting");
  await storage.write([{ put: "post", value: new Uint8Array(1) }], true);
  for (const reply of replies) reply();
  return [replies.length, await storage.persistent];
}

/** Uses a storage while each new promise settles only in a later task, as in Firefox during a dialog. */
export async function useWithLatePromises(): Promise<unknown[]> {
  const value = new Uint8Array(1);
  const storage = await IndexedDbStorage.open("late");
  const late = async <T>(work: () => Promise<T>) => {
    const Prompt = Promise;
    const delayed = (settle: (value: unknown) => void) => (value: unknown) => setTimeout(settle, 50, value);
    globalThis.Promise = new Proxy(Prompt, {
      construct: (_, [start]) => new Prompt((resolve, reject) => start(delayed(resolve), delayed(reject))),
    });
    const outcome = await work().catch((error) => error.code ?? error.name);
    globalThis.Promise = Prompt;
    return outcome;
  };
  const add = (number: number) =>
    late(() => storage.write([{ put: draftKey(number), value }], true).then(() => "stored"));
  const outcomes = [await add(1), await add(2), await late(async () => (await storage.last(draftsIn(0), 9)).length)];
  await fenceOff("late");
  outcomes.push(await add(3));
  await storage.close();
  const next = await IndexedDbStorage.open("late");
  return [...outcomes, (await next.last(draftsIn(0), 9)).length];
}
