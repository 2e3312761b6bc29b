import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { launch } from "./support/browser.js";
import { Network } from "./support/network.js";
import { listen, say, textOf } from "./support/talk.js";

const near = ["bridge-0", "bridge-3", "bridge-4"];
const far = ["bridge-1", "bridge-2"];

async function forceFromNear(network: Network): Promise<void> {
  for (const name of near) network.launch(name, "--hold");
  for (const name of near) await network.until(name, "status");
  const replacements = "--replace=bridge-1=bridge-3,bridge-2=bridge-4";
  await network.command("network", "force", "0", "--survivor=bridge-0", replacements, "--yes");
}

async function recoverFromFar(network: Network): Promise<void> {
  for (const name of far) network.launch(name);
  for (const name of far) await network.until(name, "status");
  await network.command("network", "recover", "0", "--yes");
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

test("recovered posts are marked, sort by their first IDs, and answer to their keys and first IDs", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  let prefix = "";
  const client = await network.client("ada", { grant: (id) => network.grant("ada", id, { seconds: 5, prefix }) });
  const mayPost = () => say(client, "probe", ["probe"]).then(Boolean, () => false);
  const post = async (text: string) => (await client.send("club", text, { key: `${text} first_id= ` })).saved;
  for (const name of near) await network.kill(name);
  const [first, second] = [await post("first"), await post("second")];
  // The right to post lapses across the force, and comes back.
  prefix = "elsewhere";
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  await expect.poll(mayPost, { timeout: 30_000 }).toBe(false);
  prefix = "";
  await expect.poll(mayPost, { timeout: 30_000 }).toBe(true);
  await post("third");
  const heard = listen(client, "club", { start: "beginning" });
  await recoverFromFar(network);

  await expect.poll(() => heard.texts, { timeout: 30_000 }).toEqual(["third", "first", "second"]);
  const { messages } = await client.history("club");
  expect(messages.map(({ firstId }) => firstId)).toEqual([undefined, first.id, second.id]);
  const written = [...messages].sort((a, b) => ((a.firstId ?? a.id) < (b.firstId ?? b.id) ? -1 : 1));
  expect(written.map(({ key }) => key)).toEqual(["first", "second", "third"].map((text) => `${text} first_id= `));
  await (await client.delete("club", second.id)).saved;
  expect([(await post("first")).id, (await post("second")).id]).toEqual([messages[1]?.id, messages[2]?.id]);
  expect((await client.history("club")).messages[2]).toMatchObject({ deleted: true, firstId: second.id });
});

test("a deletion that is under way across a force says that it may be saved, and works once its post is back", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  const client = await network.client("ada");
  for (const name of near) await network.kill(name);
  const [regretted] = await say(client, "club", ["regretted"]);
  // The bridges get the attempt, and never answer it.
  for (const name of far) await network.freeze(name);
  const deletion = await client.delete("club", regretted?.id ?? "");
  await expect.poll(() => deletion.state).toBe("sending");
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  await expect(deletion.saved).rejects.toMatchObject({ code: "invalid", message: expect.stringContaining("stranded") });
  expect(deletion.maybeSaved).toBe(true);
  await recoverFromFar(network);
  await (await client.delete("club", regretted?.id ?? "")).saved;
  expect((await client.history("club")).messages[0]).toMatchObject({ deleted: true, firstId: regretted?.id });
});

test("the chat page labels a recovered post, and no other", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  const client = await network.client("ada");
  for (const name of near) await network.kill(name);
  await say(client, "general", ["stranded"]);
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  await say(client, "general", ["ordinary"]);
  await recoverFromFar(network);
  const browser = await launch(join(network.dir, "profile"));
  onTestFinished(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${network.page}/?user=bob`);
  const shown = (selector: string) => expect.poll(() => page.locator(selector).allTextContents(), { timeout: 30_000 });
  await shown("#messages .text").toEqual(["ordinary", "stranded"]);
  await shown("#messages li:has(.recovered) .text").toEqual(["stranded"]);
});
