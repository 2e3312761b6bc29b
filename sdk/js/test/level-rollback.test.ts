import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen } from "./support/talk.js";

test("a failover to a busy bridge at once shows a rollback that has left a channel at the same length", () =>
  Model.play({}, async (model) => {
    const client = await model.client("reader");
    const heard = listen(client, "club");
    await heard.ready;
    model.post("club", "lost");
    await until(() => client.status.standby !== undefined);
    model.slackMs = 400;
    await sleep(2000);
    model.log("club").cut(0);
    model.post("club", "new");
    model.hangUp(client.status.bridge);
    await sleep(1500);
    expect(heard.texts).toEqual(["lost", "new"]);
  }));
