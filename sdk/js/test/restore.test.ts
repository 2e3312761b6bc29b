import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { Network, run } from "./support/network.js";
import { program } from "./support/program.js";
import { say } from "./support/talk.js";

test("a client outlives a map from an old copy of the operator's folder, and shows what that copy missed", async () => {
  const network = await Network.start({ shards: 1 });
  onTestFinished(() => network.stop());
  const map = join(network.dir, "network.map");
  const client = await network.client("ada");
  await say(client, "talk", ["kept"]);
  await cp(map, `${map}.old`);
  for (const range of ["10.0.0.0/8", "10.1.0.0/16", "127.0.0.0/8,10.2.0.0/16"]) {
    await network.command("network", "set", `--dial-range=${range}`, "--yes");
  }
  await say(client, "talk", ["last"]);

  for (const { name } of network.bridges) await network.kill(name);
  await cp(`${map}.old`, map);
  // With every bridge down, the old copy signs a map that lacks those changes, and says that none has taken it.
  const hosts = join(network.dir, "late.hosts");
  const key = join(network.dir, "late.pem");
  const address = network.node("bridge-0").address.replace("127.0.0.1", "127.0.0.2");
  await writeFile(hosts, `late ${address} ${(await run(program, ["key", key])).stdout}`);
  await expect(network.command("network", "add", hosts)).rejects.toThrow("not yet in effect");
  // Seats that start together wait for the new bridge's word on how far their shard had come.
  const lateMap = join(network.dir, "late.map");
  await cp(map, lateMap);
  const files = [`--key=${key}`, `--map=${lateMap}`, `--dir=${join(network.dir, "late")}`];
  const late = spawn(program, ["bridge", ...files, `--listen=${address}`, "--admin=127.0.0.1:0"], { stdio: "ignore" });
  const ended = once(late, "exit");
  onTestFinished(async () => {
    late.kill("SIGKILL");
    await ended;
  });
  for (const { name, dir } of network.bridges) {
    const given = join(network.dir, "config", `${name}.map`);
    for (const kept of [join(dir, "maps"), `${given}.forks`]) await rm(kept);
    await cp(map, given);
    network.launch(name);
  }
  await say(client, "talk", ["after"]);
  const learnt = async () => {
    await network.command("status").catch(() => {});
    return readFile(map, "utf8");
  };
  await expect.poll(learnt).toContain("10.2.0.0/16");
  await network.command("network", "remove", "late");
  await network.command("network", "check", "--wait=1m");
  expect((await network.texts("talk")).at(-1)).toBe("after");
});
