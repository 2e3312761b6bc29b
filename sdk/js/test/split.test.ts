// The bridges split two and two, so that none reaches every home.
import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, numbered, say } from "./support/talk.js";

const channels = numbered("room", 12);

test.each([0, 1, 2, 3, 4, 5])("a client borrows from its standby what its primary lacks (seed %i)", (seed) =>
  Model.play({ seed }, async (model) => {
    const client = await model.client("reader");
    const heard = channels.map((channel) => listen(client, channel));
    await Promise.all(heard.map(({ ready }) => ready));
    await until(() => client.status.standby !== undefined);
    model.split();
    const dials: number[] = [];
    for (const [round, withinMs] of [5000, 200, 200, 200].entries()) {
      for (const channel of channels) model.post(channel, `${round}`);
      await sleep(withinMs);
      expect(heard.map(({ texts }) => texts.length)).toEqual(channels.map(() => round + 1));
      dials.push(model.dials);
      await sleep(7000);
    }
    expect(new Set(dials).size).toBe(1);
  }),
);

test("a channel that is closed meanwhile is left at the standby too", () =>
  Model.play({}, async (model) => {
    const client = await model.client("reader");
    const open = channels.map((channel) => client.subscribe(channel, () => undefined));
    const closed = numbered("hall", 12).map((channel) => client.subscribe(channel, () => undefined));
    await Promise.all([...open, ...closed].map(({ ready }) => ready));
    await until(() => client.status.standby !== undefined);
    model.split();
    await sleep(8000);
    const halls = () => model.joins.filter((channel) => channel.startsWith("hall"));
    expect(halls().length).toBeGreaterThan(closed.length);
    for (const subscription of closed) subscription.close();
    await sleep(1000);
    expect(halls()).toEqual([]);
  }));

test.each([0, 1, 2, 3, 4, 5])("a watch borrows the heads that its primary lacks (seed %i)", (seed) =>
  Model.play({ seed }, async (model) => {
    const client = await model.client("reader");
    const rows = new Map<string, number | string>();
    await client.watch(channels, (event) => {
      rows.set(event.channel, event.kind === "head" ? event.head.seq : event.kind);
    }).ready;
    await until(() => client.status.standby !== undefined);
    model.split();
    await sleep(10_000);
    for (const seq of [1, 2, 3]) {
      for (const channel of channels) model.post(channel, `${seq}`);
      await sleep(5000);
      expect([...rows.values()]).toEqual(channels.map(() => seq));
    }
  }),
);

test.each([0, 1, 2, 3, 4, 5])("a client posts and reads in homes that it does not follow (seed %i)", (seed) =>
  Model.play({ seed }, async (model) => {
    const client = await model.client("writer");
    await until(() => client.status.standby !== undefined);
    model.split();
    await sleep(7000);
    for (const channel of channels) {
      const began = performance.now();
      if (seed % 2 === 0) await say(client, channel, ["hello"]);
      else await client.history(channel, { limit: 1 });
      expect(performance.now() - began).toBeLessThan(8000);
      await sleep(20_000);
    }
  }),
);

test.each([0, 1, 2, 3])("a client keeps using homes on both sides (seed %i)", (seed) =>
  Model.play({ seed }, async (model) => {
    const client = await model.client("writer");
    await until(() => client.status.standby !== undefined);
    model.split();
    await sleep(7000);
    const use = async (channel: string) => {
      for (let round = 0; round < 6; round++) {
        const began = performance.now();
        await client.history(channel, { limit: 1 });
        await say(client, channel, ["hello"]);
        expect(performance.now() - began).toBeLessThan(10_000);
        await sleep(1000);
      }
    };
    await Promise.all(channels.slice(0, 6).map(use));
  }),
);
