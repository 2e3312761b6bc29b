import { spawn } from "node:child_process";
import { once } from "node:events";
import { expect, onTestFinished, test } from "vitest";
import { Network } from "./support/network.js";

const SCRIPT = `
  import { Client } from "./src/index-node.ts";
  const page = process.argv[1];
  const grant = async (identity) => {
    const body = JSON.stringify({ user: "brief", identity });
    return (await (await fetch(page + "/grant", { method: "POST", body })).json()).grant;
  };
  const client = await Client.open({ ...(await (await fetch(page + "/config")).json()), grant });
  await client.history("general");
  console.log(client.status.bridge);
  for await (const _ of process.stdin);
  await client.close();
`;

test("Node exits after close, though its bridge is frozen", async () => {
  const network = await Network.start();
  onTestFinished(() => network.stop());
  const child = spawn(process.execPath, ["--import=tsx", "--input-type=module", "--eval", SCRIPT, network.page]);
  onTestFinished(() => void child.kill());
  const bridge = String(await once(child.stdout, "data")).trim();
  await network.freeze(bridge);
  try {
    child.stdin.end();
    // The ws package waits 30 s for the other end's farewell.
    await expect.poll(() => child.exitCode, { timeout: 15_000 }).toBe(0);
  } finally {
    network.signal(bridge, "SIGCONT");
  }
});
