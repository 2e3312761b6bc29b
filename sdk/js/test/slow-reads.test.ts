import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { Model } from "./model/model.js";
import { Network } from "./support/network.js";
import { sleep } from "./support/one-fault.js";
import { Shaper } from "./support/shaper.js";
import { incompressible, listen, numbered, say } from "./support/talk.js";

test.each([
  { bytesPerMs: 64, count: 40, messages: 50 },
  { bytesPerMs: 2, count: 14, messages: 3 },
])("$count screenfuls that queue on a link of $bytesPerMs bytes a millisecond all arrive", (link) =>
  Model.play({}, async (model) => {
    model.bytesPerMs = link.bytesPerMs;
    const channels = numbered("club", link.count);
    for (const channel of channels) model.post(channel, ...numbered("x".repeat(1000), link.messages));
    const phone = await model.client("phone");
    const counts = channels.map((channel) => phone.history(channel).then(({ messages }) => messages.length, String));
    expect(await Promise.all(counts)).toEqual(channels.map(() => link.messages));
  }),
);

test("calls that wait for a place fail in time when the link falls silent", () =>
  Model.play({}, async (model) => {
    model.bytesPerMs = 64;
    const channels = numbered("club", 40);
    for (const channel of channels) model.post(channel, ...numbered("x".repeat(1000), 50));
    const phone = await model.client("phone");
    const calls = Promise.allSettled(channels.map((channel) => phone.history(channel)));
    await sleep(3000);
    model.hold({ up: true, down: true });
    const cutAt = performance.now();
    expect((await calls).at(-1)).toMatchObject({ reason: { code: "unavailable" } });
    expect(performance.now() - cutAt).toBeLessThan(13_000);
  }));

test("in the background a history that takes long to arrive keeps its link", () =>
  Model.play({}, async (model) => {
    model.bytesPerMs = 12;
    model.post("club", ...numbered("x".repeat(5000), 50));
    const phone = await model.client("phone");
    phone.background();
    expect((await phone.history("club")).messages).toHaveLength(50);
    await sleep(1000);
    expect(vi.getTimerCount()).toBe(0);
  }));

test("in the background an outbox that takes long to send keeps its link", () =>
  Model.play({}, async (model) => {
    model.upBytesPerMs = 8;
    const phone = await model.client("phone");
    for (const text of numbered("x".repeat(200), 600)) await phone.send("club", text);
    phone.background();
    await sleep(16_000);
    expect(phone.outbox).not.toEqual([]);
    await sleep(30_000);
    expect([phone.outbox.length, model.log("club").head, vi.getTimerCount()]).toEqual([0, 600, 0]);
  }));

test("catch-ups in every place shut no subscription out", async () => {
  const network = await Network.start();
  onTestFinished(() => network.stop());
  await network.liftLimits();
  const [writer, channels, { payloads, texts }] = [
    await network.client("writer"),
    numbered("large", 15),
    incompressible(16, 1e5),
  ];
  for (const channel of channels) await say(writer, channel, payloads);
  const shaper = await new Shaper(16, 10).cover(network.urls);
  onTestFinished(() => shaper.close());
  const Shaped = class extends WebSocket {
    constructor(url: string) {
      super(shaper.routes[url] ?? url);
    }
  };
  const phone = await network.client("phone", { WebSocket: Shaped });
  await listen(phone, "lobby").ready;
  const catchUps: ReturnType<typeof listen>[] = [];
  for (const channel of channels) {
    catchUps.push(listen(phone, channel, { start: "beginning" }));
    // Channels that are subscribed together would share a read.
    await sleep(20);
  }
  const delivered = () => catchUps.flatMap((heard) => heard.texts).length;
  await listen(phone, "club").ready;
  expect(delivered()).toBeLessThan((channels.length * texts.length) / 2);
  await expect.poll(delivered).toBe(channels.length * texts.length);
  expect(catchUps.every((heard) => heard.texts.every((text, i) => text === texts[i]))).toBe(true);
});
