// What tabs do when one is paused, fenced off or closed at an awkward moment. tabs.test.ts has real browsers.
import { afterAll, afterEach, beforeAll, beforeEach, expect, test } from "vitest";
import { WebSocket } from "ws";
import type { Client, Post, StateEvent, SubscribeOptions } from "../src/index.js";
import { fromUtf8 } from "../src/util/bytes.js";
import { Deferred } from "../src/util/deferred.js";
import { Network } from "./support/network.js";
import { Browser, type Page } from "./support/tab-model.js";
import { listen, numbered, say, textOf } from "./support/talk.js";

let network: Network;
let bob: Client;
let browser: Browser;
let club = "";
let clubs = 0;
let backendIsUp: boolean;

beforeAll(async () => {
  network = await Network.start({ shards: 1 });
  await network.liftLimits();
  bob = await network.client("bob");
});
afterAll(() => network.stop());

beforeEach(() => {
  [club, backendIsUp] = [`club ${++clubs}`, true];
  const user = `user ${clubs}`;
  const grant = (identity: string) => (backendIsUp ? network.grant(user, identity) : Promise.reject(new Error("503")));
  browser = new Browser({ network: network.key, bridges: network.urls, user, grant, WebSocket });
});
afterEach(() => browser.close());

const twoTabs = async () => [await browser.open(), await browser.open()] as const;
const stored = (page: Page) => page.run(async (client) => (await client.stored(club)).map(textOf));
const reaches = (page: Page, state: string) => expect.poll(() => page.client.status.state).toBe(state);
const save = (page: Page, text: string) => page.run(async (client) => (await client.send(club, text)).saved);

async function read(page: Page, options?: SubscribeOptions) {
  const reading = page.run((client) => listen(client, club, options));
  await reading.ready;
  return reading;
}

async function goOffline(page: Page): Promise<void> {
  page.run((client) => client.disconnect());
  await reaches(page, "offline");
}

/** Subscribes with a handler that stays in its first messages until it is let go. */
async function getStuck(page: Page) {
  const [entered, letGo] = [new Deferred<void>(), new Deferred<void>()];
  const subscription = page.run((client) =>
    client.subscribe(club, ({ kind }) => {
      if (kind === "messages") entered.resolve();
      return kind === "messages" && letGo.promise;
    }),
  );
  await subscription.ready;
  await say(bob, club, ["one"]);
  await entered.promise;
  return { close: () => page.run(() => subscription.close()), letGo: () => letGo.resolve() };
}

/** The host stores a guest's call, and is gone before the guest hears of that. */
async function loseAnswer<T>(host: Page, guest: Page, call: (client: Client) => Promise<T>) {
  await goOffline(guest);
  const outcome = guest.run(call);
  guest.dropsMessages = true;
  const wake = guest.pause();
  await expect.poll(() => host.client.outbox.length).toBe(1);
  await host.run((client) => client.close());
  const next = await browser.open();
  await goOffline(next);
  guest.dropsMessages = false;
  return { outcome, wake, next };
}

test("a deposed host that answers an old hello does not deafen the tab that took over", async () => {
  const frozen = await browser.open();
  const wake = frozen.pause();
  const opening = browser.open();
  await expect.poll(() => frozen.unread).toBeGreaterThan(0);
  browser.depose();
  const next = await opening;
  const reading = await read(next);
  wake();
  await save(frozen, "awake");
  await expect.poll(() => reading.texts).toEqual(["awake"]);
  await save(next, "heard");
});

test("a host that meets the fence makes way, and ends no subscription and no call", async () => {
  const [host, guest] = await twoTabs();
  const readings = [await read(host), await read(guest)];
  host.fenced = true;
  await say(bob, club, ["one"]);
  await expect.poll(() => host.hosts + guest.hosts).toBe(2);
  await reaches(guest, "connected");
  (browser.host as Page).fenced = true;
  await save(guest, "two");
  for (const { texts } of readings) await expect.poll(() => texts).toEqual(["one", "two"]);
  expect(readings.flatMap(({ others }) => others).filter(({ kind }) => kind === "ended")).toEqual([]);
});

test("a post that was cancelled while its tab was away ends as cancelled there too", async () => {
  const [host, guest] = await twoTabs();
  const { outcome, wake, next } = await loseAnswer(host, guest, (client) => client.send(club, "regretted"));
  await next.run((client) => client.cancel(client.outbox[0] as Post));
  next.run((client) => client.connect());
  await save(next, "correction");
  wake();
  const post = await outcome;
  expect([post.state, post.error?.code, fromUtf8(post.payload)]).toEqual(["failed", "cancelled", "regretted"]);
  await save(guest, "last");
  expect(await network.texts(club)).toEqual(["correction", "last"]);
  const again = await guest.run(async (client) => (await client.send(club, "regretted", { key: post.key })).saved);
  expect(again.seq).toBe(3);
});

test("a post that was saved while its tab was away is never called cancelled", async () => {
  const [host, guest] = await twoTabs();
  const { outcome, wake, next } = await loseAnswer(host, guest, (client) => client.send(club, "saved"));
  next.run((client) => client.connect());
  await expect.poll(() => next.client.outbox).toEqual([]);
  await goOffline(next);
  wake();
  const post = await outcome;
  expect(await guest.run((client) => client.cancel(post))).toBe("maybe-saved");
});

test.each(["was stored", "reached no host"])("a woken tab's write that %s yields to a later one", async (how) => {
  const [host, guest] = await twoTabs();
  const write = (text: string) => (client: Client) => client.setState(club, "status", text);
  const lose = async () => {
    const thaw = host.pause();
    const [outcome, wake] = [guest.run(write("older")), guest.pause()];
    browser.depose();
    return { outcome, wake: () => [thaw(), wake()], next: await browser.open() };
  };
  const { outcome, wake, next } = await (how === "was stored" ? loseAnswer(host, guest, write("older")) : lose());
  const calledAt = Date.now();
  await expect.poll(Date.now).toBeGreaterThan(calledAt);
  next.run((client) => client.connect());
  await (await next.run(write("newer"))).saved;
  wake();
  await (await outcome).saved.catch(() => {});
  expect((await bob.state(club)).entries.map(({ value }) => fromUtf8(value))).toEqual(["newer"]);
});

test.each(["repeat", "cancelled write"])("a woken tab's write does not yield to a later %s", async (what) => {
  const [host, guest] = await twoTabs();
  const write = (text: string) => (client: Client) => client.setState(club, "status", text, { key: text });
  await (await host.run(write("old"))).saved;
  await goOffline(host);
  const thaw = host.pause();
  const [outcome, wake] = [guest.run(write("new")), guest.pause()];
  browser.depose();
  const next = await browser.open();
  const calledAt = Date.now();
  await expect.poll(Date.now).toBeGreaterThan(calledAt);
  const later = await next.run(write(what === "repeat" ? "old" : "never"));
  if (what !== "repeat") expect(await next.run((client) => client.cancel(later))).toBe("cancelled");
  next.run((client) => client.connect());
  if (what === "repeat") await later.saved;
  thaw();
  wake();
  await (await outcome).saved;
  expect((await bob.state(club)).entries.map(({ value }) => fromUtf8(value))).toEqual(["new"]);
});

const writing = (text: string) => (client: Client) => client.setState(club, "status", text, { key: text });
const values = async () => (await bob.state(club)).entries.map(({ value }) => fromUtf8(value));

/** A guest pauses in some writes that reach no host. The next host is offline, as the first was. */
async function pauseInWrites(host: Page, guest: Page, ...texts: string[]) {
  await goOffline(host);
  const thaw = host.pause();
  const [outcomes, wake] = [texts.map((text) => guest.run(writing(text))), guest.pause()];
  browser.depose();
  const [next, calledAt] = [await browser.open(), Date.now()];
  await expect.poll(Date.now).toBeGreaterThan(calledAt);
  const wakeAll = () => {
    thaw();
    wake();
    return Promise.all(outcomes);
  };
  return { next, wake: wakeAll };
}

async function succeed(host: Page): Promise<Page> {
  host.pause();
  browser.depose();
  return browser.open();
}

test("a woken tab's write outlasts a later one that is cancelled only afterwards", async () => {
  const { next, wake } = await pauseInWrites(...(await twoTabs()), "new");
  const later = await next.run(writing("never"));
  const [write] = await wake();
  await next.run((client) => client.cancel(later));
  next.run((client) => client.connect());
  await write?.saved;
  expect(await values()).toEqual(["new"]);
});

test("a woken tab's write outlasts the later repeat of one that was never saved", async () => {
  const [host, guest] = await twoTabs();
  await goOffline(host);
  await host.run(async (client) => client.cancel(await writing("old")(client)));
  const { next, wake } = await pauseInWrites(host, guest, "new");
  next.run((client) => client.connect());
  await (await next.run(writing("old"))).saved;
  await (await wake())[0]?.saved;
  expect(await values()).toEqual(["new"]);
});

test("a woken tab's writes keep their order, and do not overtake a later one that is repeated", async () => {
  const { next, wake } = await pauseInWrites(...(await twoTabs()), "first", "second");
  await next.run(async (client) => client.cancel(await writing("third")(client)));
  const [first, second] = await wake();
  await next.run((client) => client.cancel(client.outbox[0] as Post));
  next.run((client) => client.connect());
  await expect(first?.saved).rejects.toThrow("cancelled");
  await second?.saved;
  await (await next.run(writing("first"))).saved;
  expect(await values()).toEqual(["second"]);
  await (await next.run(writing("third"))).saved;
  expect(await values()).toEqual(["third"]);
});

test.each([
  ["saved", "later"],
  ["queued", "later"],
  ["cancelled", "new"],
  ["repeated", "new"],
])("a woken tab's write has its place before one that a host between has %s", async (what, value) => {
  const [host, guest] = await twoTabs();
  for (const text of ["oldest", "old"]) await (await host.run(writing(text))).saved;
  const { next, wake } = await pauseInWrites(host, guest, "new");
  const later = await next.run(writing(what === "repeated" ? "oldest" : "later"));
  if (what === "saved") {
    next.run((client) => client.connect());
    await later.saved;
  }
  const last = await succeed(next);
  if (what === "cancelled") await last.run((client) => client.cancel(client.outbox[0] as Post));
  const [write] = await wake();
  last.run((client) => client.connect());
  await write?.saved;
  await expect.poll(() => last.client.outbox).toEqual([]);
  expect(await values()).toEqual([value]);
});

test("a new tab that takes over from a frozen host stays offline if the device is", async () => {
  const frozen = await browser.open();
  await goOffline(frozen);
  await frozen.run((client) => client.send(club, "queued"));
  const wake = frozen.pause();
  browser.depose();
  const next = await browser.open();
  wake();
  expect(next.client.status.state).toBe("offline");
  next.run((client) => client.connect());
  await reaches(frozen, "connected");
  await Promise.all([frozen, next].map((page) => page.run((client) => client.close())));
  await reaches(await browser.open(), "connected");
});

test("the next host goes on with the last one's grant while the backend is down", async () => {
  const [host, guest] = await twoTabs();
  await reaches(guest, "connected");
  backendIsUp = false;
  await host.run((client) => client.close());
  await save(guest, "still here");
});

test("a closed subscription that is still in its handler holds up no other tab's", async () => {
  const [hidden, shown] = await twoTabs();
  const stuck = await getStuck(hidden);
  stuck.close();
  const reading = await read(shown);
  await say(bob, club, ["two"]);
  await expect
    .poll(() => reading.texts)
    .toEqual(["one", "two"])
    .finally(stuck.letGo);
  await expect.poll(() => stored(shown)).toEqual(["one", "two"]);
});

test("a slow tab does not store a text whose deletion another tab has been told of", async () => {
  const [slow, prompt] = await twoTabs();
  const stuck = await getStuck(slow);
  const reading = await read(prompt);
  const regretted = await (await bob.send(club, "regretted")).saved;
  await expect.poll(() => reading.texts).toContain("regretted");
  await (await bob.delete(club, regretted.id)).saved;
  await expect.poll(() => reading.texts.length).toBe(3);
  const written = browser.recordWrites();
  stuck.letGo();
  await expect.poll(async () => (await stored(prompt)).length).toBe(3);
  expect(written.filter((text) => text.includes("regretted"))).toEqual([]);
});

test("a tab that forgets a channel costs another none of what that has yet to catch up on", async () => {
  const [reader, leaver] = await twoTabs();
  const first = await read(reader);
  await say(bob, club, ["one"]);
  await expect.poll(() => stored(reader)).toEqual(["one"]);
  reader.run(first.close);
  await reader.run((client) => client.close());
  await goOffline(leaver);
  await say(bob, club, ["two"]);
  const next = await browser.open();
  const reading = next.run((client) => listen(client, club));
  await next.run((client) => client.storedChannels());
  await leaver.run((client) => client.forget(club));
  leaver.run((client) => client.connect());
  await reading.ready;
  await say(bob, club, ["three"]);
  await expect.poll(() => reading.texts.at(-1)).toBe("three");
  expect(reading.texts).toEqual(["two", "three"]);
});

test("a tab that once found nothing stored begins at the cursor that another has stored since", async () => {
  const [early, other] = await twoTabs();
  expect(await stored(early)).toEqual([]);
  const first = await read(other);
  await say(bob, club, ["one"]);
  await expect.poll(() => stored(other)).toEqual(["one"]);
  other.run(first.close);
  await say(bob, club, ["two"]);
  const reading = await read(early);
  await say(bob, club, ["three"]);
  await expect.poll(() => reading.texts.at(-1)).toBe("three");
  expect(reading.texts).toEqual(["two", "three"]);
});

test("a follower that was refused takes no working one's place, and one that a new host refuses is told", async () => {
  const [[host, first], second] = [await twoTabs(), await browser.open()];
  const [{ cursor }, ended] = [await bob.state(club), [] as string[]];
  const follow = (page: Page, label: string) => {
    const take = (event: StateEvent) => event.kind === "ended" && ended.push(label);
    return page.run((client) => client.followState(club, take, { after: cursor }).ready);
  };
  await Promise.all(numbered("first", 199).map((label) => follow(first, label)));
  await follow(second, "working");
  await expect(follow(second, "refused")).rejects.toThrow("200");
  const wake = first.pause();
  await host.run((client) => client.close());
  await follow(second, "new");
  wake();
  await first.run((client) => client.storedChannels());
  await expect.poll(() => ended).toEqual(["first 198"]);
});

test("a channel that many tabs count takes one of the device's places", async () => {
  const [channels, counted] = [numbered(club, 1400), [new Set(), new Set(), new Set()]];
  for (const seen of counted) {
    const page = await browser.open();
    const take = ({ kind, channel }: { kind: string; channel: string }) => kind === "online" && seen.add(channel);
    await page.run((client) => client.watch(channels, take, { online: true }).ready);
  }
  await expect.poll(() => counted.map(({ size }) => size)).toEqual([1400, 1400, 1400]);
});
