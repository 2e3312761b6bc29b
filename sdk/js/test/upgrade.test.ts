import { cp, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { Client, type Socket } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { textOf } from "./support/talk.js";

const NETWORK = "up31410Y1IJBlm5CtfmRzSfJjX-kLp1g4vZwpkDG_H8";
const IDENTITY = "HXZo5AbiMGMBPnDWUTUZgka5jJIC8E8aYokoF5Qjv0U";

/** The folder's map names the ports of a network that is gone, so nothing may be dialled. */
class NoSocket implements Socket {
  binaryType = "";
  addEventListener() {}
  send() {}
  close() {}
}

test("a device of release 0.1.0 keeps its key, messages and posts, and then belongs to its user", async () => {
  const dir = await mkdtemp(join(tmpdir(), "shardline-js-"));
  onTestFinished(() => rm(dir, { recursive: true }));
  await cp(new URL("data/device-0.1.0", import.meta.url), dir, { recursive: true });
  const options = { network: NETWORK, bridges: ["wss://bridge.invalid"], grant: () => "", WebSocket: NoSocket };
  const open = async (user: string) => Client.open({ ...options, user, storage: await FileStorage.open(dir) });
  for (const outbox of [["k"], ["k", "new"]]) {
    const client = await open("alice");
    expect(client.status.unclaimed).toBe(outbox.length === 1 ? 1 : undefined);
    await client.claim();
    expect([client.identity, client.outbox.map(({ key }) => key)]).toEqual([IDENTITY, outbox]);
    expect((await client.stored("club")).map(textOf)).toEqual(["one", "two"]);
    await client.send("club", "after the upgrade", { key: "new" });
    await client.close();
  }
  await expect(open("bob")).rejects.toMatchObject({ code: "incompatible" });
});
