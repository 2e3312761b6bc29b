import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import type { Ack, Send } from "../src/gen/wire_pb.js";
import { encodeFrame, FrameReader, type Outgoing } from "../src/protocol/frames.js";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { Network } from "./support/network.js";
import { sleep } from "./support/one-fault.js";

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

/** Reaches the local bridges under any host name, and notes each URL that it is given. */
function socketNoting(dialled: string[]) {
  return class extends WebSocket {
    constructor(url: string) {
      dialled.push(url);
      super(`ws://127.0.0.1:${new URL(url).port}`);
    }
  };
}

const refusal = { code: "invalid", message: expect.stringMatching(/ws:\/\/.*path.*trustedNetwork/) };

test.each([
  "ws://bridge.invalid",
  "ws://192.0.2.1:7402",
  "ws://[2001:db8::1]",
  "ws://localhost.invalid",
  "ws://127.0.0.1.invalid",
  "ws://localhost:1@bridge.invalid",
])("%s is refused, since its path could change an answer", async (url) => {
  const dialled: string[] = [];
  const options = { bridges: [...network.urls, url], WebSocket: socketNoting(dialled) };
  await expect(network.client("wary", options)).rejects.toMatchObject(refusal);
  expect(dialled).toEqual([]);
});

test.each([
  ["ws://localhost", false],
  ["ws://127.8.9.10", false],
  ["ws://[::1]", false],
  ["wss://bridge.invalid", false],
  ["ws://bridge.invalid", true],
])("%s is dialled where trustedNetwork is %s", async (url, trustedNetwork) => {
  const bridges = network.urls.map((own) => own.replace("ws://127.0.0.1", url));
  const client = await network.client("local", { bridges, trustedNetwork, WebSocket: socketNoting([]) });
  await expect.poll(() => client.status.state).toBe("connected");
});

test.each([false, true])("the map's ws:// URLs are dialled only on a trusted network: %s", (trustedNetwork) =>
  inVirtualTime(0, async () => {
    const stage = Object.assign(new Stage(), { trustedNetwork });
    await stage.start();
    await sleep(10_000);
    const { primary, error } = stage.uplink ?? {};
    if (trustedNetwork) expect(primary?.welcomed).toBe(true);
    else expect([primary, error]).toMatchObject([undefined, refusal]);
  }),
);
