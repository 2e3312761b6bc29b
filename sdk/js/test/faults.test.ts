import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import { afterEach, beforeEach, expect, test } from "vitest";
import { WebSocket } from "ws";
import type { Client, Marker, Post } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { Network, run } from "./support/network.js";
import { sdkDir } from "./support/program.js";
import { Shaper } from "./support/shaper.js";
import { incompressible, listen, numbered, say } from "./support/talk.js";

let network: Network;
beforeEach(async () => {
  network = await Network.start();
});
afterEach(() => network.stop());

const hasStandby = (client: Client) => expect.poll(() => client.status.standby).toBeDefined();

test.each(["SIGKILL", "SIGSTOP", "SIGTERM"] as const)(
  "talk goes on through %s of a client's bridge",
  async (signal) => {
    const [talker, listener] = [await network.client("talker"), await network.client("listener")];
    const channels = ["a", "b", "c", "d"];
    const heard = [talker, listener].flatMap((client) => channels.map((channel) => listen(client, channel)));
    await Promise.all([...heard.map(({ ready }) => ready), hasStandby(talker), hasStandby(listener)]);
    const victim = talker.status.bridge;
    const texts = numbered("m", 200);
    const posts: Promise<unknown>[] = [];
    for (const [i, text] of texts.entries()) {
      posts.push(...channels.map((channel) => say(talker, channel, [text])));
      if (i === 50) network.signal(victim, signal);
      await sleep(10);
    }
    await Promise.all(posts);
    await expect.poll(() => heard.map((subscription) => subscription.texts)).toEqual(heard.map(() => texts));
    await expect.poll(() => talker.status.bridge).toSatisfy((bridge) => bridge && bridge !== victim);
    if (signal === "SIGSTOP") network.signal(victim, "SIGCONT");
    for (const channel of channels) expect(await network.texts(channel)).toEqual(texts);
  },
);

test("a sender that is killed in mid-send neither loses nor repeats a post", async () => {
  const dir = join(network.dir, "mortal");
  // Compiling it anew for each life would take most of the test's time.
  const outfile = `${sdkDir}node_modules/.cache/sender.mjs`;
  const entryPoints = [`${sdkDir}test/support/sender.ts`];
  await build({ entryPoints, outfile, bundle: true, packages: "external", platform: "node", format: "esm" });
  const accepted: string[] = [];
  let restored = 0;
  for (let life = 0; life < 6; life++) {
    const child = spawn(process.execPath, [outfile, network.page, dir, String(life)]);
    const ended = once(child, "exit");
    for await (const line of createInterface(child.stdout)) {
      const [word, value = ""] = line.split(" ");
      if (word === "restored") restored += Number(value);
      else accepted.push(value);
      if (value === `${life}.${25 + 3 * life}`) child.kill("SIGKILL");
    }
    await ended;
  }
  const heir = await network.client("mortal", { storage: await FileStorage.open(dir) });
  await Promise.all(heir.outbox.map(({ saved }) => saved));
  const saved = await network.texts("mortal");
  expect(restored).toBeGreaterThan(0);
  expect(new Set(saved).size).toBe(saved.length);
  // A kill between the write and the printed line leaves a post that is saved though never reported.
  expect(saved.filter((text) => accepted.includes(text))).toEqual(accepted);
});

test("with every bridge down, posts wait; when they return, all goes on", async () => {
  const client = await network.client("patient");
  const heard = listen(client, "outage");
  await heard.ready;
  await say(client, "outage", ["before"]);
  for (const { name } of network.bridges) await network.kill(name);
  await expect.poll(() => client.status.state).toBe("connecting");
  const waiting = say(client, "outage", numbered("during", 3));
  for (const { name } of network.bridges) network.launch(name);
  await waiting;
  await expect.poll(() => heard.texts).toEqual(["before", ...numbered("during", 3)]);
});

test("a bridge that has lost its quorum does not pass for a quiet channel", async () => {
  const client = await network.client("watcher");
  await listen(client, "quiet").ready;
  const others = network.bridges.map(({ name }) => name).filter((name) => name !== client.status.bridge);
  for (const name of others) network.signal(name, "SIGSTOP");
  await expect.poll(() => client.status.state).toBe("stale");
  for (const name of others) network.signal(name, "SIGCONT");
  await expect.poll(() => client.status.state).toBe("connected");
});

test("refused posts wait for the hint and keep their order", async () => {
  await network.command("network", "set", "--user-message-rate=20", "--user-message-burst=5");
  const client = await network.client("flooder");
  const states = new Set<Post["state"]>();
  client.on("post", ({ state }) => states.add(state));
  await say(client, "flood", numbered("m", 30));
  expect(states).toContain("waiting");
  expect(await network.texts("flood")).toEqual(numbered("m", 30));
});

test("a newcomer whose shard is full joins the next", async () => {
  await network.command("network", "set", "--shard-peers=3");
  const shards: (number | undefined)[] = [];
  for (let i = 0; i < 5; i++) {
    const client = await network.client(`member ${i}`, { channels: ["club"] });
    await say(client, "club", ["hello"]);
    shards.push(client.status.shard);
    // The seats need a moment to exchange their counts.
    await sleep(1200);
  }
  expect(shards[1]).toBe(shards[0]);
  expect(shards[4]).not.toBe(shards[0]);
});

/** With every bridge dead, forces the network back to one disk. */
async function force(survivor: string | undefined, others: string[]): Promise<void> {
  for (const name of others) await rm(network.node(name).dir, { recursive: true });
  for (const name of [survivor, ...others]) network.launch(name);
  for (const name of [survivor, ...others]) await network.until(name, "status");
  await network.command("network", "force", "all", `--survivor=${survivor}`, "--yes");
}

test("a shard that is forced back to a survivor that has restarted resets the cursor to the last shared message", async () => {
  const client = await network.client("witness");
  const heard = listen(client, "rewound");
  await heard.ready;
  // Every bridge applies these before its next sync, so they must keep their IDs.
  const applied = await say(client, "rewound", numbered("kept", 2));
  for (const { name } of network.bridges) await expect.poll(() => network.head(name, "rewound")).toBe(applied.length);
  const kept = [...applied, ...(await say(client, "rewound", numbered("kept", 3, applied.length)))];
  const keptTexts = numbered("kept", kept.length);
  const survivor = kept.at(-1)?.savedBy[0];
  const others = network.bridges.map(({ name }) => name).filter((name) => name !== survivor);
  await network.kill(survivor);
  await say(client, "rewound", numbered("lost", 2));
  await expect.poll(() => heard.texts.length).toBe(kept.length + 2);
  for (const name of others) await network.kill(name);
  await force(survivor, others);
  await say(client, "rewound", numbered("new", 3));
  const final = [...keptTexts, ...numbered("new", 3)];
  expect(await network.texts("rewound")).toEqual(final);
  // A message that the survivor held without knowing it to be committed is saved anew, under another ID.
  const shared = (await client.history("rewound")).messages.filter(({ id }, i) => id === kept[i]?.id);
  expect(shared.length).toBeGreaterThanOrEqual(applied.length);
  await expect.poll(() => heard.texts).toEqual([...keptTexts, ...numbered("lost", 2), ...final.slice(shared.length)]);
  expect(heard.others.filter(({ kind }) => kind === "reset")).toMatchObject([
    { kind: "reset", cursor: { seq: shared.length, epoch: 0 } },
  ]);
});

test("a watch resets a read marker that a force has lost, also for a client that was away", async () => {
  const [author, sleeper] = [await network.client("marked"), await network.client("sleeper")];
  const follow = async (client: Client, marker?: Marker) => {
    const seen = { told: [] as string[], last: marker };
    const watch = client.watch("marks", (event) => {
      if (event.kind !== "head" && event.kind !== "reset") return;
      seen.last = event.kind === "head" ? event.head : event.marker;
      seen.told.push(`${event.kind} ${seen.last.posts}`);
    });
    if (marker) watch.mark("marks", marker);
    await watch.ready;
    return Object.assign(seen, { watch });
  };
  await say(author, "marks", numbered("kept", 2));
  const { last: kept, watch: first } = await follow(author);
  // A bridge that watched on could give the returning sleeper a head from the middle of the new posts.
  first.close();
  for (const { name } of network.bridges) await expect.poll(() => network.head(name, "marks")).toBe(2);
  // This one's sync takes the two before it to the survivor's disk as applied. It may itself get another ID.
  const [synced] = await say(author, "marks", ["synced"]);
  const survivor = synced?.savedBy[0];
  const others = network.bridges.map(({ name }) => name).filter((name) => name !== survivor);
  await network.kill(survivor);
  await say(author, "marks", numbered("lost", 2));
  const asleep = await follow(sleeper);
  const lost = asleep.last;
  sleeper.background();
  for (const name of others) await network.kill(name);
  await force(survivor, others);
  await say(author, "marks", numbered("new", 3));
  for (const { name } of network.bridges) await expect.poll(() => network.head(name, "marks")).toBe(6);
  sleeper.foreground();
  await expect.poll(() => asleep.told).toEqual(["head 5", "reset 0", "head 6"]);
  const restarted = await follow(await network.client("restarted"), lost);
  await expect.poll(() => restarted.told).toEqual(["reset 0", "head 6"]);
  expect((await follow(sleeper, kept)).told).toEqual(["head 6"]);
});

test("waiting posts go on after a force, and a stray attempt from before it is not saved", async () => {
  const attempts: Uint8Array[] = [];
  const sockets: WebSocket[] = [];
  const Tapped = class extends WebSocket {
    override send(data: Uint8Array): void {
      if (!sockets.includes(this)) sockets.push(this);
      if (Buffer.from(data).includes("lost in the force")) attempts.push(data);
      super.send(data);
    }
  };
  const client = await network.client("straggler", { WebSocket: Tapped });
  const [kept] = await say(client, "forced", ["kept"]);
  const survivor = kept?.savedBy[0];
  const others = network.bridges.map(({ name }) => name).filter((name) => name !== survivor);
  await network.kill(survivor);
  await say(client, "forced", ["lost in the force"]);
  for (const name of others) await network.kill(name);
  const waiting = say(client, "forced", numbered("waiting", 20));
  await force(survivor, others);
  expect((await waiting).map(({ seq, epoch }) => [seq, epoch])).toEqual(numbered("", 20).map((_, i) => [i + 2, 1]));
  await hasStandby(client);
  expect(attempts).not.toEqual([]);
  for (const socket of sockets.filter(({ readyState }) => readyState === WebSocket.OPEN)) {
    for (const attempt of [...attempts]) socket.send(attempt);
  }
  await say(client, "forced", ["last"]);
  expect(await network.texts("forced")).toEqual(["kept", ...numbered("waiting", 20), "last"]);
});

test("a cursor behind the retention hears what it has missed", async () => {
  await network.command("network", "set", "--retention=1s", "--yes");
  const client = await network.client("late");
  const [first] = await say(client, "fleeting", numbered("gone", 3));
  await expect.poll(async () => (await client.history("fleeting")).expiredThrough).toBe(3);
  const heard = listen(client, "fleeting", { after: first });
  await heard.ready;
  await say(client, "fleeting", ["fresh"]);
  await expect.poll(() => heard.texts).toEqual(["fresh"]);
  expect(heard.others[0]).toEqual({ kind: "expired", cursor: { seq: 3, epoch: 0, time: expect.any(Number) } });
  const whole = listen(await network.client("newcomer"), "fleeting", { start: "beginning" });
  await expect.poll(() => whole.others[0]).toBeDefined();
  expect(whole.others[0]?.kind).toBe("expired");
});

test("a link on which one page takes seconds still catches up", async () => {
  const { payloads, texts } = incompressible(600, 1000);
  await say(await network.client("writer"), "slow", payloads);
  const shaper = await new Shaper(1, 200).cover(network.urls);
  const Shaped = class extends WebSocket {
    constructor(url: string) {
      super(shaper.routes[url] ?? url);
    }
  };
  const heard = listen(await network.client("phone", { WebSocket: Shaped }), "slow", { start: "beginning" });
  await expect
    .poll(() => heard.texts.length)
    .toBe(texts.length)
    .finally(() => shaper.close());
  expect(heard.texts).toEqual(texts);
});

test("a bridge with a certificate serves wss://, and to a client with a post also at its own port", async () => {
  const generator = join((await run("go", ["env", "GOROOT"])).stdout.trim(), "src/crypto/tls/generate_cert.go");
  await run("go", ["run", generator, "--host=127.0.0.1", "--ca", "--ecdsa-curve=P256"], { cwd: network.dir });
  await network.kill("bridge-0");
  network.launch("bridge-0", `--web-cert=${network.dir}/cert.pem`, `--web-key=${network.dir}/key.pem`);
  await network.until("bridge-0", "readyz");
  const ca = await readFile(join(network.dir, "cert.pem"));
  const Secure = class extends WebSocket {
    constructor(url: string) {
      super(url.replace("ws:", "wss:"), { ca });
    }
  };
  const client = await network.client("careful", { WebSocket: Secure });
  await say(client, "secure", ["over TLS"]);
  expect(client.status.bridge).toBe("bridge-0");
  expect(await network.texts("secure")).toEqual(["over TLS"]);

  const [usual, crowd] = [network.urls.map((url) => new URL(url).port), { waits: false }];
  const Thronged = class extends WebSocket {
    constructor(url: string) {
      const stuck = crowd.waits && usual.includes(new URL(url).port) ? { finishRequest: () => {} } : {};
      super(url.replace("ws:", "wss:"), { ca, ...{ ALPNProtocols: ["http/1.1"] }, ...stuck });
    }
  };
  const sender = await network.client("pressed", { WebSocket: Thronged });
  await say(sender, "secure", ["before the crowd"]);
  sender.disconnect();
  crowd.waits = true;
  sender.connect();
  await say(sender, "secure", ["by the senders' port"]);
  expect(await network.texts("secure")).toEqual(["over TLS", "before the crowd", "by the senders' port"]);
});
