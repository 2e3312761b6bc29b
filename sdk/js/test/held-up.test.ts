import { expect, onTestFinished, test, vi } from "vitest";
import { Model } from "./model/model.js";
import { ModelSocket } from "./model/socket.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, numbered, say } from "./support/talk.js";

/** A phone that has both its links, and follows the channel "square". */
async function follower(model: Model) {
  model.post("club", "hello");
  const phone = await model.client("phone");
  await Promise.all([listen(phone, "square").ready, sleep(3000)]);
  return phone;
}

async function timed<T>(call: Promise<T>) {
  const began = performance.now();
  return { outcome: await Promise.race([call.catch(String), sleep(40_000)]), ms: performance.now() - began };
}

test.each([Infinity, 100])("large live messages hide no deaf bridge, at %d bytes a millisecond", (bytesPerMs) =>
  Model.play({}, async (model) => {
    model.bytesPerMs = bytesPerMs;
    const phone = await follower(model);
    setInterval(() => model.post("square", "x".repeat(10_000)), 500);
    await model.fail(phone.status.bridge, { deaf: true, clients: true });
    const { outcome, ms } = await timed(phone.history("club"));
    expect(outcome).toMatchObject({ messages: [{ seq: 1 }] });
    expect(ms).toBeLessThan(2500);
  }),
);

test("large live messages keep no call waiting that no bridge hears", () =>
  Model.play({}, async (model) => {
    const phone = await follower(model);
    setInterval(() => model.post("square", "x".repeat(10_000)), 500);
    model.hold({ up: true });
    const { outcome, ms } = await timed(phone.history("club"));
    expect(outcome).toContain("no history for 12 s");
    expect(ms).toBeLessThan(13_000);
  }));

test.each([10_000, 100_000])("an answer that queues behind live messages of %d bytes is waited for", (bytes) =>
  Model.play({}, async (model) => {
    model.bytesPerMs = 12;
    const phone = await follower(model);
    const { bridge } = phone.status;
    for (let sent = 0; sent < 200_000; sent += bytes, await sleep(5)) model.post("square", "x".repeat(bytes));
    const { outcome, ms } = await timed(phone.history("club"));
    expect(outcome).toMatchObject({ messages: [{ seq: 1 }] });
    expect([ms > 15_000, phone.status.bridge]).toEqual([true, bridge]);
  }),
);

test("an answer that queues behind large and small live messages is waited for", () =>
  Model.play({}, async (model) => {
    model.bytesPerMs = 50;
    const phone = await follower(model);
    const { bridge } = phone.status;
    for (let i = 0; i < 100; i++, await sleep(25)) model.post("square", "x".repeat(i % 5 ? 3000 : 12_000));
    const { outcome, ms } = await timed(phone.history("club"));
    expect(outcome).toMatchObject({ messages: [{ seq: 1 }] });
    expect([ms > 6000, phone.status.bridge]).toEqual([true, bridge]);
  }));

test("calls that wait for a place behind answers without pages are answered", () =>
  Model.play({ rttMs: 300 }, async (model) => {
    const phone = await model.client("phone");
    const { outcome, ms } = await timed(Promise.all(numbered("empty", 250).map((channel) => phone.history(channel))));
    expect(outcome).toHaveLength(250);
    expect(ms).toBeGreaterThan(15_000);
  }));

test("the joins that go ahead of a bridge's welcome hold up no post", () =>
  Model.play({ rttMs: 280 }, async (model) => {
    const phone = await model.client("phone");
    for (const channel of numbered("x".repeat(120), 800)) listen(phone, channel).ready.catch(() => {});
    await until(() => phone.status.state === "connected");
    const { outcome, ms } = await timed(say(phone, "club", ["x".repeat(10_000)]));
    expect(outcome).toMatchObject([{ seq: 1 }]);
    expect(ms).toBeLessThan(2000);
  }));

test("a large post goes in WebSocket messages that a gateway's frame limit lets through", () =>
  Model.play({}, async (model) => {
    const send = vi.spyOn(ModelSocket.prototype, "send");
    onTestFinished(() => send.mockRestore());
    expect(await say(await model.client("phone"), "club", ["x".repeat(70_000)])).toMatchObject([{ seq: 1 }]);
    expect(Math.max(...send.mock.calls.map(([data]) => data.length))).toBeLessThanOrEqual(8192);
  }));
