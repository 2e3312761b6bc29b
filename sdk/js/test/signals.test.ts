import { afterAll, expect, test } from "vitest";
import type { Client, SignalOptions } from "../src/index.js";
import { fromUtf8 } from "../src/util/bytes.js";
import { Network } from "./support/network.js";

const network = await Network.start();
afterAll(() => network.stop());

function hear(client: Client, channel: string) {
  const heard = { signals: [] as string[], count: -1, ended: "" };
  const { ready, close } = client.listen(channel, (event) => {
    if (event.kind === "signal") heard.signals.push(`${event.user}:${fromUtf8(event.payload)}`);
    if (event.kind === "count") heard.count = event.count;
    if (event.kind === "ended") heard.ended = event.error.code;
  });
  return { ready, close, has: (state: Partial<typeof heard>) => expect.poll(() => heard).toMatchObject(state) };
}

const outcome = (signalling: Promise<void>) =>
  signalling.then(
    () => "taken",
    (error) => error.code,
  );

/** A bridge on a busy machine sheds signals. */
const signal = (client: Client, channel: string, text: string, options: SignalOptions = { lifetimeMs: 60_000 }) =>
  expect.poll(() => outcome(client.signal(channel, text, options)), { interval: 500 }).toBe("taken");

test("a signal reaches listeners that come later, and is replaced, withdrawn or over, and never saved", async () => {
  const [ada, bob] = [await network.client("ada"), await network.client("bob")];
  await signal(ada, "club", "typing");
  const listener = hear(bob, "club");
  await listener.has({ signals: ["ada:typing"], count: 1 });
  await signal(ada, "club", "");
  await listener.has({ signals: ["ada:typing", "ada:"], count: 0 });
  await signal(bob, "club", "here");
  await listener.has({ count: 1 });
  await signal(bob, "club", "leaving", { lifetimeMs: 500 });
  await listener.has({ count: 0 });
  expect(await network.texts("club")).toEqual([]);
});

test("signals need rights and a link, and keep to their limits", async () => {
  const eve = await network.client("eve", { grant: (key) => network.grant("eve", key, { prefix: "lobby" }) });
  await hear(eve, "club").has({ ended: "denied", count: -1 });
  const calls = [
    eve.signal("club", "x"),
    eve.signal("lobby", "x".repeat(257)),
    eve.signal("lobby", "x", { lifetimeMs: 60_001 }),
  ];
  expect(await Promise.all(calls.map(outcome))).toEqual(["denied", "too_large", "invalid"]);
  expect(await Promise.all(Array.from({ length: 100 }, () => outcome(eve.signal("lobby", "x"))))).toContain(
    "overloaded",
  );
  eve.disconnect();
  expect(await outcome(eve.signal("lobby", "x"))).toBe("unavailable");
});

test("online counts go by users, and they and signals outlast a bridge without a repeat", async () => {
  const [ada, phone, desk] = [await network.client("ada"), await network.client("bob"), await network.client("bob")];
  let online = 0;
  ada.watch(
    "hall",
    (event) => {
      if (event.kind === "online") online = event.count;
    },
    { online: true },
  );
  const others = [phone, desk].map((device) => device.watch("hall", () => {}, { online: true }));
  const listener = hear(ada, "hall");
  await signal(phone, "hall", "before");
  await listener.has({ signals: ["bob:before"] });
  const lost = ada.status.bridge;
  await network.kill(lost);
  await expect.poll(() => ada.status.bridge ?? lost).not.toBe(lost);
  await hear(ada, "hall").has({ signals: ["bob:before"] });
  await signal(ada, "hall", "after");
  await listener.has({ signals: ["bob:before", "ada:after"], count: 2 });
  await expect.poll(() => online).toBe(2);
  for (const watch of others) watch.remove("hall");
  await expect.poll(() => online).toBe(1);
});
