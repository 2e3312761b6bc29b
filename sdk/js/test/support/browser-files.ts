import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";

export type Harm = (bytes: Buffer) => Uint8Array | string;

/** Rewrites the files of a stopped Chromium whose paths match, of which there must be one. */
export async function harmFiles(profileDir: string, which: RegExp, harm: Harm): Promise<void> {
  const entries = await readdir(join(profileDir, "Default"), { recursive: true, withFileTypes: true });
  const paths = entries.filter((entry) => entry.isFile()).map((entry) => join(entry.parentPath, entry.name));
  const chosen = paths.filter((path) => which.test(path));
  if (chosen.length === 0) throw new Error(`the profile has no file like ${which}`);
  for (const path of chosen) await writeFile(path, harm(await readFile(path)));
}

export const DATABASE_LOG = /IndexedDB.*\.log$/;
export const WITNESSES = /File System.*\d{8}$/;

export const cutInHalf: Harm = (bytes) => bytes.subarray(0, bytes.length >> 1);
export const zeroSector: Harm = (bytes) => bytes.fill(0, 1024, 1536);
