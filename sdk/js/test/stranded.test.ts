import { expect, onTestFinished, test } from "vitest";
import { Network } from "./support/network.js";
import { say, textOf } from "./support/talk.js";

const near = ["bridge-0", "bridge-3", "bridge-4"];
const far = ["bridge-1", "bridge-2"];

async function forceFromNear(network: Network): Promise<void> {
  for (const name of near) network.launch(name, "--hold");
  for (const name of near) await network.until(name, "status");
  const replacements = "--replace=bridge-1=bridge-3,bridge-2=bridge-4";
  await network.command("network", "force", "0", "--survivor=bridge-0", replacements, "--yes");
}

test("a client repeats no post that a force has stranded, so a deleted one stays away", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  const [client, other] = [await network.client("ada"), await network.client("ada")];
  for (const name of near) await network.kill(name);
  const [, regretted] = await say(client, "club", ["first", "regretted"]);
  await (await other.delete("club", regretted?.id ?? "")).saved;
  for (const name of far) await network.kill(name);
  const waiting = await client.send("club", "waiting");
  await forceFromNear(network);
  await waiting.saved;
  await say(client, "club", ["next"]);
  expect((await client.history("club")).messages.map(textOf)).toEqual(["waiting", "next"]);
});
