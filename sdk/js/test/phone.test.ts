// What a phone needs, on real bridges.
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { type ChannelEvent, MemoryStorage, type Post } from "../src/index.js";
import { Model } from "./model/model.js";
import { Network } from "./support/network.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, numbered, say, seeded, textOf } from "./support/talk.js";

async function start(): Promise<Network> {
  const network = await Network.start();
  onTestFinished(() => network.stop());
  return network;
}

const gapsOf = (events: ChannelEvent[]) => events.filter((event) => event.kind === "gap");

test("after each absence a subscription gets only the newest, and can fill the gap", async () => {
  const network = await start();
  const [talker, storage] = [await network.client("talker"), new MemoryStorage()];
  const texts = numbered("x".repeat(1000), 1005);
  let received = 0;
  class Metered extends WebSocket {
    constructor(url: string) {
      super(url);
      this.on("message", (data: ArrayBuffer) => {
        received += data.byteLength;
      });
    }
  }
  const phone = await network.client("phone", { storage, WebSocket: Metered });
  const heard = listen(phone, "square", { newest: 10 });
  await heard.ready;
  await say(talker, "square", texts.slice(0, 30));
  await expect.poll(() => heard.texts).toEqual(texts.slice(0, 30));

  phone.background();
  await expect.poll(() => phone.status.bridge).toBeUndefined();
  await network.kill(talker.status.bridge);
  await say(talker, "square", texts.slice(30, 900));
  phone.foreground();
  await expect.poll(() => heard.texts).toEqual([...texts.slice(0, 30), ...texts.slice(890, 900)]);
  expect(received).toBeLessThan(200_000);
  expect((await phone.stored("square", 50)).map(textOf)).toEqual(texts.slice(890, 900));
  const [gap, ...others] = gapsOf(heard.others);
  expect([gap?.after.seq, gap?.cursor.seq, others]).toEqual([30, 890, []]);
  const late = await phone.history("square", { ...gap, limit: 800 });
  const early = await phone.history("square", { ...gap, before: late.messages[0], limit: 800 });
  expect([...early.messages, ...late.messages].map(textOf)).toEqual(texts.slice(30, 890));
  await phone.close();

  // Few enough leave no gap, and a restart counts as an absence.
  for (const [from, to, gaps] of [
    [900, 910, 0],
    [910, 1005, 1],
  ] as const) {
    await say(talker, "square", texts.slice(from, to));
    const next = await network.client("phone", { storage });
    const heardNext = listen(next, "square", { newest: 10 });
    await expect.poll(() => heardNext.texts).toEqual(texts.slice(to - 10, to));
    expect(gapsOf(heardNext.others)).toHaveLength(gaps);
    await next.close();
  }
});

test("a subscription from the beginning that wants only the newest is told of the rest", async () => {
  const client = await (await start()).client("phone");
  await say(client, "square", numbered("old", 5));
  const heard = listen(client, "square", { start: "beginning", newest: 0 });
  await expect
    .poll(() => heard.others)
    .toMatchObject([{ kind: "gap", after: { seq: 0 }, before: { seq: 6 } }, { kind: "caught-up" }]);
  await say(client, "square", ["live"]);
  await expect.poll(() => heard.texts).toEqual(["live"]);
});

test("in the background a client sends its posts and then does nothing, and it is live within 1 s of waking", () =>
  Model.play({ rttMs: 80 }, async (model) => {
    const grant = vi.fn(() => sleep(160).then(() => model.grant(60)));
    const phone = await model.client("phone", { grant });
    const heard = listen(phone, "club");
    await heard.ready;
    const last = await phone.send("club", "last words");
    phone.background();
    await last.saved;
    await sleep(1000);
    const calls = grant.mock.calls.length;
    expect([phone.status.state, vi.getTimerCount()]).toEqual(["background", 0]);
    vi.setSystemTime(Date.now() + 600_000);
    await sleep(5000);
    expect([grant.mock.calls.length, vi.getTimerCount()]).toEqual([calls, 0]);

    await say(phone, "club", ["a reply to a notification"]);
    expect((await phone.history("club")).messages).toHaveLength(2);
    await sleep(1000);
    expect([heard.texts.includes("a reply to a notification"), vi.getTimerCount()]).toEqual([false, 0]);

    vi.setSystemTime(Date.now() + 600_000);
    const wokeAt = performance.now();
    phone.foreground();
    await until(() => heard.texts.length === 2);
    expect(performance.now() - wokeAt).toBeLessThan(1000);
  }));

test("in the background a post that cannot be saved keeps no client awake", () =>
  Model.play({}, async (model) => {
    const phone = await model.client("phone");
    phone.background();
    model.stall();
    const post = await phone.send("club", "stuck");
    await sleep(16_000);
    expect([phone.outbox, vi.getTimerCount()]).toEqual([[post], 0]);
  }));

test("a queued post can be cancelled, also after a restart, and the others keep their order", async () => {
  const [network, storage] = [await start(), new MemoryStorage()];
  const before = await network.client("phone", { storage });
  before.disconnect();
  const posts = await Promise.all(numbered("post", 6).map((text) => before.send("club", text)));
  for (const post of posts.filter((_, i) => i % 3 === 0)) {
    expect([await before.cancel(post), await before.cancel(post)]).toEqual(["cancelled", "cancelled"]);
    await expect(post.saved).rejects.toMatchObject({ code: "cancelled" });
  }
  await before.close();
  const after = await network.client("phone", { storage });
  after.disconnect();
  const [first, second, ...rest] = after.outbox as [Post, Post, ...Post[]];
  expect(await after.cancel(second)).toBe("maybe-saved");
  after.connect();
  await Promise.all(rest.map(({ saved }) => saved));
  expect(await after.cancel(first)).toBe("saved");
  expect(await network.texts("club")).toEqual(["post 1", "post 4", "post 5"]);
});

test("whenever posts are cancelled, each answer is true and the channel is in call order", async () => {
  const network = await start();
  await network.liftLimits();
  const [client, random] = [await network.client("phone"), seeded(3)];
  await expect.poll(() => client.status.bridge).toBeDefined();
  const rounds = numbered("club", 40).map(async (channel) => {
    await sleep(random() * 1500);
    const posts = await Promise.all(numbered("post", 12).map((text) => client.send(channel, text)));
    const answers = await Promise.all(
      posts.map((post) =>
        random() < 0.3 ? sleep(random() * 10).then(() => client.cancel(post)) : post.saved.then(() => "saved"),
      ),
    );
    const texts = await network.texts(channel);
    const due = numbered("post", 12).filter((text, i) =>
      answers[i] === "maybe-saved" ? texts.includes(text) : answers[i] === "saved",
    );
    expect(texts).toEqual(due);
    return answers;
  });
  await sleep(700).then(() => network.kill(client.status.bridge));
  expect((await Promise.all(rounds)).flat()).toContain("maybe-saved");
  expect(client.outbox).toEqual([]);
});
