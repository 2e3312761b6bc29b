import { cp, rm } from "node:fs/promises";
import { expect } from "vitest";
import { ifSound } from "../../src/errors.js";
import type { Network } from "./network.js";

async function stop(network: Network, names: string[]): Promise<void> {
  for (const name of names) network.signal(name, "SIGTERM");
  for (const name of names) {
    await expect.poll(() => ifSound(() => process.kill(network.node(name).pid, 0))).toBeUndefined();
  }
}

/** Copies all the bridges' data folders while they are stopped. */
export async function copyFolders(network: Network, fromSuffix: string, toSuffix: string): Promise<void> {
  // After a kill, the last posts may be only in the log, and a force would give them new IDs.
  const names = network.bridges.map(({ name }) => name);
  await stop(network, names);
  for (const { dir } of network.bridges) {
    await rm(dir + toSuffix, { recursive: true, force: true });
    await cp(dir + fromSuffix, dir + toSuffix, { recursive: true });
  }
  for (const { name } of network.bridges) network.launch(name);
  for (const { name } of network.bridges) await network.until(name, "status");
}
