import { UnsecuredJWT } from "jose";
import { expect, onTestFinished, test, vi } from "vitest";
import { Grants } from "../src/access/grants.js";

test("a backend that caches each grant until its end is asked again at that end", async () => {
  vi.useFakeTimers({ now: 0 });
  onTestFinished(() => void vi.useRealTimers());
  const lifeMs = 120_000;
  const cached = () => {
    const iat = (Date.now() - (Date.now() % lifeMs)) / 1000;
    return new UnsecuredJWT({ iat, exp: iat + lifeMs / 1000 }).encode();
  };
  const lapses: number[] = [];
  const grants = new Grants(cached, Date.now, ({ issuedMs }) => lapses.push(Date.now() - issuedMs));
  while (Date.now() < 9.5 * lifeMs) {
    grants.tick(performance.now());
    await vi.advanceTimersByTimeAsync(100);
  }
  expect(lapses).toHaveLength(10);
  expect(Math.max(...lapses)).toBeLessThanOrEqual(100);
  expect(grants.calls).toBeLessThan(200);
});
