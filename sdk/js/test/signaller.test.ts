import { expect, test } from "vitest";
import { Grants } from "../src/access/grants.js";
import type { Link } from "../src/connection/link.js";
import { Signaller } from "../src/signals/signaller.js";

test("a leap of the device's clock leaves no trace in the stamps of signals", () => {
  const stamps: bigint[] = [];
  let leapMs = 3_600_000;
  const networkMs = () => performance.now() + leapMs;
  const primary = { welcomed: true, send: ({ value }: { value: { stamp: bigint } }) => stamps.push(value.stamp) };
  const grants = new Grants(String, networkMs, () => {});
  const uplink = { primary: primary as unknown as Link, grants, networkMs, steadyMs: (now: number) => now };
  const signaller = new Signaller(uplink);
  const start = Math.floor(performance.now());
  for (const now of [start, start + 1000]) {
    void signaller.add("club", Uint8Array.of(1), {});
    signaller.tick(now, true);
    leapMs = 0;
  }
  expect(stamps).toEqual([start, start + 1000].map((ms) => BigInt(ms) * 1000n));
});
