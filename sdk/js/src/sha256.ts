import { createSHA256, type IHasher } from "hash-wasm";

let hasher: IHasher;

/** Must have finished before the first call of sha256. */
export async function loadSha256(): Promise<void> {
  hasher ??= await createSHA256();
}

/** WebAssembly, because a chain is many small hashes in sequence and WebCrypto charges a task for each. */
export function sha256(...parts: Uint8Array[]): Uint8Array {
  hasher.init();
  for (const part of parts) hasher.update(part);
  return hasher.digest("binary");
}
