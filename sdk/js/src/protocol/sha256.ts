import { chooseHash, type Hash } from "./primitives.js";

let hash: Hash;

/** Must have finished before the first call of sha256. */
export async function loadSha256(): Promise<void> {
  hash ??= await chooseHash();
}

export const sha256 = (...parts: Uint8Array[]): Uint8Array => hash(parts);
