import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Network } from "./support/network.js";
import { sleep } from "./support/one-fault.js";
import { listen, numbered, say, textOf } from "./support/talk.js";

/** Flips a bit of a message in a stopped bridge's tables: in its log too, from which a force would make it again. */
async function spoil(db: string, text: string): Promise<void> {
  for (const name of (await readdir(db)).filter((name) => name.endsWith(".sst"))) {
    const data = await readFile(join(db, name));
    const at = data.indexOf(text);
    if (at >= 0) await writeFile(join(db, name), data.fill(text.charCodeAt(0) ^ 1, at, at + 1));
  }
}

test("a device goes on after a force has given up a block, and history marks its messages", async () => {
  const network = await Network.start({ shards: 1 });
  onTestFinished(() => network.stop());
  const [storage, texts] = [new MemoryStorage(), numbered("post", 12).map((text) => text.padEnd(12_000))];
  const client = await network.client("ada", { storage });
  const heard = listen(client, "club");
  await heard.ready;
  await say(client, "club", texts);
  await vi.waitFor(
    async () => expect([heard.texts.length, await network.head("bridge-0", "club")]).toEqual([12, 12]),
    30_000,
  );
  // A seat syncs what it has applied after a fifth of a second.
  await Promise.all([client.close(), sleep(1500)]);

  for (const { name } of network.bridges) await network.kill(name);
  for (const { dir } of network.bridges.slice(1)) await rm(dir, { recursive: true });
  // Opening turns the write-ahead log into tables.
  network.launch("bridge-0");
  await network.until("bridge-0", "status");
  await vi.waitFor(() => network.links("bridge-0"), 30_000);
  await network.kill("bridge-0");
  await spoil(join(network.node("bridge-0").dir, "db"), texts[4] ?? "");
  for (const { name } of network.bridges) network.launch(name);
  for (const { name } of network.bridges) await vi.waitFor(() => network.links(name), 30_000);
  await network.command("network", "force", "0", "--survivor=bridge-0", "--empty", "--yes");

  const again = await network.client("ada", { storage });
  const later = listen(again, "club");
  await say(again, "club", ["next"]);
  await vi.waitFor(() => expect([later.texts, later.others]).toEqual([["next"], [{ kind: "caught-up" }]]), 30_000);
  const { messages } = await again.history("club");
  const kept = messages.filter(({ lost }) => !lost);
  expect(messages[4]).toMatchObject({ seq: 5, lost: true, deleted: true });
  expect(kept.map(textOf)).toEqual(kept.map(({ seq }) => texts[seq - 1] ?? "next"));
  expect(kept.length).toBeGreaterThanOrEqual(10);
});
