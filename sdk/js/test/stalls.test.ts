// A reader is told when silence does not mean that nothing is new.
import { expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, numbered } from "./support/talk.js";

const kindsOf = ({ others }: ReturnType<typeof listen>) =>
  others.map(({ kind }) => kind).filter((kind) => kind !== "caught-up");

test.each(["backend", "shard"])("a subscription that has caught up is told that its %s gives no answer", (who) =>
  Model.play({}, async (model) => {
    let backendUp = true;
    const grant = () => (backendUp ? model.grant() : Promise.reject(new Error("503")));
    const heard = listen(await model.client("user", { grant }), "club");
    await sleep(2000);
    backendUp = who !== "backend";
    if (who === "backend") model.revoke();
    else model.elect(model.map.home("club"), 12_000);
    await sleep(who === "backend" ? 4000 : 11_000);
    expect(kindsOf(heard)).toEqual(["stalled"]);
    backendUp = true;
    await sleep(2000).then(() => model.post("club", "news"));
    await sleep(8000);
    expect([kindsOf(heard), heard.texts]).toEqual([["stalled", "resumed"], ["news"]]);
  }),
);

test.each([
  { tellsCommitted: true, restarts: false },
  { tellsCommitted: true, restarts: true },
  { tellsCommitted: false, restarts: true },
])("a start from now that is stalled stays where it was: %o", ({ tellsCommitted, restarts }) =>
  Model.play({}, async (model) => {
    model.tellsCommitted = tellsCommitted;
    model.post("club", "old");
    await sleep(tellsCommitted ? 10 : 16_000);
    model.elect(model.map.home("club"), Infinity);
    const storage = new MemoryStorage();
    const client = await model.client("user", { storage });
    let heard = listen(client, "club");
    await sleep(8000);
    expect(kindsOf(heard)).toEqual(["stalled"]);
    if (restarts) await client.close();
    else client.disconnect();
    model.elect(0, 0);
    model.post("club", "first after the stall");
    await sleep(20_000);
    if (restarts) heard = listen(await model.client("user", { storage }), "club");
    else client.connect();
    await sleep(2000);
    expect(heard.texts).toEqual(["first after the stall"]);
  }),
);

test("frames that a cut has held up do not make the client connected", () =>
  Model.play({ rttMs: 100 }, async (model) => {
    const client = await model.client("user");
    await until(() => client.status.standby !== undefined);
    model.hold({ up: true, down: true });
    await sleep(7000);
    const states: string[] = [];
    client.on("status", ({ state }) => states.push(state));
    // The bridges hear nothing more, as if they had died during the cut.
    model.hold({ up: true });
    await sleep(1000);
    expect(states).not.toContain("connected");
    model.hold({});
    await sleep(1000);
    expect(client.status.state).toBe("connected");
  }));

test.each([16, 4])("history waits for a page that is arriving at %i bytes a millisecond", (bytesPerMs) =>
  Model.play({}, async (model) => {
    model.bytesPerMs = bytesPerMs;
    model.post("club", ...numbered("x".repeat(5000), 50));
    expect((await (await model.client("user")).history("club")).messages).toHaveLength(50);
  }),
);
