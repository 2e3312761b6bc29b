import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, say } from "./support/talk.js";

test("after a failover to a bridge that is late, messages flow at once and the confirming read waits", () =>
  Model.play({}, async (model) => {
    const client = await model.client("member", { channels: ["room"] });
    const heard = listen(client, "room");
    await until(() => client.status.standby);
    const { bridge } = client.status;
    const confirmations = () => heard.others.filter(({ kind }) => kind === "caught-up").length;
    model.slackMs = 1200;
    model.cutOff(bridge);
    await say(client, "room", ["missed"]);
    await until(() => client.status.bridge !== bridge);
    await sleep(1000);
    expect([heard.texts, confirmations()]).toEqual([["missed"], 1]);
    await sleep(20_000);
    expect([heard.texts, confirmations()]).toEqual([["missed"], 2]);
  }));

test("a client that goes offline comes back to the bridge that served it", () =>
  Model.play({}, async (model) => {
    const client = await model.client("member");
    await until(() => client.status.standby);
    const { bridge } = client.status;
    client.disconnect();
    client.connect();
    await until(() => client.status.state === "connected");
    expect(client.status.bridge).toBe(bridge);
  }));
