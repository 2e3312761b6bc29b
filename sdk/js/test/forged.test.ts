import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { encodeFrame, FrameReader } from "../src/protocol/frames.js";
import { ID_BYTES } from "../src/protocol/id.js";
import { Network } from "./support/network.js";

/** A path that keeps each post from its bridge, and answers in the bridge's name. */
class ForgingSocket extends WebSocket {
  private readonly frames = new FrameReader();

  override send(data: Uint8Array): void {
    for (const frame of this.frames.take(data)) {
      if (frame.case !== "send") {
        super.send(encodeFrame(frame));
        continue;
      }
      const id = new Uint8Array(ID_BYTES).fill(1);
      const ack = encodeFrame({
        case: "ack",
        value: { attempt: frame.value.attempt, id, savedBy: ["bridge-0", "bridge-1"] },
      });
      setImmediate(() => this.emit("message", ack.slice().buffer, true));
    }
  }
}

let network: Network;
let saved = false;
let history: string[];

beforeAll(async () => {
  network = await Network.start({ shards: 1 });
  const client = await network.client("ada", { WebSocket: ForgingSocket });
  saved = await client.send("talk", "swallowed").then(
    () => true,
    () => false,
  );
  history = await network.texts("talk");
}, 90_000);
afterAll(() => network.stop());

test("a post that the path has swallowed is in no history", () => {
  expect(history).toEqual([]);
});

// A known issue: see journal/bugs/K18.md.
test.fails("over ws:// a post that the path has swallowed is not reported saved", () => {
  expect(saved).toBe(false);
});
