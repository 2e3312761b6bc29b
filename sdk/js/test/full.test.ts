import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { Role } from "../src/gen/wire_pb.js";
import type { Client } from "../src/index.js";
import { decodeFrames, FrameReader } from "../src/protocol/frames.js";
import { Network } from "./support/network.js";
import { listen, say } from "./support/talk.js";

const [PEERS, LINKS, SPARE_LINKS] = [16, 8, 7];
/** A bridge's hint to a standby for which it has no spare link. */
const STANDBY_WAIT_MS = 30_000;

const connected = (client: Client) => expect.poll(() => client.status.state).toBe("connected");

test("a client that full bridges refused a standby gets one when its bridge falls silent", async () => {
  const network = await Network.start({ shards: 1, peers: 0 });
  onTestFinished(() => network.stop());
  await network.command("network", "set", `--shard-peers=${PEERS}`, `--bridge-links=${LINKS}`);
  const talker = await network.client("talker");
  for (let others = 2; others < PEERS; others++) await connected(await network.client(`other-${others}`));
  for (const { name } of network.bridges)
    await expect.poll(() => network.links(name)).toBeGreaterThanOrEqual(SPARE_LINKS);

  const sockets: WebSocket[] = [];
  const refusers = new Set<string>();
  let silent = false;
  const Watched = class extends WebSocket {
    constructor(url: string) {
      super(url);
      sockets.push(this);
      const reader = new FrameReader();
      this.on("message", (data: ArrayBuffer) => {
        for (const frame of reader.take(new Uint8Array(data)))
          if (frame.case === "goodbye" && frame.value.retryMs >= STANDBY_WAIT_MS) refusers.add(url);
      });
    }

    /** A standby that is dialled beside a slow first bridge would be urgent already. */
    override send(data: Uint8Array): void {
      const [frame] = decodeFrames(data);
      if (!silent && frame?.case === "hello" && frame.value.urgent) this.close();
      else super.send(data);
    }
  };
  const client = await network.client("late", { WebSocket: Watched });
  const heard = listen(client, "club");
  await heard.ready;
  await expect.poll(() => refusers.size).toBe(2);
  const [{ bridge, standby }, states] = [client.status, new Set<string>()];
  expect(standby).toBeUndefined();

  client.on("status", ({ state }) => states.add(state));
  silent = true;
  for (const socket of sockets) if (socket.url.startsWith(network.node(bridge).web)) socket.pause();
  await say(talker, "club", ["in time"]);
  await expect.poll(() => heard.texts, { timeout: 5000 }).toEqual(["in time"]);
  expect(client.status.bridge).not.toBe(bridge);
  expect(states).not.toContain("connecting");
  for (const socket of sockets) socket.resume();
});

test("a client whose first welcome was slow keeps its place in a full shard when it fails over", async () => {
  const network = await Network.start({ shards: 1, peers: 0 });
  onTestFinished(() => network.stop());
  await network.command("network", "set", "--shard-peers=3");

  let first: WebSocket | undefined;
  const SlowlyWelcomed = class extends WebSocket {
    /** The first welcome, with its pass, is held back until a second bridge has been greeted. */
    override send(data: Uint8Array): void {
      const [frame] = decodeFrames(data);
      const role = frame?.case === "hello" ? frame.value.role : undefined;
      if (role === Role.PRIMARY && !first) {
        first = this;
        this.pause();
      }
      if (role === Role.STANDBY) first?.resume();
      super.send(data);
    }
  };
  const client = await network.client("late", { WebSocket: SlowlyWelcomed });
  const heard = listen(client, "club");
  await heard.ready;
  const talker = await network.client("talker");
  await connected(talker);
  await connected(await network.client("other"));
  await expect.poll(() => client.status.standby).toBeDefined();

  const { standby } = client.status;
  first?.pause();
  await say(talker, "club", ["in time"]);
  await expect.poll(() => heard.texts, { timeout: 5000 }).toEqual(["in time"]);
  expect(client.status.bridge).toBe(standby);
});
