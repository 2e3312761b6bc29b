import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import type { Ack, Send } from "../src/gen/wire_pb.js";
import { encodeFrame, FrameReader, type Outgoing } from "../src/protocol/frames.js";
import { Network } from "./support/network.js";

/** What a path does with a post that it keeps from its bridge, given an earlier post and that one's receipt. */
type Forgery = (post: Send, earlier: Send, receipt: Ack) => { up?: Send[]; down?: Outgoing };

const forgeries: Record<string, Forgery> = {
  unsigned: ({ attempt }, _, { id, savedBy }) => ({ down: { case: "ack", value: { attempt, id, savedBy } } }),
  replayed: ({ attempt }, _, receipt) => ({ down: { case: "ack", value: { ...receipt, attempt } } }),
  swapped: ({ attempt }, earlier) => ({ up: [{ ...earlier, attempt, dueMs: 0n }] }),
  // The post has expired when it comes, and the earlier one's ack is on its way under the same number.
  doubled: (post, earlier) => ({
    up: [
      { ...earlier, attempt: post.attempt, dueMs: 0n, wantsReceipt: false },
      { ...post, content: post.content && { ...post.content, expiresMs: 1n } },
    ],
  }),
};

let network: Network;

beforeAll(async () => {
  network = await Network.start({ shards: 1 });
}, 90_000);
afterAll(() => network.stop());

test.each(Object.entries(forgeries))("over ws:// a receipt that is %s saves no post", async (channel, forge) => {
  const path: { earlier?: Send; receipt?: Ack; forges: boolean; forged: number } = { forges: false, forged: 0 };
  class ForgingSocket extends WebSocket {
    private readonly frames = new FrameReader();

    constructor(url: string) {
      super(url);
      const answers = new FrameReader();
      this.on("message", (data: ArrayBuffer) => {
        for (const frame of answers.take(new Uint8Array(data))) {
          if (frame.case === "ack" && frame.value.id.length > 0) path.receipt ??= frame.value;
        }
      });
    }

    override send(data: Uint8Array): void {
      for (const frame of this.frames.take(data)) {
        if (frame.case === "send") path.earlier ??= frame.value;
        if (frame.case !== "send" || !path.forges || !path.earlier || !path.receipt) {
          super.send(encodeFrame(frame));
          continue;
        }
        path.forged++;
        const { up = [], down } = forge(frame.value, path.earlier, path.receipt);
        for (const value of up) super.send(encodeFrame({ case: "send", value }));
        if (down) setImmediate(() => this.emit("message", encodeFrame(down).buffer, true));
      }
    }
  }
  const client = await network.client(channel, { WebSocket: ForgingSocket });
  await (await client.send(channel, "earlier")).saved;
  path.forges = true;
  const post = await client.send(channel, "swallowed");
  await expect.poll(() => path.forged >= 2 || post.state === "saved").toBe(true);
  expect([await network.texts(channel), post.state === "saved"]).toEqual([["earlier"], false]);

  path.forges = false;
  await post.saved;
  expect(await network.texts(channel)).toEqual(["earlier", "swallowed"]);
});

// journal/bugs/ws-path-shortens-answers.md
test.fails("over ws:// a changed span hides no message", async () => {
  class ShorteningSocket extends WebSocket {
    private readonly frames = new FrameReader();

    override emit(event: string | symbol, ...data: unknown[]): boolean {
      if (event !== "message") return super.emit(event, ...data);
      for (const frame of this.frames.take(new Uint8Array(data[0] as ArrayBuffer))) {
        if (frame.case === "spans") for (const span of frame.value.spans) span.through = 0n;
        super.emit(event, encodeFrame(frame).buffer, true);
      }
      return true;
    }
  }
  const client = await network.client("shortened", { WebSocket: ShorteningSocket });
  await (await client.send("shortened", "hidden")).saved;
  const answer = await client.history("shortened", {}).catch(() => undefined);
  expect(answer?.messages).not.toEqual([]);
});
