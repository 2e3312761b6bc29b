import { expect, test, vi } from "vitest";
import { Model } from "./model/model.js";
import { sleep } from "./support/one-fault.js";
import { listen, numbered, say } from "./support/talk.js";

test("a device whose seal checks each wait 30 ms for a processor keeps up with 100 messages a second", () =>
  Model.play({}, async (model) => {
    const [talker, phone] = [await model.client("talker"), await model.client("phone")];
    const heard = listen(phone, "square");
    await heard.ready;
    const verify = vi.mocked(crypto.subtle.verify);
    const atOnce = verify.getMockImplementation();
    verify.mockImplementation((...args) => sleep(30).then(() => atOnce?.(...args) ?? false));
    const texts = numbered("m", 300);
    for (const text of texts) await Promise.all([say(talker, "square", [text]), sleep(10)]);
    await sleep(100);
    expect(heard.texts).toEqual(texts);
  }));

test("a live run whose seal fails is not delivered, and the subscription goes on", () =>
  Model.play({}, async (model) => {
    const [talker, phone] = [await model.client("talker"), await model.client("phone")];
    const heard = listen(phone, "square");
    await Promise.all([heard.ready, sleep(1000)]);
    const seal = model.seal.bind(model);
    vi.spyOn(model, "seal").mockImplementationOnce((run) => {
      const sealed = seal(run);
      return { ...sealed, records: sealed.records.with(-1, 0) };
    });
    await Promise.all([say(talker, "square", ["genuine"]), sleep(2000)]);
    expect(heard.texts).toEqual(["genuine"]);
  }));
