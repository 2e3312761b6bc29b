import { expect, test } from "vitest";
import { Dialler, isOpenShortcut, type Need } from "../src/connection/dialler.js";
import type { Target } from "../src/connection/link.js";
import type { NetworkMap } from "../src/protocol/netmap.js";
import type { PublicKey } from "../src/protocol/public-key.js";
import { seeded } from "./support/talk.js";

const TICK_MS = 100;
const SEEDS = Array.from({ length: 200 }, (_, seed) => seed);
const key = { text: "key" } as PublicKey;
const seats = ["a", "b", "c"].map((name) => ({ name, key, url: `ws://${name}` }));
const map = { placement: () => [0], seats: () => seats, bridges: seats, credentials: [] } as unknown as NetworkMap;

/** What becomes of a dial: refused at once, or answered at some time. */
type Bridges = (url: string, dialledAt: number) => "refused" | number;

/** How long a browser holds a dial back, by the dials that have failed or are open. It connects to an address one at a time. */
type Browser = (unanswered: number, random: () => number) => number;
const chromium: Browser = (unanswered, random) => (1000 + 4000 * random()) * 2 ** Math.min(unanswered - 16, 0);
const firefox: Browser = () => 0;

interface Kind {
  need?: Need;
  /** A client with a post dials that port too. A firewall may drop those dials, or refuse them. */
  sendersPort?: "open" | "dropped" | "refused";
}

/** Drives a dialler as the uplink does, until a seat answers. */
function connect(
  seed: number,
  bridges: Bridges,
  { browser, need = "post", sendersPort, layout = map }: Kind & { browser?: Browser; layout?: typeof map } = {},
) {
  const random = seeded(seed);
  const dialler = new Dialler(["ws://a", "ws://b", "ws://c"], key, [], undefined, random, browser === firefox);
  dialler.useMap(layout);
  dialler.need = need;
  for (const { name } of seats) dialler.sendersPorts.set(name, 7400);
  const shortcuts = { open: bridges, dropped: () => Infinity, refused: () => "refused" as const }[
    sendersPort ?? "open"
  ];
  let links: (Parameters<Dialler["stuck"]>[0] & { heldUntil: number; leftAt?: number })[] = [];
  let dials = 0;
  const dial = (now: number, target?: Target) => {
    if (!target) return;
    const wait = browser ? { heldUntil: now + browser(dials, random) } : { heldUntil: now, leftAt: now };
    const link = { target, dialledAt: now, heardAt: now, proved: false, welcomed: false, ...wait };
    dialler.dialled(link, links);
    links = [...links, link];
    dials++;
  };
  for (let now = 0; now < 600_000; now += TICK_MS) {
    for (const link of links) {
      const locked = links.some(({ target, leftAt }) => target.url === link.target.url && leftAt !== undefined);
      if (now >= link.heldUntil && !locked) link.leftAt ??= now;
      const port = isOpenShortcut(link) ? shortcuts : bridges;
      const fate = link.leftAt === undefined ? Infinity : port(link.target.url, link.leftAt);
      const answered = fate !== "refused" && fate <= now;
      if (answered && link.target.key) return { now, dials, dialler };
      if (answered) dialler.leaveLoneSeat();
      if (answered || fate === "refused" || dialler.stuck(link, now) || now - link.dialledAt > 11_300) {
        links = links.filter((other) => other !== link);
        dialler.ended(Object.assign(link, { proved: answered, welcomed: answered }), now, 0);
      }
    }
    dial(now, dialler.next(now, links, false));
    if (sendersPort) dial(now, dialler.nextShortcut(now, links));
  }
  throw new Error(`seed ${seed} never connected`);
}

/** An outage of one to five minutes. */
const endOf = (seed: number) => 60_000 + seed * 1237;

/** TCP repeats a lost SYN after 1, 3 and 7 s. */
const throughCut = (dialledAt: number, end: number) =>
  [0, 1000, 3000, 7000].map((wait) => dialledAt + wait).find((at) => at >= end) ?? Infinity;

const CLIENTS: { need: Need }[] = [{ need: "post" }, { need: "failover" }, { need: "return" }];

test.each(CLIENTS)(
  "after a long outage a client that dials for a $need is back within 3 s, though one seat stays dead",
  (kind) => {
    for (const seed of SEEDS) {
      const end = endOf(seed);
      const { now, dials } = connect(seed, (url, at) => (at < end || url === "ws://a" ? "refused" : at), kind);
      expect(now - end).toBeLessThan(3000);
      expect(dials / (end / 1000)).toBeLessThan(2.2);
    }
  },
);

test.each(CLIENTS)(
  "after a long cut a client that dials for a $need is back within 3 s, though one seat stays frozen",
  (kind) => {
    for (const seed of SEEDS) {
      const end = endOf(seed);
      const { now, dials } = connect(seed, (url, at) => (url === "ws://a" ? Infinity : throughCut(at, end)), kind);
      expect(now - end).toBeLessThan(3000);
      expect(dials / (end / 1000)).toBeLessThan(1.3);
    }
  },
);

test.each(CLIENTS)("a client that dials for a $need in a cut is back within 3 s of its end", ({ need }) => {
  for (const seed of SEEDS) {
    const end = 100 + seed * 130;
    const besideFrozen: Bridges = (url, at) => (url === "ws://a" ? Infinity : throughCut(at, end));
    const atNewAddress: Bridges = (_, at) => (at < end ? Infinity : at);
    for (const browser of [undefined, chromium, firefox]) {
      expect(connect(seed, besideFrozen, { need, browser }).now - end).toBeLessThanOrEqual(3000);
    }
    expect(connect(seed, atNewAddress, { need }).now - end).toBeLessThanOrEqual(3000);
  }
});

/** The share of 1,000 outages after which the client takes over 3 s to be back. */
function shareLate(
  kind: Kind & { browser: Browser },
  fate: (at: number, end: number) => "refused" | number,
  dead = "",
): number {
  const late = Array.from({ length: 1000 }).filter((_, seed) => {
    const end = 20_000 + seed * 41;
    const { now } = connect(seed, (url, at) => fate(at, url === dead ? Infinity : end), kind);
    return now - end > 3000;
  });
  return late.length / 1000;
}

const refusedUntil = (at: number, end: number) => (at < end ? "refused" : at);

test.each([
  { name: "Chromium", browser: chromium, outage: "refuses", fate: refusedUntil, withSeatDead: 0.005 },
  { name: "Chromium", browser: chromium, outage: "loses", fate: throughCut, withSeatDead: 0 },
  { name: "Firefox", browser: firefox, outage: "loses", fate: throughCut, withSeatDead: 0 },
])("$name is back within 3 s of an outage that $outage its dials", ({ browser, fate, withSeatDead }) => {
  for (const { need } of CLIENTS) {
    expect(shareLate({ browser, need }, fate)).toBe(0);
    // Chromium draws each delay anew, so all dials to the two other seats can miss the 3 s.
    expect(shareLate({ browser, need }, fate, "ws://a")).toBeLessThanOrEqual(withSeatDead);
  }
});

// A known issue: see journal/bugs/typescript-chromium-slow-to-reconnect.md.
test.fails("Chromium is always back within 3 s of an outage that refuses its dials, though one seat stays dead", () => {
  for (const { need } of CLIENTS) expect(shareLate({ browser: chromium, need }, refusedUntil, "ws://a")).toBe(0);
});

test.each([
  { name: "Chromium", browser: chromium, sendersPort: "open", fate: refusedUntil },
  { name: "Chromium", browser: chromium, sendersPort: "refused", fate: throughCut },
  { name: "Firefox", browser: firefox, sendersPort: "dropped", fate: throughCut },
] as const)("$name is back within 3 s with a post, if the senders' port is $sendersPort", ({ fate, ...kind }) => {
  expect(shareLate(kind, fate)).toBe(0);
});

test("a patient client dials seldom while the bridges keep it waiting", () => {
  const dialsUntil = (answeredAt: number) => connect(1, () => answeredAt, { need: "return" }).dials;
  expect([1000, 4000, 9000].map(dialsUntil)).toEqual([1, 3, 6]);
});

test("where every dial takes 6 s, one of the first round is kept", () => {
  for (const seed of SEEDS) expect(connect(seed, (_, at) => at + 6000).now).toBeLessThanOrEqual(7000);
});

test("a crowd that returns spreads its standbys over seconds, unless they are needed", () => {
  const hasty = (served: boolean) =>
    SEEDS.filter((seed) => {
      const { now, dialler } = connect(seed, (_, at) => (at < 10_000 ? "refused" : at));
      dialler.welcomed(now);
      return dialler.next(now + 1200, [], served);
    }).length;
  expect(hasty(true)).toBeLessThan(SEEDS.length / 4);
  expect(hasty(false)).toBe(SEEDS.length);
});

test("seats that had no room for a spare standby are dialled at once when the primary fails", () => {
  const dialler = new Dialler(["ws://a"], key, [], undefined, seeded(1));
  dialler.useMap(map);
  const dial = (name: string) => ({
    target: { name, key, url: `ws://${name}` },
    dialledAt: 0,
    heardAt: 0,
    proved: true,
    welcomed: false,
  });
  for (const name of ["b", "c"]) dialler.ended(dial(name), 0, 30_000, 0);
  expect(dialler.next(10_000, [dial("a")], true)).toBeUndefined();
  expect(dialler.next(10_000, [dial("a")], false)?.name).toMatch(/b|c/);
});

test("a primary that holds gets no spare dial beside it, and few when it is in doubt", () => {
  const dialsInAMinute = (hold: boolean, served: boolean) => {
    const { dialler } = connect(1, () => 0);
    const primary = { target: seats[0] as (typeof seats)[0], dialledAt: 0, heardAt: 0, proved: true, welcomed: true };
    let dials = 0;
    for (let now = 1000; now < 61_000; now += TICK_MS) {
      dialler.noteHold(hold);
      const target = dialler.next(now, [primary], served);
      if (!target) continue;
      const dial = { target, dialledAt: now, heardAt: now, proved: false, welcomed: false };
      dialler.dialled(dial, [primary]);
      dialler.ended(dial, now, 0);
      dials++;
    }
    return dials;
  };
  expect(dialsInAMinute(false, true)).toBeGreaterThan(0);
  expect(dialsInAMinute(true, true)).toBe(0);
  expect(dialsInAMinute(true, false)).toBeGreaterThan(5);
  expect(dialsInAMinute(true, false)).toBeLessThanOrEqual(12);
});

test("a client that finds no place stops naming its channel", () => {
  const dialler = new Dialler(["ws://a"], key, ["square"], undefined);
  dialler.useMap({ ...map, placement: () => [0, 1], home: () => 0 } as unknown as NetworkMap);
  const named = [0, 1, 2].map(() => {
    const { shard, drawnBy } = dialler;
    dialler.shardFull(0, 0);
    return [shard, drawnBy];
  });
  expect(named).toEqual([
    [0, "square"],
    [1, undefined],
    [0, undefined],
  ]);
});

test("a client leaves a shard whose only bridge with a URL is down, once another bridge has answered", () => {
  const seatsOf = (shard: number) => (shard < 2 ? seats.slice(0, 1) : seats);
  const mixed = {
    placement: () => [0, 1, 2],
    seats: seatsOf,
    bridges: seats,
    credentials: [],
  } as unknown as NetworkMap;
  for (const seed of SEEDS) {
    const { now, dialler } = connect(seed, (url) => (url === "ws://a" ? "refused" : 0), { layout: mixed });
    expect(dialler.shard).toBe(2);
    expect(now).toBeLessThan(5000);
  }
});

test("a client looks for another shard while its only bridge with a URL is frozen", () => {
  const seatsOf = (shard: number) => (shard === 0 ? seats.slice(0, 1) : seats);
  const dialler = new Dialler(["ws://a", "ws://b", "ws://c"], key, [], undefined, seeded(0));
  dialler.useMap({ placement: () => [0, 1], seats: seatsOf, bridges: seats, credentials: [] } as unknown as NetworkMap);
  const frozen = { target: { name: "a", key, url: "ws://a" }, dialledAt: 0, heardAt: 0, proved: true, welcomed: true };
  const dialled = Array.from({ length: 5000 / TICK_MS }, (_, tick) => dialler.next(tick * TICK_MS, [frozen], false));
  expect(dialled.some((target) => target && target.url !== "ws://a")).toBe(true);
});
