import { expect, test } from "vitest";
import { Watchdog } from "../src/connection/watchdog.js";

const heardAt = (time: number) => ({ heardAt: time, flowedAt: -Infinity, pingedAt: 0, rttMs: 100, beatMs: 1600 });

test("a stale primary is left only for a fresher standby, and not twice in a row", () => {
  const watchdog = new Watchdog();
  expect(watchdog.shouldSwitch(heardAt(0), [], 0)).toBe(false);
  watchdog.staleHomes = [2];
  expect(watchdog.shouldSwitch(heardAt(0), [2], 0)).toBe(false);
  watchdog.standbyReported([3]);
  expect([watchdog.shouldSwitch(heardAt(0), [3], 0), watchdog.borrowedHomes]).toEqual([false, [2]]);
  expect(watchdog.shouldSwitch(heardAt(0), [], 0)).toBe(true);
  watchdog.gaveUp(0);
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
  watchdog.gaveUp(0);
  watchdog.staleHomes = [2];
  expect(watchdog.shouldSwitch(heardAt(100), [], 100)).toBe(true);
  watchdog.gaveUp(100);
  expect(watchdog.shouldSwitch(heardAt(2000), [], 2000)).toBe(true);
});

test("a ping that waits behind a large frame is overdue only once that has stopped coming", () => {
  const watchdog = new Watchdog();
  watchdog.ignoredSince = 0;
  const verdicts = (flowedAt: number) =>
    [1100, 1300, 5300].map((now) => watchdog.silent({ ...heardAt(now), flowedAt }, now));
  expect(verdicts(-Infinity)).toEqual([false, true, true]);
  expect(verdicts(4000)).toEqual([false, false, true]);
});

test("a primary is silent once it has missed a beat", () => {
  expect([1900, 2100].map((now) => new Watchdog().silent(heardAt(0), now))).toEqual([false, true]);
});

test.each([
  ["a client with traffic", 1600, 4000],
  ["an idle phone", 4200 - 10 * 70, 5000],
])("no word of load keeps %s on a broken path for too long", (_, beatMs, limitMs) => {
  const [rttMs, tickMs] = [70, 100];
  const primary = { ...heardAt(0), rttMs, beatMs };
  const watchdog = new Watchdog();
  watchdog.hadStandby = true;
  watchdog.noteSlack(60_000, false);
  let now = 0;
  for (; !watchdog.gone(primary, now); now += tickMs) {
    if (watchdog.suspect(primary, now - rttMs)) watchdog.standbyAnswered({ stayMs: 0, slackMs: 60_000 }, now);
    expect(now + 2 * rttMs).toBeLessThan(limitMs);
  }
  expect(now).toBeGreaterThan(beatMs);
});

test("a primary is suspected once it lacks a home that another seat may have", () => {
  const watchdog = new Watchdog();
  const verdicts = [[1, 2], [2]].map((everywhere) => {
    watchdog.primaryReported([1, 2], 0, everywhere);
    return [watchdog.newsless, watchdog.suspect(heardAt(0), 0)];
  });
  expect(verdicts).toEqual([
    [true, false],
    [true, true],
  ]);
});

test("a primary that has announced a queue is given that much longer, until its next beat", () => {
  const watchdog = new Watchdog();
  const verdicts = () => [2100, 3100].map((now) => watchdog.silent(heardAt(0), now));
  watchdog.noteSlack(1000, false);
  watchdog.noteSlack(0, true);
  expect(verdicts()).toEqual([false, true]);
  watchdog.noteSlack(0, false);
  expect(verdicts()).toEqual([true, true]);
});

test("a late answer of the standby gives the primary all its time", () => {
  const verdicts = (late: boolean) => {
    const watchdog = new Watchdog();
    watchdog.standbyAnswered({ stayMs: 0, slackMs: 0 }, 2900, late);
    return [3000, 3500].map((now) => watchdog.gone(heardAt(0), now));
  };
  expect([verdicts(false), verdicts(true)]).toEqual([
    [true, true],
    [false, true],
  ]);
});
