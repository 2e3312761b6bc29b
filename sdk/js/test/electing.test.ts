// A home that elects is waited for, and one that is known to be stalled is not.
import { expect, test } from "vitest";
import type { PartialHistoryError } from "../src/index.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, numbered } from "./support/talk.js";

const channels = numbered("room", 12);

/** The client's bridge has a seat in the home, so it answers early that it has no quorum. */
async function seated(model: Model) {
  const client = await model.client("reader");
  await until(() => client.status.standby !== undefined);
  return { client, home: client.status.shard ?? 0 };
}

test("a slow election over 300 ms round trips fails no channel, and is not called a stall", () =>
  Model.play({ rttMs: 300 }, async (model) => {
    const { client, home } = await seated(model);
    model.elect(home, 4500);
    const heard = channels.map((channel) => listen(client, channel));
    expect(await client.history(channels)).toHaveLength(channels.length);
    await sleep(2000);
    for (const { others } of heard) expect(new Set(others.map(({ kind }) => kind))).toEqual(new Set(["caught-up"]));
  }));

test("a home that has long been stalled holds up a call's other channels for 1.5 s after their answer", () =>
  Model.play({}, async (model) => {
    const { client, home } = await seated(model);
    model.elect(home, Infinity);
    await sleep(20_000);
    const began = performance.now();
    const { failures } = (await client.history(channels).catch((error) => error)) as PartialHistoryError;
    expect([...failures.keys()]).toEqual(channels.filter((channel) => model.map.home(channel) === home));
    // The model's bridge takes a second to answer.
    expect(performance.now() - began).toBeLessThan(1000 + 1500 + 200);
  }));
