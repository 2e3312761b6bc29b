// A reader after its channel has lost messages.
import { expect, test, vi } from "vitest";
import { Archive } from "../src/device/archive.js";
import { Writer } from "../src/device/writer.js";
import { MemoryStorage, type Message } from "../src/index.js";
import { Deferred } from "../src/util/deferred.js";
import { Log } from "./model/log.js";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen, numbered, textOf } from "./support/talk.js";

test("after a rollback a running client stores what comes, and then asks for nothing", () =>
  Model.play({}, async (model) => {
    const client = await model.client("user", { keep: 5 });
    const heard = listen(client, "club");
    await heard.ready;
    model.post("club", ...numbered("lost", 20));
    await until(() => heard.texts.length === 20);
    await sleep(10);
    client.disconnect();
    model.rollBack("club", 0);
    model.post("club", "new");
    client.connect();
    await until(() => heard.texts.at(-1) === "new");
    await sleep(1000);
    const reads = vi.spyOn(Log.prototype, "span");
    await sleep(3000);
    expect([(await client.stored("club")).map(textOf), reads.mock.calls.length]).toEqual([["new"], 0]);
    reads.mockRestore();
  }));

test.each([0, 10])("live messages that waited for a handler are not delivered once lost, with %i kept", (kept) =>
  Model.play({}, async (model) => {
    const client = await model.client("user");
    const [texts, stuck] = [[] as string[], new Deferred<void>()];
    const subscription = client.subscribe(
      "club",
      (event) => {
        if (event.kind === "reset") texts.length = 0;
        if (event.kind !== "messages") return;
        texts.push(...event.messages.map(textOf));
        return stuck.promise;
      },
      { newest: 2 },
    );
    await subscription.ready;
    await sleep(100).then(() => model.post("club", "first"));
    await sleep(1500);
    // More than is held, so that the rest does not continue the reader's place.
    for (const text of numbered("lost".padEnd(100_000), 15)) await sleep(10).then(() => model.post("club", text));
    await sleep(100);
    client.disconnect();
    model.rollBack("club", kept);
    model.post("club", ...numbered("new", 16 - kept));
    client.connect();
    await sleep(1000);
    stuck.resolve();
    await sleep(2000);
    expect(texts.slice(-2).map((text) => text.slice(0, 8))).toEqual(numbered("new", 2, 14 - kept));
  }),
);

test("neither a lost message nor a gap, as `before`, lets in what was saved after it", () =>
  Model.play({}, async (model) => {
    const client = await model.client("user");
    model.post("club", "kept");
    await sleep(10).then(() => model.post("club", ...numbered("lost", 5)));
    const heard = listen(client, "club", { start: "beginning", newest: 1 });
    await until(() => heard.texts.length > 0);
    const gap = heard.others.find((event) => event.kind === "gap");
    const lost = (await client.history("club")).messages.at(-1) as Message;
    await model.force("club", 1);
    model.post("club", ...numbered("new", 9));
    const { seq, epoch, time } = lost;
    for (const options of [{ before: lost }, { before: { seq, epoch, time } }, gap]) {
      expect((await client.history("club", options)).messages.map(textOf)).toEqual(["kept"]);
    }
  }));

test("a stored cursor with no time and no hash is reset by a rollback before its next use", () =>
  Model.play({}, async (model) => {
    const storage = new MemoryStorage();
    await new Archive(new Writer(storage), 10).jump("club", { seq: 2, epoch: 0 });
    model.post("club", "kept", "lost");
    model.rollBack("club", 1);
    await sleep(10).then(() => model.post("club", "new 0", "new 1"));
    const heard = listen(await model.client("user", { storage }), "club");
    await sleep(1000);
    expect(heard.others[0]).toEqual({ kind: "reset", cursor: { seq: 0, epoch: 0 } });
    expect(heard.texts).toEqual(["kept", "new 0", "new 1"]);
  }));
