import { afterEach, beforeEach, expect, test } from "vitest";
import { WebSocket } from "ws";
import { Code } from "../src/gen/wire_pb.js";
import type { Progress } from "../src/index.js";
import { encodeFrame, FrameReader, type Incoming, type Outgoing } from "../src/protocol/frames.js";
import { utf8 } from "../src/util/bytes.js";
import { Network } from "./support/network.js";
import { listen, numbered, say } from "./support/talk.js";

let network: Network;
beforeEach(async () => {
  network = await Network.start();
});
afterEach(() => network.stop());

/** Notes what the client sends, and may change or drop any frame. Dials wait while it is cut. */
function tap() {
  const line = {
    sent: [] as Incoming[],
    sockets: [] as WebSocket[],
    open: Promise.resolve(),
    up: (frame: Incoming): Outgoing | undefined => frame,
    down: (frame: Incoming): Outgoing | undefined => frame,
    kinds: () => line.sent.map((frame) => frame.case),
    cut() {
      const { promise, resolve } = deferred();
      line.open = promise;
      for (const socket of line.sockets.splice(0)) socket.terminate();
      line.sent = [];
      return resolve;
    },
  };
  class Tapped extends WebSocket {
    private readonly readers = [new FrameReader(), new FrameReader()] as const;

    constructor(url: string) {
      super(url, { finishRequest: (request) => void line.open.then(() => request.end()) });
      line.sockets.push(this);
    }

    override send(data: Uint8Array): void {
      for (const frame of this.readers[0].take(data)) {
        line.sent.push(frame);
        const changed = line.up(frame);
        if (changed) super.send(encodeFrame(changed));
      }
    }

    override emit(event: string, ...rest: unknown[]): boolean {
      if (event !== "message") return super.emit(event, ...rest);
      for (const frame of this.readers[1].take(new Uint8Array(rest[0] as ArrayBuffer))) {
        const changed = line.down(frame);
        if (changed) super.emit(event, encodeFrame(changed), true);
      }
      return true;
    }
  }
  return { line, Tapped };
}

function deferred() {
  let resolve = () => {};
  const promise = new Promise<void>((done) => {
    resolve = done;
  });
  return { promise, resolve };
}

/** A reader of a busy and a quiet channel, whose bridge is the only one that it can reach. */
async function settle() {
  const [{ line, Tapped }, talker] = [tap(), await network.client("talker")];
  await say(talker, "quiet", ["long ago"]);
  let home: string | undefined;
  class Homely extends Tapped {
    constructor(url: string) {
      super(url);
      if (home && !url.startsWith(home)) queueMicrotask(() => this.terminate());
    }
  }
  const client = await network.client("returner", { WebSocket: Homely });
  const [busy, quiet] = [listen(client, "busy"), listen(client, "quiet")];
  await Promise.all([busy.ready, quiet.ready]);
  await say(talker, "busy", ["before"]);
  await expect.poll(() => [busy.texts, quiet.others]).toEqual([["before"], [{ kind: "caught-up" }]]);
  home = network.node(client.status.bridge).web;
  const caughtUp = () => [busy, quiet].map(({ others }) => others.filter(({ kind }) => kind === "caught-up").length);
  const comeBack = async (meanwhile?: () => Promise<unknown>) => {
    const [heal, before] = [line.cut(), caughtUp()];
    await expect.poll(() => client.status.state).toBe("connecting");
    await Promise.all([say(talker, "busy", numbered("missed", 3, busy.texts.length - 1)), meanwhile?.()]);
    heal();
    await expect.poll(caughtUp).toEqual(before.map((count) => count + 1));
  };
  return { line, client, busy, quiet, comeBack };
}

test("a client that returns proves its key by its token, and needs no read for what it has missed", async () => {
  const { line, busy, quiet, comeBack } = await settle();
  line.up = (frame) => (frame.case === "proof" ? { ...frame, value: { ...frame.value, signature: utf8("") } } : frame);
  // A home that is slow to give its word leaves the places to a read.
  let returns = 0;
  do {
    await comeBack();
  } while (++returns < 10 && line.kinds().includes("read"));
  expect(line.kinds()).not.toContain("read");
  expect([busy.texts, quiet.texts]).toEqual([["before", ...numbered("missed", 3 * returns)], []]);
});

test.each<[string, (frame: Incoming) => Outgoing | undefined]>([
  [
    "an older bridge confirms no joins",
    (frame) => (frame.case === "challenge" ? { ...frame, value: { ...frame.value, confirms: false } } : frame),
  ],
  ["its join gets no answer", (frame) => (frame.case === "confirmed" ? undefined : frame)],
  [
    "its places are confirmed in another epoch",
    (frame) => {
      if (frame.case === "confirmed") for (const place of frame.value.places) place.epoch++;
      return frame;
    },
  ],
])("a client that returns reads if %s", async (_, down) => {
  const { line, busy, comeBack } = await settle();
  line.down = down;
  await comeBack();
  expect(line.kinds()).toContain("read");
  expect(busy.texts).toEqual(["before", ...numbered("missed", 3)]);
});

test.each<[string, (frame: Incoming) => Outgoing | undefined]>([
  ["confirmed", (frame) => frame],
  ["not answered", (frame) => (frame.case === "confirmed" ? undefined : frame)],
])("what a join brings counts as one catch-up, if the join is %s", async (_, down) => {
  const { line, client, busy, comeBack } = await settle();
  const reports: (Progress & { handled: number })[] = [];
  client.on("progress", (progress) => reports.push({ ...progress, handled: busy.texts.length - 1 }));
  line.down = down;
  await comeBack();
  await expect
    .poll(() => reports.filter(({ done, total }) => done === total))
    .toEqual([{ done: 3, total: 3, handled: 3 }]);
  expect(reports[0]).toMatchObject({ done: 0, handled: 0 });
});

test("a client that returns sends a waiting post ahead of the Welcome", async () => {
  const { line, client } = await settle();
  const heal = line.cut();
  await expect.poll(() => client.status.state).toBe("connecting");
  await client.send("outbox", "waiting");
  line.down = (frame) => (frame.case === "challenge" ? frame : undefined);
  heal();
  await expect.poll(() => network.texts("outbox")).toEqual(["waiting"]);
  expect(client.status.state).toBe("connecting");
});

test("a client knows that a post which went with a refused Hello is not saved", async () => {
  const { line, client } = await settle();
  const heal = line.cut();
  await expect.poll(() => client.status.state).toBe("connecting");
  const post = await client.send("outbox", "refused");
  line.up = (frame) => (frame.case === "hello" ? { ...frame, value: { ...frame.value, shard: 99 } } : frame);
  line.down = (frame) => {
    // No second link must put it in doubt again.
    if (frame.case === "goodbye" && frame.value.code === Code.WRONG_SHARD && line.kinds().includes("send")) {
      line.open = deferred().promise;
      refused = true;
    }
    return frame;
  };
  let refused = false;
  heal();
  await expect.poll(() => refused).toBe(true);
  expect(await client.cancel(post)).toBe("cancelled");
});
