// One subscription of a channel takes over from another.
import { expect, test } from "vitest";
import type { ChannelEvent, Client } from "../src/index.js";
import { Deferred } from "../src/util/deferred.js";
import { Disk } from "./model/disk.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, textOf } from "./support/talk.js";

const stored = async (client: Client) => (await client.stored("club")).map(textOf);

/** Closes a subscription while its handler has "two" in hand. */
async function closeMidway(model: Model) {
  const client = await model.client("user");
  const [entered, handler] = [new Deferred<void>(), new Deferred<void>()];
  const first = client.subscribe("club", (event) => {
    if (event.kind !== "messages" || event.messages[0]?.seq === 1) return;
    entered.resolve();
    return handler.promise;
  });
  await first.ready;
  for (const text of ["one", "two"]) await sleep(100).then(() => model.post("club", text));
  await entered.promise;
  first.close();
  return { client, handler };
}

test.each(["returns", "throws"])("`stored` ends where the next subscription begins, if a closed handler %s", (way) =>
  Model.play({}, async (model) => {
    const { client, handler } = await closeMidway(model);
    const shown = await stored(client);
    const heard = listen(client, "club");
    if (way === "returns") handler.resolve();
    else handler.reject(new Error("the view is gone"));
    model.post("club", "three");
    await sleep(1000);
    expect([...shown, ...heard.texts]).toEqual(["one", "two", "three"]);
    expect(await stored(client)).toEqual(["one", "two", "three"]);
  }),
);

test("what a closed handler fails on is delivered again, unless `stored` has shown it", () =>
  Model.play({}, async (model) => {
    const { client, handler } = await closeMidway(model);
    const heard = listen(client, "club");
    handler.reject(new Error("the view is gone"));
    await sleep(1000);
    expect(heard.texts).toEqual(["two"]);
  }));

test("`stored` has nothing of a channel that is being forgotten", () =>
  Model.play({}, async (model) => {
    const { client, handler } = await closeMidway(model);
    void client.forget("club");
    const shown = await stored(client);
    handler.resolve();
    expect(shown).toEqual([]);
  }));

test("a handler may close its subscription, and await `stored` and the next one's `ready`", () =>
  Model.play({}, async (model) => {
    const client = await model.client("user");
    const seen: string[][] = [];
    const first = client.subscribe("club", async (event) => {
      if (event.kind !== "messages") return;
      first.close();
      seen.push(await stored(client));
      const heard = listen(client, "club");
      await heard.ready;
      seen.push(heard.texts);
    });
    await first.ready;
    for (const text of ["one", "two"]) await sleep(100).then(() => model.post("club", text));
    await sleep(1000);
    expect(seen).toEqual([["one"], ["two"]]);
  }));

test("a subscription that follows one with no place is not ready until it has its own", () =>
  Model.play({}, async (model) => {
    const client = await model.client("user");
    model.elect(model.map.home("club"), 20_000);
    let stalledWhenReady: boolean | undefined;
    const handler = async (event: ChannelEvent) => {
      if (event.kind !== "stalled") return;
      first.close();
      await listen(client, "club").ready;
      stalledWhenReady = model.outage("", model.map.home("club")).leftMs > 0;
    };
    const first = client.subscribe("club", handler, { start: "beginning" });
    await sleep(30_000);
    expect(stalledWhenReady).toBe(false);
  }));

test.each(["subscribing again", "a restart"])("a moment of full disk repeats nothing after %s", (way) =>
  Model.play({}, async (model) => {
    const storage = new Disk();
    let client = await model.client("user", { storage });
    const first = listen(client, "club");
    await first.ready;
    await sleep(100).then(() => model.post("club", "one"));
    await sleep(100);
    storage.full = true;
    model.post("club", "two");
    await until(() => first.others.at(-1)?.kind === "ended");
    expect([first.texts, await stored(client)]).toEqual([
      ["one", "two"],
      ["one", "two"],
    ]);
    await expect(listen(client, "club").ready).rejects.toThrow("the disk is full");

    storage.full = false;
    if (way === "a restart") client = await client.close().then(() => model.client("user", { storage }));
    const second = listen(client, "club");
    model.post("club", "three");
    await sleep(1000);
    expect([second.texts, await stored(client)]).toEqual([["three"], ["one", "two", "three"]]);
  }),
);

test("the denial of a closed subscription does not end the next, which a fresh grant allows", async () => {
  for (let waitMs = 0; waitMs < 1200; waitMs += 50) {
    await Model.play({ seed: waitMs, rttMs: 300 }, async (model) => {
      const client = await model.client("user");
      await sleep(3000);
      model.revoke();
      const first = listen(client, "club");
      await sleep(waitMs);
      first.close();
      await listen(client, "club").ready;
    });
  }
});
