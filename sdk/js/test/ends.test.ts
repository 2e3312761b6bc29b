import { expect, onTestFinished, test } from "vitest";
import { type Cursor, MemoryStorage } from "../src/index.js";
import { copyFolders } from "./support/backup.js";
import { Network } from "./support/network.js";
import { listen, say } from "./support/talk.js";

test("a reader in an epoch that a restored backup never had keeps what both share", async () => {
  const network = await Network.start({ shards: 1 });
  onTestFinished(() => network.stop());
  const survivors = network.bridges.map(({ name }) => `--survivor=${name}`);
  const force = () => network.command("network", "force", "all", ...survivors, "--yes");
  const [storage, writer] = [new MemoryStorage(), await network.client("ada")];
  await say(writer, "talk", ["kept 1", "kept 2"]);
  for (const { name } of network.bridges) await expect.poll(() => network.head(name, "talk")).toBe(2);
  // Both histories will have the end of this epoch, which proves that they share it.
  await force();
  await copyFolders(network, "", ".backup");
  await network.command("network", "check", "--wait=30s");
  await force();
  const receipts = await say(writer, "talk", ["lost"]);

  const before = await network.client("bob", { storage });
  const had = listen(before, "talk", { start: "beginning" });
  await expect.poll(async () => [had.texts.length, (await before.stored("talk")).length]).toEqual([3, 3]);
  const lasts = [(await before.history("talk")).messages.at(-1), (await before.stored("talk")).at(-1)];
  const cursors: Cursor[] = JSON.parse(JSON.stringify([...lasts, ...receipts]));
  await before.close();

  await copyFolders(network, ".backup", "");
  await expect.poll(() => force().then(() => "forced", String), { interval: 500 }).toBe("forced");
  await say(writer, "talk", ["new"]);
  const readers = [listen(await network.client("bob", { storage }), "talk")];
  for (const after of cursors) readers.push(listen(await network.client("bob"), "talk", { after }));
  for (const { texts, others } of readers) {
    await expect.poll(() => texts).toContain("new");
    expect([others[0], ...texts]).toMatchObject([{ kind: "reset", cursor: { seq: 2 } }, "new"]);
  }
  expect(await writer.history("talk", { after: cursors[0] })).toMatchObject({
    reset: { seq: 2 },
    messages: [{ seq: 3 }],
  });
});
