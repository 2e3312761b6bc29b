import { expect, test } from "vitest";
import type { Content } from "../src/gen/wire_pb.js";
import { type ChannelEvent, MemoryStorage } from "../src/index.js";
import { SALT_BYTES } from "../src/limits.js";
import { Model } from "./model/model.js";
import { sleep } from "./support/one-fault.js";
import { listen, textOf } from "./support/talk.js";

const LATER_KIND: number = 40;

/** Saves a post for each letter, and a record of a later kind for each dot. */
function save(model: Model, log: string): void {
  for (const letter of log) {
    const blank = { salt: new Uint8Array(SALT_BYTES), payload: new Uint8Array(3) };
    if (letter === ".") model.save({ kind: LATER_KIND, channel: "club", key: `${Math.random()}`, ...blank } as Content);
    else model.post("club", letter);
  }
}

test("a subscription skips a later kind, and its stored cursor moves over it", () =>
  Model.play({}, async (model) => {
    const [storage, events] = [new MemoryStorage(), [] as ChannelEvent[]];
    save(model, ".a..b");
    const client = await model.client("ada", { storage });
    await client.subscribe("club", (event) => events.push(event), { start: "beginning" }).ready;
    for (const live of ["", ".", "c", ".."]) await sleep(500).then(() => save(model, live));
    await sleep(500);
    const batches = events.flatMap((event) => (event.kind === "messages" ? event.messages.map(textOf).join("") : []));
    expect(batches).toEqual(["ab", "c"]);
    await client.close();

    // Only a cursor that has passed the last two records has lost nothing to retention.
    model.log("club").gone = 9;
    save(model, ".d");
    const again = await model.client("ada", { storage });
    const heard = listen(again, "club");
    await sleep(1000);
    expect([heard.texts, heard.others]).toEqual([["d"], [{ kind: "caught-up" }]]);
    expect((await again.stored("club", 3)).map(textOf)).toEqual(["b", "c", "d"]);
  }));

test.each([
  { from: "newest", limit: 1, texts: "d", more: true },
  { from: "newest", limit: 3, texts: "bcd", more: true },
  { from: "newest", limit: 5, texts: "abcd", more: false },
  { from: "oldest", limit: 2, texts: "ab", more: true },
  { from: "oldest", limit: 5, texts: "abcd", more: false },
] as const)("a history of the $from $limit counts no later kind", ({ from, limit, texts, more }) =>
  Model.play({}, async (model) => {
    save(model, "...a..bc.d....");
    const page = await (await model.client("ada")).history("club", { from, limit });
    expect([page.messages.map(textOf).join(""), page.more, page.head.seq]).toEqual([texts, more, 14]);
  }),
);
