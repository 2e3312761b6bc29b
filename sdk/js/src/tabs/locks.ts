// The browser releases a tab's Web Locks however the tab ends, so they also tell the other tabs of its death.
import { fenceOff, storageLock } from "../storage/browser/indexeddb.js";
import { Deferred } from "../util/deferred.js";

/** The host holds this, and a lock for its term, whose name begins as below. */
export const hostLock = (name: string) => `shardline-host ${name}`;
export const termPrefix = (name: string) => `shardline-term ${JSON.stringify(name)}`;
/** Each tab holds one of these for as long as it uses the client. */
export const tabPrefix = (name: string) => `shardline-tab ${JSON.stringify(name)}`;
/** The host holds this while the device is offline. A frozen one keeps it, and so tells a new tab. */
export const offlineLock = (name: string) => `shardline-offline ${name}`;

export async function heldLocks(): Promise<string[]> {
  const { held = [] } = await navigator.locks.query();
  return held.map((lock) => lock.name ?? "");
}

/** Takes a lock from whoever has it, and returns the function that releases it. */
export function seize(name: string): () => void {
  const released = new Deferred<void>();
  navigator.locks.request(name, { steal: true }, () => released.promise).catch(() => {});
  return released.resolve;
}

/** Resolves to the function that releases the lock, unless it is taken. */
export function tryLock(name: string, stolen?: () => void): Promise<(() => void) | undefined> {
  const [granted, released] = [new Deferred<(() => void) | undefined>(), new Deferred<void>()];
  navigator.locks
    .request(name, { ifAvailable: true }, (lock) => {
      granted.resolve(lock ? released.resolve : undefined);
      return lock ? released.promise : undefined;
    })
    .catch((error) => {
      granted.reject(error);
      stolen?.();
    });
  return granted.promise;
}

/** Holds a lock of a new name. */
export async function holdNewLock(prefix = "shardline"): Promise<{ name: string; release(): void }> {
  const name = `${prefix} ${crypto.randomUUID()}`;
  const release = await tryLock(name);
  return { name, release: () => release?.() };
}

/** Resolves when nobody holds the lock, or the wait is given up. */
export async function released(name: string, signal: AbortSignal): Promise<void> {
  await navigator.locks.request(name, { mode: "shared", signal }, () => {}).catch(() => {});
}

/** Frees a silent host's locks, as its death would. It leaves a host alone whose storage it cannot fence off. */
export async function depose(name: string): Promise<void> {
  const { held = [] } = await navigator.locks.query();
  const host = held.find((lock) => lock.name === hostLock(name))?.clientId;
  const locks = held.filter((lock) => host && lock.clientId === host).map((lock) => lock.name ?? "");
  if (!locks.includes(storageLock(name))) return;
  await fenceOff(name);
  const terms = locks.filter((lock) => lock.startsWith(termPrefix(name)));
  const steal = (lock: string) => navigator.locks.request(lock, { steal: true }, () => {});
  await Promise.all([hostLock(name), storageLock(name), ...terms].map(steal));
}
