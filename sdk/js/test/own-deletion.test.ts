// Text that the client has deleted or forgotten leaves its storage.
import { expect, test } from "vitest";
import type { Client } from "../src/index.js";
import { Disk } from "./model/disk.js";
import { Model } from "./model/model.js";
import { sleep } from "./support/one-fault.js";
import { listen, say, textOf } from "./support/talk.js";

const SECRET = "the door code";

async function postAndDelete(client: Client, text: string, between = () => {}): Promise<void> {
  const [receipt] = await say(client, "club", [text]);
  await sleep(50).then(between);
  await (await client.delete("club", receipt?.id ?? "")).saved;
}

const stories: Record<string, (client: Client) => Promise<unknown>> = {
  "deleted with no subscription": (client) => postAndDelete(client, SECRET),
  async "deleted after the subscription was closed"(client) {
    const heard = listen(client, "club");
    await heard.ready;
    await postAndDelete(client, SECRET, heard.close);
  },
  async "deleted while a closed handler still has it"(client) {
    const subscription = client.subscribe("club", ({ kind }) => kind === "messages" && sleep(500));
    await subscription.ready;
    await postAndDelete(client, SECRET, () => subscription.close());
  },
  async "deleted just before the app goes out of sight"(client) {
    await listen(client, "club").ready;
    for (const text of ["a typo", SECRET]) await postAndDelete(client, text);
    client.background();
  },
  async forgotten(client) {
    await listen(client, "club").ready;
    await say(client, "club", [SECRET]);
    await sleep(50);
    await client.forget("club");
  },
};

test.each(Object.entries(stories))("text is in neither `stored` nor the files once it is %s", (_, story) =>
  Model.play({}, async (model) => {
    const storage = new Disk();
    const client = await model.client("user", { storage });
    await story(client);
    expect((await client.stored("club")).map(textOf)).not.toContain(SECRET);
    await sleep(3000);
    expect((await client.stored("club")).map(textOf)).not.toContain(SECRET);
    expect(storage.holds(SECRET)).toBe(false);
  }),
);
