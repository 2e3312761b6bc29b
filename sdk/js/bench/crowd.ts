// A crowd that returns with full outboxes, to bridges that share one core or over one slow link.
// Beside it a person posts through a Go peer.
import { fork } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Network, run } from "../test/support/network.js";
import { setup } from "../test/support/program.js";
import { Shaper } from "../test/support/shaper.js";
import { numbered } from "../test/support/talk.js";
import type { Orders } from "./crowd-part.js";

const PROCESSES = 3;

const text = (usual: number | "") => ({ type: "string", default: String(usual) }) as const;
const { values } = parseArgs({
  options: {
    senders: text(300),
    channels: text(10),
    posts: text(30),
    bytes: text(1000),
    "bridge-core": text(""),
    megabits: text(""),
  },
});
const [senders = 0, channels = 0, posts = 0, bytes = 0] = [
  values.senders,
  values.channels,
  values.posts,
  values.bytes,
].map(Number);

/** Posts five times a second until the crowd is done, and returns each post's wait, retries included. */
async function chat(network: Network, done: () => boolean): Promise<number[]> {
  const { api, token } = network.node("peer-0");
  const post = async (key: number) => {
    const start = performance.now();
    const headers = { authorization: `Bearer ${token}`, "idempotency-key": String(key) };
    for (;;) {
      const response = await fetch(`${api}/v1/messages?channel=person${key}`, { method: "POST", headers, body: "hi" });
      const answer = await response.json();
      if (response.ok) return performance.now() - start;
      await sleep(answer.retry_after_ms);
    }
  };
  const waits = [];
  for (; !done(); await sleep(200)) waits.push(post(waits.length));
  return (await Promise.all(waits)).sort((a, b) => a - b);
}

setup();
const network = await Network.start();
const shaper = values.megabits ? await new Shaper(Number(values.megabits), 80).cover(network.urls) : undefined;
const parts = Array.from({ length: PROCESSES }, () => fork("bench/crowd-part.ts"));
try {
  for (const [i, part] of parts.entries()) {
    const users = numbered("sender", senders).filter((_, n) => n % PROCESSES === i);
    part.send({ page: network.page, routes: shaper?.routes ?? {}, users, channels, posts, bytes } satisfies Orders);
  }
  await Promise.all(parts.map((part) => once(part, "message")));
  for (const { pid } of values["bridge-core"] ? network.bridges : []) {
    await run("taskset", ["--all-tasks", "--cpu-list", "--pid", values["bridge-core"], String(pid)]);
  }
  const start = performance.now();
  let seconds = 0;
  const chatting = chat(network, () => seconds > 0);
  for (const part of parts) part.send("go");
  const sentBytes = (await Promise.all(parts.map((part) => once(part, "message")))).reduce((sum, [n]) => sum + n, 0);
  seconds = (performance.now() - start) / 1000;
  const waits = (await chatting).map(Math.round);
  const total = senders * channels * posts;
  console.log(
    `${total} posts saved in order in ${seconds.toFixed(1)} s, ${(sentBytes / bytes / total).toFixed(2)} attempts each;`,
    `the person waited ${waits[waits.length >> 1]} ms at the median, ${waits.at(-1)} at most`,
  );
} finally {
  for (const part of parts) part.kill();
  shaper?.close();
  await network.stop();
}
