import { expect, test, vi } from "vitest";
import type { Client } from "../src/index.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, say } from "./support/talk.js";

const TWO_DAYS_MS = 48 * 3600_000;
const never = () => new Promise<string>(() => {});
const down = () => Promise.reject(new Error("the backend is down"));

/** A subscribed phone, whose backend answers as `backend.answer` says. */
async function phone(model: Model, seconds: number) {
  const backend = { answer: async () => model.grant(seconds) };
  const client = await model.client("phone", { grant: () => backend.answer() });
  const heard = listen(client, "club");
  await Promise.all([heard.ready, until(() => client.status.standby)]);
  await sleep(1000);
  return { backend, client, heard };
}

async function msUntilConnected(client: Client): Promise<number> {
  const began = performance.now();
  await until(() => client.status.state === "connected");
  return performance.now() - began;
}

test.each([10, 1000, 20_000])("a phone sleeps for two days, and its backend then takes %i ms", (backendMs) =>
  Model.play({ rttMs: 80 }, async (model) => {
    const { backend, client, heard } = await phone(model, 3600);
    // What the bridges say of the old grant waits in the sockets, and is read when the phone is awake.
    model.hold({ up: true, down: true });
    vi.setSystemTime(Date.now() + TWO_DAYS_MS);
    backend.answer = () => sleep(backendMs).then(() => model.grant());
    const saved = say(client, "club", ["awake"]);
    await sleep(1200);
    model.hold({});
    await Promise.all([saved, until(() => heard.texts.length > 0)]);
    expect(heard.others.filter(({ kind }) => kind === "ended")).toEqual([]);
  }),
);

test("a renewal that reaches the bridge too late ends no subscription and fails no post", () =>
  Model.play({ rttMs: 80 }, async (model) => {
    const { client, heard } = await phone(model, 8);
    model.hold({ up: true });
    const saved = say(client, "club", ["held up"]);
    await sleep(9000);
    model.hold({});
    await saved;
    expect(heard.others.filter(({ kind }) => kind === "ended")).toEqual([]);
    await until(() => heard.texts.length > 0);
  }));

test("a bridge that turns the last grant down does not cost the next one", () =>
  Model.play({ rttMs: 300 }, async (model) => {
    const { backend, client } = await phone(model, 3600);
    client.disconnect();
    vi.setSystemTime(Date.now() + TWO_DAYS_MS);
    backend.answer = down;
    client.connect();
    // The Hello has left with the old grant, and its answer is on the way.
    await sleep(700);
    backend.answer = async () => model.grant();
    await client.refreshGrant();
    backend.answer = down;
    expect(await msUntilConnected(client)).toBeLessThan(3000);
  }));

test.each(["connect", "refreshGrant"] as const)("%s does not wait for a call of the backend that hangs", (call) =>
  Model.play({}, async (model) => {
    let answer = never;
    const client = await model.client("phone", { grant: () => answer() });
    await sleep(2000);
    answer = async () => model.grant();
    void client[call]();
    expect(await msUntilConnected(client)).toBeLessThan(1000);
  }),
);

test("a late grant does not replace one that was asked for after it", () =>
  Model.play({}, async (model) => {
    let answer = () => sleep(2000).then(() => model.grant(4));
    const client = await model.client("phone", { grant: () => answer() });
    await sleep(1000);
    answer = async () => model.grant();
    await client.refreshGrant();
    answer = down;
    await sleep(10_000);
    expect(client.status.state).toBe("connected");
  }));

test("a device whose clock is ahead, and that reaches no bridge, asks its backend ever more rarely", () =>
  Model.play({}, async (model) => {
    let calls = 0;
    model.clockErrorMs = 2 * 3600_000;
    model.hold({ up: true });
    const grant = () => {
      calls++;
      return model.grant();
    };
    const client = await model.client("phone", { grant });
    await sleep(60_000);
    expect(calls).toBeLessThan(20);
    model.hold({});
    expect(await msUntilConnected(client)).toBeLessThan(3000);
  }));

test.each([
  [2, "fails", down],
  [2, "hangs", never],
  [-2, "fails", down],
])("a clock that steps by %i h costs no grant while the backend %s", (hours, _, answer) =>
  Model.play({ rttMs: 80 }, async (model) => {
    const { backend, client, heard } = await phone(model, 3600);
    const step = (ms: number) => {
      vi.setSystemTime(Date.now() + ms);
      model.clockErrorMs += ms;
    };
    backend.answer = answer;
    step(hours * 3600_000);
    void say(client, "club", ["on a live link"]).catch(() => {});
    await until(() => heard.texts.length === 1);
    client.disconnect();
    step(hours * 3600_000);
    client.connect();
    expect(await msUntilConnected(client)).toBeLessThan(3000);
    await say(client, "club", ["on a new link"]);
  }),
);

test("a post that has outlived a renewal is not lost when that grant runs out too", () =>
  Model.play({ rttMs: 80 }, async (model) => {
    const { backend, client } = await phone(model, 8);
    model.stall();
    const post = await client.send("club", "stuck");
    await client.refreshGrant();
    backend.answer = down;
    await sleep(20_000);
    expect(client.outbox).toEqual([post]);
  }));

test("a banned user's posts are denied at once, however long the backend has failed, and the subscription waits", () =>
  Model.play({ rttMs: 80 }, async (model) => {
    const { backend, client, heard } = await phone(model, 3600);
    let calls = 0;
    backend.answer = () => down().finally(() => calls++);
    model.ban();
    for (let round = 0; round < 3; round++) {
      await sleep(25_000);
      const post = await client.send("club", "banned");
      await sleep(1000);
      expect(post).toMatchObject({ state: "failed", error: { code: "denied" }, maybeSaved: false });
    }
    expect(calls).toBeLessThan(25);
    backend.answer = async () => model.grant();
    await say(client, "club", ["back"]);
    await until(() => heard.texts.length > 0);
    expect(heard.texts).toEqual(["back"]);
  }));

test("a revocation costs no post if the backend replaces the grant, though it failed while the phone was away", () =>
  Model.play({ rttMs: 80 }, async (model) => {
    const { backend, client } = await phone(model, 3600);
    model.hold({ up: true, down: true });
    backend.answer = down;
    model.ban();
    const post = await client.send("club", "queued");
    await expect(client.refreshGrant()).rejects.toThrow();
    backend.answer = () => sleep(3000).then(() => model.grant());
    model.hold({});
    await expect(post.saved).resolves.toMatchObject({ seq: 1 });
  }));

test("a post that crosses a ban's goodbye is denied for certain, and one that the bridge had passed on is in doubt", () =>
  Model.play({ rttMs: 80 }, async (model) => {
    const { backend, client } = await phone(model, 3600);
    backend.answer = down;
    const passed = await client.send("club", "passed on");
    await sleep(50);
    model.ban();
    const crossing = await client.send("club", "crossing");
    await sleep(10);
    expect(crossing.state).toBe("sending");
    await sleep(2000);
    expect([passed, crossing]).toMatchObject([true, false].map((maybeSaved) => ({ state: "failed", maybeSaved })));
    expect(model.log("club").head).toBe(1);
  }));
