import { deflateRawSync } from "node:zlib";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { inflate } from "../src/protocol/inflate.js";
import { utf8 } from "../src/util/bytes.js";
import { Network } from "./support/network.js";
import { numbered, say, textOf } from "./support/talk.js";

test("a page inflates to its stated size, and to no other", () => {
  const records = utf8(numbered("line", 5000).join());
  const [deflated, bomb] = [deflateRawSync(records), deflateRawSync(new Uint8Array(64 << 20))];
  expect(inflate(deflated, records.length)).toEqual(records);
  for (const [bytes, size] of [
    [deflated, records.length - 1],
    [deflated, records.length + 1],
    [deflated.subarray(0, -10), records.length],
    [records, records.length],
    [bomb, 1 << 20],
    [bomb, 64 << 20],
  ] as const) {
    expect(() => inflate(bytes, size)).toThrow("garbled");
  }
});

test("a long history comes compressed, and without what was deleted since", async () => {
  const network = await Network.start({ peers: 0 });
  onTestFinished(() => network.stop());
  let received = 0;
  class Counted extends WebSocket {
    constructor(url: string) {
      super(url);
      this.on("message", (data: ArrayBuffer) => {
        received += data.byteLength;
      });
    }
  }
  const [author, reader] = [await network.client("author"), await network.client("reader", { WebSocket: Counted })];
  const texts = numbered("and so on, ".repeat(100), 256);
  const [first] = await say(author, "club", texts);
  const read = async () => (await reader.history("club", { from: "oldest", limit: 256 })).messages.map(textOf);
  expect(await read()).toEqual(texts);
  expect(received).toBeLessThan(texts.join().length / 5);
  await (await author.delete("club", first?.id ?? "")).saved;
  expect(await read()).toEqual(["", ...texts.slice(1)]);
});
