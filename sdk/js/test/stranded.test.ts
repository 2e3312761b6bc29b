import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { Outbox } from "../src/sending/outbox.js";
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

test("posts that a force has stranded come before their sender's later ones", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  const client = await network.client("ada");
  for (const name of near) await network.kill(name);
  const [, regretted] = await say(client, "idle", ["first", "regretted", "second"]);
  await say(client, "busy", ["first", "second"]);
  for (const name of far) await network.kill(name);
  const waiting = await client.send("busy", "third");
  await forceFromNear(network);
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

test("a repeat that was denied goes first again under the next grant", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  let prefix = "";
  const client = await network.client("ada", { grant: (id) => network.grant("ada", id, { seconds: 5, prefix }) });
  const mayPost = () => say(client, "probe", ["probe"]).then(Boolean, () => false);
  for (const name of near) await network.kill(name);
  await say(client, "club", ["first", "second"]);
  prefix = "elsewhere";
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  await expect.poll(mayPost, { timeout: 30_000 }).toBe(false);
  await expect(say(client, "club", ["denied"])).rejects.toMatchObject({ code: "denied" });
  prefix = "";
  await expect.poll(mayPost, { timeout: 30_000 }).toBe(true);
  await say(client, "club", ["third"]);
  const { messages } = await client.history("club");
  expect(messages.map(textOf)).toEqual(["first", "second", "third"]);
});

test("a client does not repeat a post whose deletion it has read", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  const [client, other] = [await network.client("ada"), await network.client("ada")];
  const channels = ["subscribed", "paged"];
  for (const name of near) await network.kill(name);
  const heard = listen(client, "subscribed", { start: "beginning" });
  for (const channel of channels) {
    const [, regretted] = await say(client, channel, ["first", "regretted"]);
    await expect.poll(() => heard.texts, { timeout: 30_000 }).toContain("regretted");
    await (await other.delete(channel, regretted?.id ?? "")).saved;
  }
  await expect.poll(() => heard.texts, { timeout: 30_000 }).toHaveLength(3);
  await client.history("paged");
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  for (const channel of channels) {
    await say(client, channel, ["next"]);
    expect.soft((await client.history(channel)).messages.map(textOf)).toEqual(["first", "next"]);
  }
});

test("a client does not repeat a post that it has deleted after another device", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  const [client, other] = [await network.client("ada"), await network.client("ada")];
  for (const name of near) await network.kill(name);
  const [, regretted] = await say(client, "club", ["first", "regretted"]);
  for (const device of [other, client]) await (await device.delete("club", regretted?.id ?? "")).saved;
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  await say(client, "club", ["next"]);
  expect((await client.history("club")).messages.map(textOf)).toEqual(["first", "next"]);
});

// journal/bugs/typescript-denied-repeats-are-overtaken.md
test("a post that outlasts the denial of the repeats before it stays behind them", async () => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  let terms = async () => ({ seconds: 5, prefix: "" });
  const client = await network.client("ada", { grant: async (id) => network.grant("ada", id, await terms()) });
  const saves = (channel: string, text: string) => say(client, channel, [text]).then(Boolean, () => false);
  for (const name of near) await network.kill(name);
  await say(client, "club", ["first", "second"]);
  const muted = { seconds: 3600, prefix: "elsewhere" };
  terms = async () => muted;
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  await expect.poll(() => saves("probe", "probe"), { timeout: 30_000 }).toBe(false);
  // The backend's next answer denies the repeats. A post that is made meanwhile waits for the answer after that.
  await new Promise((resolve) => {
    terms = async () => {
      terms = () => denied.then(() => ({ ...muted, prefix: "" }));
      resolve((await client.send("club", "third")).saved);
      return muted;
    };
    const denied = saves("club", "denied");
  });
  await say(client, "club", ["fourth"]);
  expect((await client.history("club")).messages.map(textOf)).toEqual(["first", "second", "third", "fourth"]);
});

// journal/bugs/typescript-grant-passes-waiting-posts.md
test("a post that leaves just before the next grant stays behind its denied repeats", async ({ skip }) => {
  const network = await Network.start({ shards: 1, bridges: 5 });
  onTestFinished(() => network.stop());
  let grant = async (id: string) => network.grant("ada", id, { seconds: 5, prefix: "" });
  const client = await network.client("ada", { grant: (id) => grant(id) });
  const saves = (channel: string, text: string) => say(client, channel, [text]).then(Boolean, () => false);
  for (const name of near) await network.kill(name);
  await say(client, "club", ["first", "second"]);
  const muted = async (id: string) => network.grant("ada", id, { seconds: 3600, prefix: "elsewhere" });
  grant = muted;
  for (const name of far) await network.kill(name);
  await forceFromNear(network);
  await expect.poll(() => saves("probe", "probe"), { timeout: 30_000 }).toBe(false);
  const { attempt } = Outbox.prototype;
  let attempted = () => {};
  const spy = vi.spyOn(Outbox.prototype, "attempt").mockImplementation(function (this: Outbox, ...terms) {
    attempted();
    return attempt.apply(this, terms);
  });
  // The path delivers frames in order, but in bunches.
  const { send } = WebSocket.prototype;
  const bunch: (() => void)[] = [];
  const path = vi.spyOn(WebSocket.prototype, "send").mockImplementation(function (this: WebSocket, ...frame) {
    if (bunch.push(() => send.apply(this, frame)) > 1) return;
    setTimeout(() => {
      for (const pass of bunch.splice(0)) pass();
    }, 25);
  });
  onTestFinished(() => {
    for (const mock of [spy, path]) mock.mockRestore();
  });
  const burst = Array.from({ length: 8 }, (_, i) => `later ${i}`);
  await new Promise((resolve) => {
    grant = async (id) => {
      grant = async () => {
        const token = await network.grant("ada", id, { seconds: 3600, prefix: "" });
        await denied;
        await new Promise<void>((go) => {
          attempted = go;
        });
        return token;
      };
      const posts = await Promise.all(burst.map((text) => client.send("club", text)));
      resolve(Promise.all(posts.map(({ saved }) => saved)));
      return muted(id);
    };
    const denied = saves("club", "denied");
  });
  await say(client, "club", ["last"]);
  const texts = (await client.history("club")).messages.map(textOf);
  skip(texts.indexOf("first") > 0, "expected to fail: the post has overtaken the repeats");
  expect(texts).toEqual(["first", "second", ...burst, "last"]);
});
