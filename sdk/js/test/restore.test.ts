import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { Network } from "./support/network.js";
import { say } from "./support/talk.js";

test("a client outlives a restore from an old copy of the operator's folder, and shows what that copy missed", async () => {
  const network = await Network.start({ shards: 1 });
  onTestFinished(() => network.stop());
  const map = join(network.dir, "network.map");
  const survivor = network.node("bridge-0");
  const client = await network.client("ada");
  await say(client, "talk", ["kept"]);
  await cp(map, `${map}.old`);
  for (const range of ["10.0.0.0/8", "10.1.0.0/16", "127.0.0.0/8,10.2.0.0/16"]) {
    await network.command("network", "set", `--dial-range=${range}`);
  }
  await say(client, "talk", ["last"]);

  for (const { name } of network.bridges) await network.kill(name);
  await cp(`${map}.old`, map);
  await network.command("network", "force", "all", `--survivor=${survivor.name}`, "--yes");
  for (const { name, dir } of network.bridges) {
    if (name !== survivor.name) await rm(dir, { recursive: true });
    await cp(map, join(network.dir, "config", `${name}.map`));
    network.launch(name);
  }
  await say(client, "talk", ["after"]);
  const check = () => network.command("network", "check").catch((error) => error.stderr);
  await expect.poll(check).toContain("network reconcile");
  await network.command("network", "reconcile", "--yes");
  await network.command("network", "check", "--wait=1m");
  expect((await network.texts("talk")).at(-1)).toBe("after");
});
