import type { LookupAddress } from "node:dns";
import { afterAll, expect, test, vi } from "vitest";
import { Deferred } from "../src/util/deferred.js";
import "../src/index-node.js";
import { WebSocketServer } from "ws";
import { defaults } from "../src/options.js";

const lookups: Deferred<LookupAddress[]>[] = [];
vi.mock("node:dns/promises", () => ({
  lookup() {
    lookups.push(new Deferred());
    return lookups.at(-1)?.promise;
  },
}));

const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
server.on("connection", (socket) => socket.send("challenge"));
await new Promise((resolve) => server.once("listening", resolve));
afterAll(() => server.close());

function dial(): Promise<string> {
  const socket = new (defaults.WebSocket as NonNullable<typeof defaults.WebSocket>)(
    `ws://localhost:${(server.address() as { port: number }).port}`,
  );
  return new Promise<string>((resolve) => {
    socket.addEventListener("message", () => resolve("answered"));
    socket.addEventListener("error", () => resolve("failed"));
  }).finally(() => socket.terminate?.());
}

test("dials share a name's lookup, and do with its last answer while the name server is silent or fails", async () => {
  const unknown = dial();
  await expect.poll(() => lookups, { timeout: 5000 }).toHaveLength(1);
  lookups[0]?.reject(new Error("no such name"));
  expect(await unknown).toBe("failed");

  const dials = [dial(), dial(), dial()];
  await expect.poll(() => lookups).toHaveLength(2);
  lookups[1]?.resolve([{ address: "127.0.0.1", family: 4 }]);
  expect(await Promise.all(dials)).toEqual(["answered", "answered", "answered"]);

  expect([await dial(), await dial(), lookups.length]).toEqual(["answered", "answered", 3]);
  const last = dial();
  lookups[2]?.reject(new Error("the name server failed"));
  expect(await last).toBe("answered");
});
