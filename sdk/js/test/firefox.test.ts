import { expect, test, vi } from "vitest";
import { probing } from "../src/connection/firefox.js";
import type { SocketClass } from "../src/connection/link.js";
import { sleep } from "./support/one-fault.js";

async function byLeaps<T>(scene: () => Promise<T>): Promise<T> {
  vi.useFakeTimers({ toFake: ["performance", "setTimeout"] });
  const [result] = await Promise.all([scene(), vi.advanceTimersByTimeAsync(1_000_000)]).finally(vi.useRealTimers);
  return result;
}

/** Dials one bridge as a client does, through Firefox's back-off. Returns how long after the outage it is heard. */
function backAfter(outageMs: number, probes: "pass" | "fail" | "none"): Promise<number> {
  return byLeaps(async () => {
    const endsAt = performance.now() + outageMs;
    let failure = { at: -Infinity, delayMs: 0 };
    const Firefox = class extends EventTarget {
      constructor() {
        super();
        setTimeout(() => this.connect(), Math.max(failure.at + failure.delayMs - performance.now(), 0));
      }

      connect() {
        const now = performance.now();
        if (now >= endsAt) return this.dispatchEvent(new MessageEvent("message", { data: "" }));
        const remembered = now < failure.at + failure.delayMs + 60_000;
        failure = { at: now, delayMs: remembered ? Math.min(1.5 * failure.delayMs, 60_000) : 400 };
        return this.dispatchEvent(new Event("close"));
      }
    } as unknown as SocketClass;
    const request = async () =>
      probes === "pass" && performance.now() >= endsAt ? new Response() : Promise.reject(new TypeError("no network"));
    const WebSocket = probes === "none" ? Firefox : probing(Firefox, request);
    for (; ; await sleep(1000)) {
      const heard = await new Promise((resolve) => {
        const socket = new WebSocket("wss://bridge.invalid");
        socket.addEventListener("message", () => resolve(true));
        for (const end of ["close", "error"] as const) socket.addEventListener(end, () => resolve(false));
      });
      if (heard) return performance.now() - endsAt;
    }
  });
}

async function slowest(probes: Parameters<typeof backAfter>[1]): Promise<number> {
  const waits = [];
  for (let outageMs = 500; outageMs < 400_000; outageMs *= 1.1) waits.push(await backAfter(outageMs, probes));
  return Math.max(...waits);
}

test("in Firefox a client is back within 3 s of an outage that refuses its dials", async () => {
  expect(await slowest("none")).toBeGreaterThan(20_000);
  expect(await slowest("pass")).toBeLessThanOrEqual(3000);
});

test("where no probe passes, Firefox still dials in each minute or so", async () => {
  expect(await slowest("fail")).toBeLessThanOrEqual(66_000);
});
