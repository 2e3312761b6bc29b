import { setTimeout as sleep } from "node:timers/promises";
import { afterEach, beforeEach, expect, test } from "vitest";
import { WebSocket } from "ws";
import { Code } from "../src/gen/wire_pb.js";
import type { Client } from "../src/index.js";
import { decodeFrames, encodeFrame, FrameReader } from "../src/protocol/frames.js";
import { Network } from "./support/network.js";
import { listen, say, textOf } from "./support/talk.js";

/** The limits of docs/promises.md: for coming back, and for a delivery. */
const BACK = { timeout: 3000 };
const ON_TIME = { timeout: 5000 };

let network: Network;
beforeEach(async () => {
  network = await Network.start();
});
afterEach(() => network.stop());

const hasStandby = (client: Client) => expect.poll(() => client.status.standby).toBeDefined();

/** Sockets whose upgrade request waits for `gate`, as a dial waits for a network that lets it through. */
function gated(gate: (socket: WebSocket) => Promise<unknown> | undefined) {
  return class extends WebSocket {
    constructor(url: string) {
      super(url, { finishRequest: (request, socket) => void Promise.resolve(gate(socket)).then(() => request.end()) });
    }
  };
}

test("without a grant no bridge is dialled, and the next grant connects at once", async () => {
  let [down, dials] = [false, 0];
  const grant = (key: string) => (down ? Promise.reject("it is down") : network.grant("lapsing", key, { seconds: 4 }));
  const client = await network.client("lapsing", { grant, WebSocket: gated(() => void dials++) });
  await hasStandby(client);
  [down, dials] = [true, 0];
  await expect.poll(() => client.status.state).toBe("connecting");
  await sleep(3000);
  expect(dials).toBe(0);
  expect(client.status.error?.message).toContain("it is down");
  down = false;
  await client.refreshGrant();
  await expect.poll(() => client.status.state, BACK).toBe("connected");
});

test("with its primary and standby frozen, a client takes the third seat", async () => {
  const client = await network.client("stranded");
  await hasStandby(client);
  const frozen = [client.status.bridge, client.status.standby];
  const third = network.bridges.find(({ name }) => !frozen.includes(name))?.name;
  for (const name of frozen) network.signal(name, "SIGSTOP");
  await expect
    .poll(() => client.status.bridge, ON_TIME)
    .toBe(third)
    .finally(() => frozen.map((name) => network.signal(name, "SIGCONT")));
});

test("a client is back in time after a cut that its old links and dials do not survive", async () => {
  let cut = false;
  const sockets: WebSocket[] = [];
  const Cuttable = gated((socket) => (cut ? new Promise(() => {}) : void sockets.push(socket)));
  const client = await network.client("traveller", { WebSocket: Cuttable });
  const heard = listen(client, "tunnel");
  await Promise.all([heard.ready, hasStandby(client)]);
  cut = true;
  for (const socket of sockets) socket.pause();
  await say(await network.client("talker"), "tunnel", ["missed"]);
  await sleep(6000);
  cut = false;
  await expect.poll(() => client.status.state, BACK).toBe("connected");
  await expect.poll(() => heard.texts).toEqual(["missed"]);
  for (const socket of sockets) socket.terminate();
});

test("where dials go one at a time, as in Firefox, a frozen bridge does not hold up the others", async () => {
  let [turn, frozen]: [Promise<unknown>, string?] = [Promise.resolve()];
  const OneAtATime = gated((socket) => {
    frozen ??= network.bridges.find(({ web }) => socket.url.startsWith(web))?.name;
    if (turn === first) network.signal(frozen, "SIGSTOP");
    const before = turn;
    const over = new Promise((resolve) => socket.once("open", resolve).once("close", resolve));
    turn = Promise.all([before, over]);
    return before;
  });
  const first = turn;
  const client = await network.client("fox", { WebSocket: OneAtATime });
  await expect
    .poll(() => client.status.state, { timeout: 7000 })
    .toBe("connected")
    .finally(() => network.signal(frozen, "SIGCONT"));
});

test("history that the primary cannot give comes from the standby, and a frozen standby does not hold it up", async () => {
  let failing: string | undefined;
  let refusals = 0;
  const Failing = class extends WebSocket {
    override send(data: Uint8Array): void {
      const [frame] = decodeFrames(data);
      if (frame?.case !== "read" || !failing || !this.url.startsWith(failing)) super.send(data);
      else {
        refusals++;
        const problem = { code: Code.UNAVAILABLE, detail: "no link to the home" };
        this.emit("message", encodeFrame({ case: "readEnd", value: { id: frame.value.id, problem } }), true);
      }
    }
  };
  const client = await network.client("reader", { WebSocket: Failing });
  await Promise.all([say(client, "far", ["found"]), hasStandby(client)]);
  failing = network.node(client.status.bridge).web;
  expect((await client.history("far")).messages.map(textOf)).toEqual(["found"]);
  const { standby } = client.status;
  await network.freeze(standby);
  refusals = 0;
  const page = client.history("far");
  await expect
    .poll(() => refusals, ON_TIME)
    .toBeGreaterThan(1)
    .finally(() => network.signal(standby, "SIGCONT"));
  expect((await page).messages.map(textOf)).toEqual(["found"]);
});

test("a span of another epoch than the map's confirms nothing", async () => {
  let [lagging, altered] = [true, 0];
  const Lagging = class extends WebSocket {
    private readonly reader = new FrameReader();

    override emit(event: string, ...rest: unknown[]): boolean {
      if (event !== "message") return super.emit(event, ...rest);
      for (const frame of this.reader.take(new Uint8Array(rest[0] as ArrayBuffer))) {
        if (lagging && frame.case === "spans") for (const span of frame.value.spans) span.epoch = ++altered;
        super.emit(event, encodeFrame(frame), true);
      }
      return true;
    }
  };
  const heard = listen(await network.client("doubter", { WebSocket: Lagging }), "forced");
  await expect.poll(() => altered, ON_TIME).toBeGreaterThan(1);
  expect(heard.others).toEqual([]);
  lagging = false;
  await expect.poll(() => heard.others).toEqual([{ kind: "caught-up" }]);
});
