// A subscriber in a process of its own. At the last post it tells how late its slowest message was, and what its messages cost it.
import { Client } from "@shardline/client";
import { FileStorage } from "@shardline/client/node";
import { grantFor, text } from "./lib.mjs";

const { dir, network, bridges } = JSON.parse(process.argv[2]);
const storage = await FileStorage.open(`${dir}-phone`);
const client = await Client.open({ network, bridges, user: "phone", grant: (identity) => grantFor(dir, "phone", identity), storage });
let [count, slowestMs] = [0, 0];
await client.subscribe("club", ({ messages = [] }) => {
  for (const message of messages) {
    [count, slowestMs] = [count + 1, Math.max(slowestMs, Date.now() - message.time)];
    if (text(message) !== "last") continue;
    const { user, system } = process.cpuUsage(idle);
    process.send({ count, slowestMs, cpuMs: (user + system) / 1000 });
  }
}).ready;
const idle = process.cpuUsage();
process.send("ready");
