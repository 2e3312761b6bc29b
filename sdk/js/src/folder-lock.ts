import { randomUUID } from "node:crypto";
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { ShardlineError } from "./errors.js";

const OWN_PREFIX = `lock_${process.pid}_${performance.timeOrigin}_`;

const textOf = (path: string) => readFile(path, "utf8").catch(() => "");

/** When a process began, in ticks since the boot, or "" where the system does not say. */
async function startOf(pid: number): Promise<string> {
  const stat = await textOf(`/proc/${pid}/stat`);
  return stat.slice(stat.lastIndexOf(")")).split(" ")[20] ?? "";
}

async function isHeld(dir: string, name: string, pid: number): Promise<boolean> {
  // A restarted container or machine gives a new process the old one's ID.
  if (pid === process.pid) return name.startsWith(OWN_PREFIX);
  const [then, now] = await Promise.all([textOf(join(dir, name)), startOf(pid)]);
  if (then && now && then !== now) return false;
  try {
    return pid > 0 && process.kill(pid, 0);
  } catch (error) {
    return (error as NodeJS.ErrnoException).code === "EPERM";
  }
}

/**
 * Returns the function that unlocks. Node has no file locks, so each taker leaves a file that names
 * its process, and then looks for another's. With one shared file, two could each replace a dead holder.
 */
export async function lockFolder(dir: string): Promise<() => Promise<void>> {
  const own = OWN_PREFIX + randomUUID();
  const remove = (name: string) => rm(join(dir, name), { force: true });
  await writeFile(join(dir, own), await startOf(process.pid));
  for (const name of await readdir(dir)) {
    const [kind, pid] = name.split("_");
    if (kind !== "lock" || name === own) continue;
    if (await isHeld(dir, name, Number(pid))) {
      await remove(own);
      throw new ShardlineError("locked", `${dir} is held by process ${pid}`);
    }
    await remove(name);
  }
  return () => remove(own);
}
