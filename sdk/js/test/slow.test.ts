import { randomBytes } from "node:crypto";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { Network } from "./support/network.js";
import { Shaper } from "./support/shaper.js";
import { incompressible, listen, say } from "./support/talk.js";

const LARGEST = randomBytes(64 << 10).toString("hex");
/** Time for one copy at 256 kbit/s, and not for a start on another bridge as well. */
const ONE_COPY = { timeout: 15_000 };

let network: Network;
beforeAll(async () => {
  network = await Network.start();
});
afterAll(() => network.stop());

/** A client on a link of 256 kbit/s, and a count of the sockets that it has opened since it had its two. */
async function phone(name: string) {
  const shaper = await new Shaper(0.256, 40).cover(network.urls);
  onTestFinished(() => shaper.close());
  let dials = 0;
  const Shaped = class extends WebSocket {
    constructor(url: string) {
      super(shaper.routes[url] ?? url);
      dials++;
    }
  };
  const client = await network.client(name, { WebSocket: Shaped });
  await expect.poll(() => client.status.standby).toBeDefined();
  dials = 0;
  return { client, dials: () => dials };
}

test("the largest message comes down a slow link without a change of bridge", async () => {
  const { client, dials } = await phone("reader");
  const heard = listen(client, "down");
  await heard.ready;
  await (await network.client("writer")).send("down", LARGEST);
  await expect.poll(() => heard.texts.length, ONE_COPY).toBe(1);
  expect([heard.texts[0] === LARGEST, dials()]).toEqual([true, 0]);
});

test("the largest message goes up a slow link without a change of bridge", async () => {
  const { client, dials } = await phone("sender");
  const heard = listen(await network.client("listener"), "up");
  await heard.ready;
  await client.send("up", LARGEST);
  await expect.poll(() => heard.texts.length, ONE_COPY).toBe(1);
  expect([heard.texts[0] === LARGEST, dials()]).toEqual([true, 0]);
});

// The shaper buffers without limit, as a proxy may.
test("live messages pass a catch-up of pictures and of text that is compressed", async () => {
  const writer = await network.client("painter");
  const pictures = incompressible(2, 100_000);
  await Promise.all([say(writer, "album", pictures.payloads), say(writer, "novel", [LARGEST])]);
  const { client, dials } = await phone("viewer");
  const live = listen(client, "live");
  await live.ready;
  const [album, novel] = ["album", "novel"].map((channel) => listen(client, channel, { start: "beginning" }));
  for (let count = 1; !novel?.texts.length || album?.texts.length !== 2; count++) {
    await writer.send("live", "hello");
    await expect.poll(() => live.texts.length, { timeout: 5000 }).toBe(count);
  }
  expect([...album.texts, ...novel.texts].join() === [...pictures.texts, LARGEST].join()).toBe(true);
  expect(dials()).toBe(0);
});
