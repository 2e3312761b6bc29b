import { expect, test } from "vitest";
import { Watchdog } from "../src/watchdog.js";

const heardAt = (time: number) => ({ heardAt: time, pingedAt: 0, rttMs: 100 });

test("a stale primary is left only for a fresher standby, and not twice in a row", () => {
  const watchdog = new Watchdog();
  expect(watchdog.shouldSwitch(heardAt(0), [], 0)).toBe(false);
  watchdog.staleHomes = [2];
  expect(watchdog.shouldSwitch(heardAt(0), [2], 0)).toBe(false);
  expect(watchdog.shouldSwitch(heardAt(0), [3], 0)).toBe(true);
  watchdog.gaveUp(0, false);
  expect([1000, 6000].map((now) => watchdog.shouldSwitch(heardAt(now), [], now))).toEqual([false, true]);
});

test("a home that is stale everywhere does not keep a client on a primary that has lost the others too", () => {
  const watchdog = new Watchdog();
  watchdog.staleHomes = [1, 2];
  expect(watchdog.shouldSwitch(heardAt(0), [1, 2], 0)).toBe(false);
  expect(watchdog.shouldSwitch(heardAt(0), [2], 0)).toBe(true);
});

test("a new primary that turns out stale is left in time", () => {
  const watchdog = new Watchdog();
  watchdog.gaveUp(0, false);
  watchdog.staleHomes = [2];
  expect(watchdog.shouldSwitch(heardAt(100), [], 100)).toBe(true);
  watchdog.gaveUp(100, false);
  expect(watchdog.shouldSwitch(heardAt(2000), [], 2000)).toBe(true);
});

test("patience with silence grows when reads are cut off, until one finishes", () => {
  const watchdog = new Watchdog();
  const verdicts = () => [1300, 1500, 2800].map((now) => watchdog.silent(heardAt(0), now));
  expect(verdicts()).toEqual([false, true, true]);
  watchdog.gaveUp(0, true);
  expect(verdicts()).toEqual([false, false, true]);
  watchdog.readsDone();
  expect(verdicts()).toEqual([false, true, true]);
});
