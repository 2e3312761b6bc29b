import { KeyObject, sign, verify } from "node:crypto";
import { setImmediate } from "node:timers/promises";
import { vi } from "vitest";
import { loadSha256 } from "../../src/protocol/sha256.js";
import { seeded } from "../support/talk.js";

const CLOCKS = ["Date", "performance", "setTimeout", "clearTimeout", "setInterval", "clearInterval"] as const;

await loadSha256();

/** Plays a scene on a clock that moves only when all work is done, so that one seed always gives the same times. */
export async function inVirtualTime<T>(seed: number, scene: () => Promise<T>): Promise<T> {
  const random = seeded(seed);
  const bytes = (data: BufferSource) => data as Uint8Array;
  vi.useFakeTimers({ now: 1_800_000_000_000, toFake: [...CLOCKS] });
  // WebCrypto answers from another thread, at a time of its own.
  const mocks = [
    vi.spyOn(crypto.subtle, "sign").mockImplementation(async (_, key, data) => {
      return new Uint8Array(sign(null, bytes(data), KeyObject.from(key))).buffer;
    }),
    vi.spyOn(crypto.subtle, "verify").mockImplementation(async (_, key, signature, data) => {
      return verify(null, bytes(data), KeyObject.from(key), bytes(signature));
    }),
    vi.spyOn(crypto, "getRandomValues").mockImplementation((array) => {
      return (array as Uint8Array).map(() => random() * 256) as typeof array;
    }),
    vi.spyOn(Math, "random").mockImplementation(random),
  ];
  try {
    let over = false;
    const played = scene().finally(() => {
      over = true;
    });
    played.catch(() => {});
    for (; !over; await setImmediate()) vi.advanceTimersByTime(1);
    return await played;
  } finally {
    vi.useRealTimers();
    for (const mock of mocks) mock.mockRestore();
  }
}
