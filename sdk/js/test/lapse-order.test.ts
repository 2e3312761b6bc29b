import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen } from "./support/talk.js";

const GRANT_MS = 4000;
const GAP_MS = 20;

test.each([100, 400, 900, 2000, 6000])("no post overtakes one that was denied while the grant lapsed for %i ms", (ms) =>
  Model.play({ rttMs: 200 }, async (model) => {
    const backend = { answer: async () => model.grant(GRANT_MS / 1000) };
    const client = await model.client("phone", { grant: () => backend.answer() });
    const renewal = sleep(GRANT_MS + ms).then(() => model.grant());
    backend.answer = () => renewal;
    const heard = listen(client, "club");
    await heard.ready;

    const texts = Array.from({ length: (GRANT_MS + ms + 1000) / GAP_MS }, (_, i) => `post ${i}`);
    for (const text of texts) {
      await client.send("club", text);
      await sleep(GAP_MS);
    }
    await until(() => heard.texts.includes(texts.at(-1) ?? ""));
    expect(heard.texts).toEqual(texts);
    expect(model.attempts).toBeGreaterThan(texts.length);
  }),
);
