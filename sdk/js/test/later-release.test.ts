import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { Network, run } from "./support/network.js";
import { sdkDir } from "./support/program.js";
import { listen, say, textOf } from "./support/talk.js";

const PATIENCE = { timeout: 30_000 };

test("a client skips the kind that its bridges save once they are upgraded", { timeout: 240_000 }, async () => {
  const dir = await mkdtemp(join(tmpdir(), "shardline-next-"));
  onTestFinished(() => rm(dir, { recursive: true }));
  const [tool, next] = [join(dir, "nextrelease"), join(dir, "shardline")];
  await run("go", ["build", "-o", tool, "../../test/rig/nextrelease"], { cwd: sdkDir });
  await run(tool, ["build", next], { cwd: sdkDir });
  const network = await Network.start({ shards: 1 });
  onTestFinished(() => network.stop());
  const client = await network.client("ada");
  const [heard, names] = [listen(client, "club"), network.bridges.map(({ name }) => name)];
  await heard.ready;
  for (const name of names) {
    await network.kill(name);
    network.launchAs(name, next);
    await Promise.all([network.command("network", "check", "--wait=60s"), say(client, "club", [name])]);
  }
  for (const key of ["first", "second"]) {
    await say(client, "club", [key]);
    await vi.waitFor(() => run(tool, ["send", network.dir, "bridge-0", "club", key]), PATIENCE);
  }
  const [texts, page] = [[...names, "first", "second"], await client.history("club", { limit: 3 })];
  expect([page.messages.map(textOf), page.head.seq]).toEqual([texts.slice(-3), 7]);
  await say(client, "club", ["last"]);
  await vi.waitFor(() => expect(heard.texts).toEqual([...texts, "last"]), PATIENCE);
});
