import { afterEach, expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Network, type Node } from "./support/network.js";
import { listen, numbered, say } from "./support/talk.js";

let network: Network;
afterEach(() => network.stop());

async function clearedAmong(bridges: Node[]): Promise<number> {
  const statuses = await Promise.all(bridges.map(async ({ admin }) => (await fetch(`${admin}/status`)).json()));
  return statuses.filter(({ shards }) => shards[0]?.cleared).length;
}

test("clients find a shard whose three bridges have all been replaced, awake or asleep", async () => {
  network = await Network.start({ shards: 1, bridges: 6 });
  await network.command("network", "set", "--heal-after=10s");
  const [founders, spares] = [network.bridges.slice(0, 3), network.bridges.slice(3)];
  const bridges = founders.map(({ web }) => web);
  const storage = new MemoryStorage();
  const sleeper = await network.client("bob", { bridges, storage });
  await say(sleeper, "club", ["post 0"]);
  await sleeper.close();

  const awake = await network.client("ada", { bridges });
  const heard = listen(awake, "club", { start: "beginning" });
  for (const [i, { name }] of founders.entries()) {
    await network.kill(name);
    await expect.poll(() => clearedAmong(spares), { timeout: 60_000 }).toBe(i + 1);
    await say(awake, "club", [`post ${i + 1}`]);
  }
  await expect.poll(() => heard.texts).toEqual(numbered("post", 4));

  const woken = await network.client("bob", { bridges, storage });
  const newcomer = await network.client("cy", { bridges: spares.map(({ web }) => web) });
  for (const client of [woken, newcomer]) {
    const { texts } = listen(client, "club", { start: "beginning" });
    await expect.poll(() => texts).toEqual(numbered("post", 4));
  }
}, 240_000);
