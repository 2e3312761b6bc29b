// A client with a slow uplink posts an album to one channel, and a text to another every 10 s. No node fails.
import { randomBytes } from "node:crypto";
import { Client } from "@shardline/client";
import { sleep, until, up, verdict } from "./lib.mjs";
import { shape, SlowSocket } from "./slow.mjs";

const [POSTS, KBIT] = [process.env.POSTS ?? 12, process.env.KBIT ?? 256].map(Number);
await verdict(async (control) => {
  const net = await up(`${process.env.WORK}/net`, { shards: 4 });
  try {
    shape(8000, KBIT);
    let written = 0;
    class Watched extends SlowSocket {
      send(data) {
        written += data.length;
        super.send(data);
      }
    }
    const client = await Client.open({ ...net.options("phone"), WebSocket: Watched });
    if (!(await until(() => client.status.standby, 10_000))) throw new Error("no standby");
    const began = performance.now();
    const seconds = () => Math.round((performance.now() - began) / 1000);
    const needs = Math.round((POSTS * 130 * 8) / KBIT);
    let saved = 0;
    const texts = [];
    setInterval(async () => {
      const text = { at: seconds() };
      texts.push(text);
      (await client.send("chat", "hello")).saved.then(() => (text.savedAt = seconds()), () => {});
      console.log(`${seconds()} s: ${saved} pictures saved, ${written} bytes written, ${client.status.state}`);
    }, 10_000);
    void (async () => {
      for (let i = 0; i < POSTS; i++) {
        const done = (await client.send("c0", randomBytes(130_000))).saved.then(() => saved++, () => {});
        // The control's app waits for each post before it makes the next.
        if (control) await done;
      }
    })();
    await until(() => saved === POSTS, 2.5 * needs * 1000);
    const slowest = Math.max(0, ...texts.map(({ at, savedAt }) => (savedAt ?? seconds()) - at));
    const facts = `${saved} of ${POSTS} pictures saved after ${seconds()} s, where the link needs ${needs} s; the slowest text waited ${slowest} s`;
    console.log(facts);
    return (saved < POSTS || slowest > 30) && facts;
  } finally {
    await net.stop();
  }
});
