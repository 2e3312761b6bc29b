import { cp, rm } from "node:fs/promises";
import { expect } from "vitest";
import { ifSound } from "../../src/errors.js";
import type { Network } from "./network.js";

/** Copies all the bridges' data folders while they are stopped. */
export async function copyFolders(network: Network, fromSuffix: string, toSuffix: string): Promise<void> {
  // After a kill, the last posts may be only in the log, and a force would give them new IDs.
  for (const { name } of network.bridges) network.signal(name, "SIGTERM");
  for (const { pid } of network.bridges) await expect.poll(() => ifSound(() => process.kill(pid, 0))).toBeUndefined();
  for (const { dir } of network.bridges) {
    await rm(dir + toSuffix, { recursive: true, force: true });
    await cp(dir + fromSuffix, dir + toSuffix, { recursive: true });
  }
  for (const { name } of network.bridges) network.launch(name);
  for (const { name } of network.bridges) await network.until(name, "status");
}
