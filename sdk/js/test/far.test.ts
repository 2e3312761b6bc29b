import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { FAULTS, postThrough, sleep, until } from "./support/one-fault.js";
import { numbered } from "./support/talk.js";

const ON_TIME_MS = 5000;
const SEEDS = 2;

test.each(Object.entries(FAULTS))("posts are on time at 300 ms round trips when a bridge is %s", async (_, fault) => {
  for (let seed = 0; seed < SEEDS; seed++) {
    const outcomes = await Model.play({ seed, rttMs: 300 }, (model) => postThrough(model, fault));
    const wrong = outcomes.filter(({ got, ms }) => got !== 1 || ms > ON_TIME_MS);
    expect(wrong, `seed ${seed}`).toEqual([]);
  }
});

test.each([
  { channels: 1, bytes: 100 },
  { channels: 1, bytes: 128 << 10 },
  { channels: 8, bytes: 1000 },
])("a home that stays silent gets few repeats from $channels channels of $bytes bytes", ({ channels, bytes }) =>
  Model.play({}, async (model) => {
    const client = await model.client("patient");
    await until(() => client.status.standby);
    model.stall();
    for (const channel of numbered("room", channels)) await client.send(channel, new Uint8Array(bytes));
    await sleep(10_000);
    expect(model.attempts).toBeLessThan(bytes > 1000 ? 7 : 130);
    model.attempts = 0;
    await sleep(30_000);
    expect(model.attempts).toBeLessThanOrEqual(20 * channels);
  }),
);
