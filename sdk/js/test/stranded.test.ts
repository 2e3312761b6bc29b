import { expect, onTestFinished, test } from "vitest";
import { Network } from "./support/network.js";
import { say } from "./support/talk.js";

test("posts that a force has stranded come before their sender's later ones", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  const [near, far] = [
    ["bridge-0", "bridge-3", "bridge-4"],
    ["bridge-1", "bridge-2"],
  ];
  const client = await network.client("ada");
  for (const name of near) await network.kill(name);
  const [, regretted] = await say(client, "idle", ["first", "regretted", "second"]);
  await say(client, "busy", ["first", "second"]);
  for (const name of far) await network.kill(name);
  const waiting = await client.send("busy", "third");
  for (const name of near) network.launch(name, "--hold");
  for (const name of near) await network.until(name, "status");
  const replacements = "--replace=bridge-1=bridge-3,bridge-2=bridge-4";
  await network.command("network", "force", "0", "--survivor=bridge-0", replacements, "--yes");
  await waiting.saved;
  const deletion = await client.delete("idle", regretted?.id ?? "");
  expect(client.outbox).toHaveLength(1);
  await Promise.all([deletion.saved, say(client, "idle", ["third"])]);
  for (const channel of ["idle", "busy"]) {
    const { messages } = await client.history(channel);
    const texts = messages.map(({ payload }) => new TextDecoder().decode(payload)).filter(Boolean);
    expect(texts).toEqual(["first", "second", "third"]);
  }
});
