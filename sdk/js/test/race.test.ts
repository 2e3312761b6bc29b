import { isIP, Socket } from "node:net";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { raceAddresses } from "../src/platform/race.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** Each address answers after its round trip, or has no route, or stays silent. */
async function race(paths: Record<string, number | "no route" | "silent">, abortAtMs = 5000) {
  const [sockets, began, giveUp] = [new Map<Socket, string>(), Date.now(), new AbortController()];
  const connect = (address: string) => {
    const [socket, path] = [new Socket(), paths[address]];
    if (path === "no route") setTimeout(() => socket.emit("error", new Error(`no route to ${address}`)));
    if (typeof path === "number") setTimeout(() => socket.destroyed || socket.emit("connect"), path);
    if (path !== "no route") sockets.set(socket, address);
    return socket;
  };
  setTimeout(() => giveUp.abort(new Error("given up")), abortAtMs);
  const addresses = Object.keys(paths).map((address) => ({ address, family: isIP(address) }));
  const outcome = raceAddresses(addresses, connect, giveUp.signal).then(
    (winner) => `${sockets.get(winner)} at ${Date.now() - began}`,
    (error) => error.message,
  );
  await vi.runAllTimersAsync();
  return { outcome: await outcome, open: [...sockets.keys()].filter(({ destroyed }) => !destroyed).length };
}

test.each([
  [{ "192.0.2.1": 280, "2001:db8::1": "no route" }, "192.0.2.1 at 280"],
  [{ "2001:db8::1": "no route", "192.0.2.1": 280 }, "192.0.2.1 at 280"],
  [{ "192.0.2.1": 300, "192.0.2.2": "silent" }, "192.0.2.1 at 300"],
  [{ "2001:db8::1": "silent", "2001:db8::2": "silent", "192.0.2.1": 30 }, "192.0.2.1 at 280"],
] as const)("of %j a dial reaches %s, and keeps no other socket", async (paths, outcome) => {
  expect(await race(paths)).toEqual({ outcome, open: 1 });
});

test("a dial that fails names each cause, and one that is given up leaves nothing open", async () => {
  const outcome = "no route to 192.0.2.1; no route to 2001:db8::1";
  expect(await race({ "192.0.2.1": "no route", "2001:db8::1": "no route" })).toEqual({ outcome, open: 0 });
  expect(await race({ "192.0.2.1": "silent", "192.0.2.2": 10 }, 100)).toEqual({ outcome: "given up", open: 0 });
});
