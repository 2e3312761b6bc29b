import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { SEATS } from "./model/outages.js";
import { sleep, until } from "./support/one-fault.js";
import { listen } from "./support/talk.js";

/** A client that has its two bridges, and the name of its shard's third. */
async function seated(model: Model) {
  const client = await model.client("member", { channels: ["room"] });
  await listen(client, "room").ready;
  await until(() => client.status.standby);
  await sleep(6000);
  const { bridge, standby } = client.status;
  const third = SEATS[model.map.home("room")]?.find((seat) => seat !== bridge && seat !== standby) ?? "";
  return { client, bridge, standby: standby ?? "", third };
}

test.each([2, 300])("with both its bridges cut off, a client goes to the third seat, at %d ms", (rttMs) =>
  Model.play({ rttMs }, async (model) => {
    const { client, bridge, standby, third } = await seated(model);
    model.cutOff(bridge, standby);
    await sleep(5000 - 2 * rttMs);
    expect(client.status.bridge).toBe(third);
  }),
);

test.each(["standby", "third"] as const)("a client that is handed over to its %s seat goes there", (seat) =>
  Model.play({}, async (model) => {
    const seats = await seated(model);
    model.handOver(seats.bridge, seats[seat]);
    await sleep(4000);
    expect(seats.client.status).toMatchObject({ bridge: seats[seat], state: "connected" });
  }),
);

test("an election that every seat feels shows as stale, and costs no ping, dial or move", () =>
  Model.play({}, async (model) => {
    const { client, bridge, standby } = await seated(model);
    const states: string[] = [];
    client.on("status", ({ state }) => states.push(state));
    const { pings, dials } = model;
    model.elect(model.map.home("room"), 2700);
    await sleep(5000);
    expect([states, model.pings, model.dials]).toEqual([["stale", "connected"], pings, dials]);
    expect(client.status).toMatchObject({ bridge, standby });
  }));

test("once the seats no longer vouch that all of them lack a home, a client tries the third", () =>
  Model.play({}, async (model) => {
    const { client, third } = await seated(model);
    model.elect(model.map.home("room"), Infinity);
    await sleep(6000);
    expect(client.status).toMatchObject({ standby: third, state: "stale" });
  }));
