// A phone shares one core with busy programs, while its channel is flooded within the default limits. No node fails.
import { execFileSync, fork, spawn } from "node:child_process";
import { once } from "node:events";
import { Client } from "@shardline/client";
import { sleep, up, verdict } from "./lib.mjs";

const [BUSY, SENDERS, SECONDS] = [Number(process.env.BUSY ?? 60), 4, 15];
await verdict(async (control) => {
  const net = await up(`${process.env.WORK}/net`);
  const children = [fork("phone.mjs", [JSON.stringify({ dir: net.dir, network: net.network, bridges: net.bridges })])];
  try {
    const [phone] = children;
    await once(phone, "message");
    const core = /\d+$/.exec(execFileSync("taskset", ["-cp", `${process.pid}`], { encoding: "utf8" }).trim())[0];
    execFileSync("taskset", ["-acp", core, `${phone.pid}`]);
    for (let n = 0; n < (control ? 0 : BUSY); n++) children.push(spawn("taskset", ["-c", core, "sh", "-c", "while :; do :; done"]));
    const senders = await Promise.all(Array.from({ length: SENDERS }, (_, n) => Client.open(net.options(`sender-${n}`))));
    const posts = [];
    for (const began = performance.now(); performance.now() - began < SECONDS * 1000; await sleep(20)) {
      while (posts.length < (performance.now() - began) * 0.7) posts.push(senders[posts.length % SENDERS].send("club", "x".repeat(1000)));
    }
    await Promise.all(posts.map(async (post) => (await post).saved));
    const told = once(phone, "message");
    await net.post("club", "last");
    const [{ count, slowestMs, cpuMs }] = await told;
    const facts = `the slowest of ${count} messages came ${slowestMs} ms after it was saved, and each took ${(cpuMs / count).toFixed(2)} ms of the processor`;
    console.log(facts);
    if (count !== posts.length + 1) throw new Error(`${posts.length + 1} were saved`);
    return slowestMs > 5000 && facts;
  } finally {
    for (const child of children) child.kill("SIGKILL");
    await net.stop();
  }
});
