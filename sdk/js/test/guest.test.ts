import { readFileSync } from "node:fs";
import { decodeJwt } from "jose";
import { expect, test } from "vitest";
import { Uplink, type UplinkUser } from "../src/connection/uplink.js";
import { Profile } from "../src/device/profile.js";
import { Writer } from "../src/device/writer.js";
import type { SocketClass } from "../src/index.js";
import { settle } from "../src/options.js";
import { NetworkMap } from "../src/protocol/netmap.js";
import { ModelSocket, Way } from "./model/socket.js";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

const SEED = "wss://seed.invalid";
const merges: { One: string; Other: string }[] = JSON.parse(
  readFileSync(new URL("../../../internal/proto/netmap/testdata/merges.json", import.meta.url), "utf8"),
);

test.each(merges)("a guest stays until it has the facts that only a whole map shows it to lack: %#", ({ One, Other }) =>
  inVirtualTime(0, async () => {
    let open = 0;
    const dial = (url: string) => {
      const socket = new ModelSocket(new Way(50, () => false), new Way(50, () => false));
      if (url !== SEED) socket.hangUp();
      else socket.give({ case: "challenge", value: { bridge: new Uint8Array(32) } });
      socket.far = {
        end: () => open--,
        async take(frame) {
          if (frame.case === "hello") {
            // The bridge has no fact that is newer than the client's newest.
            const [header = ""] = theirs.signed.split("\n");
            socket.give({ case: "map", value: header.replace("shardline-map", "shardline-news") });
            socket.give({ case: "welcome", value: { timeMs: BigInt(Date.now()) } });
          } else if (frame.case === "map") {
            const { map, reply } = await theirs.receive(frame.value);
            theirs = map;
            if (reply) socket.give({ case: "map", value: reply });
          }
        },
      };
      open++;
      return socket;
    };
    const WebSocket = new Proxy(ModelSocket, { construct: (_, [url]) => dial(url) }) as unknown as SocketClass;
    const network = One.split(" ")[2] ?? decodeJwt(One).iss ?? "";
    const settings = settle({ network, bridges: [SEED], grant: () => new Promise(() => {}), WebSocket });
    const profile = await Profile.load(new Writer(settings.storage), settings.network);
    profile.map = await NetworkMap.parse(One, settings.network);
    let theirs = await NetworkMap.parse(Other, settings.network);
    const { map: merged } = await theirs.receive(One);
    const uplink = new Uplink(settings, profile.identity, profile, {
      wake() {},
      sending: () => false,
      mapChanged() {},
    } as unknown as UplinkUser);
    for (let ticks = 0; ticks < 80; ticks++, await sleep(100)) uplink.tick(performance.now());
    await sleep(200);
    expect([uplink.map?.digest, open]).toEqual([merged.digest, 0]);
  }),
);

test.each([20, 600])("a healthy start over a round trip of %d ms reports no error", (rttMs) =>
  inVirtualTime(0, async () => {
    const stage = new Stage(rttMs);
    await stage.start();
    const errors = new Set<string | undefined>();
    for (; !stage.uplink?.primary?.welcomed; await sleep(1)) errors.add(stage.uplink?.error?.message);
    expect([...errors]).toEqual([undefined]);
  }),
);
