// An app's start with many direct messages behind a slow link: the time until it has each one's head.
// Run it with `npx tsx bench/sidebar.ts`.
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { importPKCS8, SignJWT } from "jose";
import { WebSocket } from "ws";
import { MemoryStorage } from "../src/index.js";
import { Network } from "../test/support/network.js";
import { setup } from "../test/support/program.js";
import { Shaper } from "../test/support/shaper.js";
import { say } from "../test/support/talk.js";

const number = (usual: number) => ({ type: "string", default: String(usual) }) as const;
const { values } = parseArgs({ options: { channels: number(1500), megabits: number(1), rtt: number(100) } });
const channels = Array.from({ length: Number(values.channels) }, (_, i) => `dm/ada/user-${100_000 + i * 37}`);

setup();
const network = await Network.start();
const shaper = await new Shaper(Number(values.megabits), Number(values.rtt)).cover(network.urls);
try {
  await network.liftLimits();
  const writer = await network.client("writer");
  await Promise.all(channels.map((channel) => say(writer, channel, ["See you at noon, then."])));
  const issuer = await importPKCS8(await readFile(join(network.dir, "issuer.pem"), "utf8"), "EdDSA");
  const grant = (identity: string) =>
    new SignJWT({ identity, read: { members: ["dm/"] }, post: { members: ["dm/"] } })
      .setProtectedHeader({ alg: "EdDSA" })
      .setSubject("ada")
      .setIssuedAt()
      .setExpirationTime("1h")
      .sign(issuer);
  class Shaped extends WebSocket {
    constructor(url: string) {
      super(shaper.routes[url] ?? url);
    }
  }
  const storage = new MemoryStorage();
  for (const start of ["first", "second", "third", "fourth"]) {
    const began = performance.now();
    const client = await network.client("ada", { grant, storage, WebSocket: Shaped });
    const pages = await client.history(channels, { limit: 0 });
    const known = pages.filter(({ head }) => head.seq === 1).length;
    const sidebarMs = Math.round(performance.now() - began);
    await Promise.all(channels.map((channel) => client.subscribe(channel, () => {}).ready));
    const liveMs = Math.round(performance.now() - began);
    console.log(`${start} start: ${known} heads after ${sidebarMs} ms, and all subscribed after ${liveMs} ms`);
    await client.close();
  }
} finally {
  shaper.close();
  await network.stop();
}
