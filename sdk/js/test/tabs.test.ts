import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import type { BrowserContext } from "playwright-core";
import { afterAll, afterEach, beforeEach, expect, test } from "vitest";
import { copyFolders } from "./support/backup.js";
import { launch } from "./support/browser.js";
import { Network } from "./support/network.js";
import { sdkDir } from "./support/program.js";
import type * as app from "./support/tab-page.js";
import { numbered, say, seeded } from "./support/talk.js";

type App = typeof app;
type Tab = { [Name in keyof App]: (...args: Parameters<App[Name]>) => Promise<Awaited<ReturnType<App[Name]>>> } & {
  kill(): Promise<void>;
  /** Returns the function that thaws it. */
  freeze(): Promise<() => Promise<void>>;
};

const entryPoints = [`${sdkDir}test/support/tab-page.ts`];
const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "app", write: false });

const site = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
afterAll(() => void site.close());

let network: Network;
let browser: BrowserContext;
let problems: string[];

beforeEach(async () => {
  network = await Network.start();
  browser = await launch(join(network.dir, "profile"));
  problems = [];
  await browser.exposeFunction("grant", (user: string, identity: string) => network.grant(user, identity));
});
afterEach(async () => {
  await browser.close();
  await network.stop();
  expect(problems).toEqual([]);
});

async function openTab(user = "ada"): Promise<Tab> {
  const page = await browser.newPage();
  page.on("pageerror", (error) => problems.push(error.message));
  await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
  await page.addScriptTag({ content: outputFiles[0]?.text });
  const names: string[] = await page.evaluate("Object.keys(app)");
  const calls = names.map((name) => [
    name,
    (...args: unknown[]) => page.evaluate(`app.${name}(...${JSON.stringify(args)})`),
  ]);
  // The debugger gives the page no warning, as on iOS.
  const freeze = async () => {
    const tools = await browser.newCDPSession(page);
    await tools.send("Debugger.enable");
    await Promise.all([new Promise((paused) => tools.once("Debugger.paused", paused)), tools.send("Debugger.pause")]);
    return () => tools.detach();
  };
  const tab: Tab = { ...Object.fromEntries(calls), freeze, kill: () => page.close() };
  await tab.open(network.key, network.urls, user);
  return tab;
}

const sees = (tab: Tab, state: Partial<ReturnType<App["look"]>>) => expect.poll(() => tab.look()).toMatchObject(state);

test("tabs read one channel, each from its own place, and the storage keeps up whichever is left", async () => {
  const [first, second, third, bob] = [await openTab(), await openTab(), await openTab(), await network.client("bob")];
  expect(await third.stored()).toEqual([]);
  await say(bob, "club", ["one"]);
  await first.subscribe({ start: "beginning" });
  await expect.poll(second.stored).toEqual(["one"]);
  await say(bob, "club", ["two"]);
  await expect.poll(first.stored).toEqual(["one", "two"]);
  await Promise.all([second.subscribe(), third.subscribe({ start: "beginning" }), third.watch()]);
  await sees(second, { texts: ["two"] });
  await sees(third, { texts: ["one", "two"], counted: 2 });
  await first.call("close");
  await say(bob, "club", ["three"]);
  await sees(second, { texts: ["two", "three"] });
  const [host, other] = (await second.isHost()) ? [second, third] : [third, second];
  await sees(third, { texts: ["one", "two", "three"], counted: 3 });
  await other.kill();
  await say(bob, "club", ["four"]);
  await expect.poll(host.stored).toEqual(["one", "two", "three", "four"]);
});

test("a tab that dies in its handler holds up no other, and what nobody has handled comes again", async () => {
  const [host, stuck, bob] = [await openTab(), await openTab(), await network.client("bob")];
  await stuck.hang();
  await say(bob, "club", ["one"]);
  await stuck.kill();
  const stuckToo = await openTab();
  await stuckToo.hang();
  await host.subscribe();
  await say(bob, "club", ["two"]);
  await sees(host, { texts: ["one", "two"] });
  await stuckToo.kill();
  await expect.poll(host.stored).toEqual(["one", "two"]);
});

test("a tab that forgets a channel ends no other tab's subscription", async () => {
  const [first, second, bob] = [await openTab(), await openTab(), await network.client("bob")];
  await first.subscribe();
  await say(bob, "club", ["one"]);
  await expect.poll(second.stored).toEqual(["one"]);
  await second.call("forget", "club");
  await say(bob, "club", ["two"]);
  await sees(first, { texts: ["one", "two"], ends: 0 });
  await expect.poll(second.stored).toEqual(["two"]);
});

test("posts, cancellations and errors pass between tabs, and another user is kept out", async () => {
  const [host, guest] = [await openTab(), await openTab()];
  await expect(openTab("eve")).rejects.toThrow("another user");
  expect(await guest.call("history", "club", { limit: -1 })).toBe("invalid");
  await guest.call("disconnect");
  await guest.send("kept", "regretted");
  await sees(host, { state: "offline", outbox: 2 });
  await host.kill();
  expect(await guest.cancelLast()).toBe("maybe-saved");
  await guest.send("at once");
  expect(await guest.cancelLast()).toBe("cancelled");
  await guest.call("connect");
  await sees(guest, { states: ["saved", "failed"], outbox: 0 });
  expect(await network.texts("club")).toEqual(["kept"]);
  await guest.call("close");
  expect(await guest.call("send", "club", "late")).toBe("closed");
});

test("state is written and followed from any tab, across a change of host", async () => {
  const [host, guest] = [await openTab(), await openTab()];
  await guest.followTopic();
  await host.setTopic("first");
  await sees(guest, { topic: "first" });
  await host.kill();
  await guest.setTopic("second");
  await sees(guest, { topic: "second" });
});

test("the client moves to the tab that is in sight, and rests only when all tabs do", async () => {
  const [first, second] = [await openTab(), await openTab()];
  await Promise.all([first.subscribe(), first.call("background"), first.hide()]);
  await expect.poll(second.isHost).toBe(true);
  await second.send("still here");
  await sees(first, { state: "connected", texts: ["still here"] });
  await second.call("background");
  await sees(first, { state: "background" });
});

test("a stall that one host has told is ended by the next", async () => {
  const [host, guest] = [await openTab(), await openTab()];
  await Promise.all([guest.subscribe(), guest.watch()]);
  const { bridge } = await guest.look();
  const others = network.bridges.filter(({ name }) => name !== bridge);
  for (const { name } of others) await network.freeze(name);
  await sees(guest, { stalls: ["stalled"], watchStalls: ["stalled"] });
  await guest.call("disconnect");
  await sees(guest, { state: "offline" });
  await host.kill();
  for (const { name } of others) network.signal(name, "SIGCONT");
  await say(await network.client("bob"), "club", ["back"]);
  await guest.call("connect");
  await sees(guest, { texts: ["back"], counted: 1 });
  expect(await guest.look()).toMatchObject({ stalls: ["stalled", "resumed"], watchStalls: ["stalled", "resumed"] });
});

test("a deletion that any tab is told leaves the storage, though the tab that stores is stuck", async () => {
  const [host, storer, bob] = [await openTab(), await openTab(), await network.client("bob")];
  await storer.subscribe();
  await host.subscribe();
  const { id } = await (await bob.send("club", "regretted")).saved;
  await expect.poll(host.stored).toEqual(["regretted"]);
  await storer.freeze();
  await say(bob, "club", ["never handled"]);
  await sees(host, { texts: ["regretted", "never handled"] });
  await (await bob.delete("club", id)).saved;
  await say(bob, "club", ["later"]);
  await expect.poll(async () => (await host.look()).texts).toContain("later");
  expect(await host.stored()).not.toContain("regretted");
});

test("a deletion that is followed at once by close is kept, as a post is", async () => {
  const tab = await openTab();
  const { id } = await (await (await network.client("ada")).send("club", "regretted")).saved;
  expect(await tab.deleteAndClose(id)).toBeUndefined();
  await openTab();
  await expect.poll(() => network.texts("club")).not.toContain("regretted");
});

test("a signal is given to one host only", async () => {
  const [host, guest] = [await openTab(), await openTab()];
  await guest.hear();
  expect(await guest.call("signal", "club", "first", { lifetimeMs: 60_000 })).toBeUndefined();
  await sees(guest, { signals: ["first"] });
  await host.freeze();
  const outcome = guest.call("signal", "club", "second");
  await guest.look();
  await host.kill();
  expect(await outcome).toBe("unavailable");
});

test.each(["an open tab", "a new tab"])("%s takes over from a frozen host, which then follows it", async (who) => {
  const host = await openTab();
  const early = who === "an open tab" ? await openTab() : undefined;
  await Promise.all([host.subscribe(), early?.subscribe()]);
  await host.call("disconnect");
  await host.send("before");
  const thaw = await host.freeze();
  const guest = early ?? (await openTab());
  const subscribed = !early && guest.subscribe();
  await guest.send("meanwhile");
  await sees(guest, { state: "offline", outbox: 2 });
  await Promise.all([guest.call("connect"), subscribed]);
  await sees(guest, { texts: ["before", "meanwhile"], outbox: 0 });
  await guest.call("disconnect");
  await guest.send("unsent");
  await thaw();
  await host.send("after");
  await guest.kill();
  await host.call("connect");
  const texts = ["before", "meanwhile", "unsent", "after"];
  await sees(host, { texts, ends: 0, outbox: 0 });
  await expect.poll(host.stored).toEqual(texts);
});

test("a tab's posts keep their order when the host has missed one while it was frozen", async () => {
  const [host, guest] = [await openTab(), await openTab()];
  await guest.subscribe();
  const thaw = await host.freeze();
  const missed = guest.send("missed");
  await guest.look();
  await thaw();
  await Promise.all([missed, guest.send("later")]);
  await sees(guest, { texts: ["missed", "later"], ends: 0 });
});

test("a tab's subscription goes on when it has missed an event while it was frozen", async () => {
  const [host, guest, bob] = [await openTab(), await openTab(), await network.client("bob")];
  await guest.subscribe();
  await host.subscribe();
  const thaw = await guest.freeze();
  await say(bob, "club", ["missed"]);
  await sees(host, { texts: ["missed"] });
  await thaw();
  await say(bob, "club", ["later"]);
  await sees(guest, { texts: ["missed", "later"], ends: 0 });
});

test("a storage that has been fenced off takes no write", async () => {
  expect(await (await openTab()).writeBehindAFence()).toEqual({ outcome: "locked", written: false });
});

test("every tab is told of a restore that came between two hosts", async () => {
  const [host, ...guests] = [await openTab(), await openTab(), await openTab()];
  const bob = await network.client("bob");
  await host.hang();
  for (const guest of guests) await guest.subscribe();
  await say(bob, "club", ["kept"]);
  for (const { name } of network.bridges) await expect.poll(() => network.head(name, "club")).toBe(1);
  await copyFolders(network, "", ".backup");
  await say(bob, "club", ["lost"]);
  for (const guest of guests) await sees(guest, { texts: ["kept", "lost"] });
  await host.call("disconnect");
  await copyFolders(network, ".backup", "");
  await host.kill();
  const survivors = network.bridges.map(({ name }) => `--survivor=${name}`);
  const force = () => network.command("network", "force", "all", ...survivors, "--yes");
  await expect.poll(() => force().then(() => "forced", String), { interval: 500 }).toBe("forced");
  await say(bob, "club", ["new"]);
  await guests[0].call("connect");
  for (const guest of guests) await sees(guest, { texts: ["kept", "lost", "kept", "new"], resets: [0] });
  await expect.poll(guests[0].stored).toEqual(["kept", "new"]);
});

test.each([1, 2])(
  "while tabs come and go in mid-talk, none loses, repeats or reorders anything, with seed %i",
  async (seed) => {
    await network.liftLimits();
    const [random, acknowledged] = [seeded(seed), [] as string[]];
    const join = async (label: string) => {
      const tab = await openTab();
      const recalled = await tab.stored();
      await tab.subscribe({ start: "beginning" });
      return { tab, recalled, timer: await tab.chatter(label, 25) };
    };
    const live = [await join("a"), await join("b"), await join("c")];
    const stretches: string[][] = [];
    for (const label of "defgh") {
      await sleep(random() * 300);
      const host = (await Promise.all(live.map(({ tab }) => tab.isHost()))).indexOf(true);
      for (const { tab, recalled } of live.splice(random() < 0.8 ? host : 0, 1)) {
        const { sent, texts } = await tab.look();
        if (random() < 0.3) await tab.call("close");
        await tab.kill();
        acknowledged.push(...sent);
        stretches.push([...recalled, ...texts]);
      }
      live.push(await join(label));
    }
    for (const { tab, timer } of live) await tab.stopChatter(timer);
    for (const [i, { tab }] of live.entries()) await tab.send(`last ${i}`);
    for (const { tab } of live) await sees(tab, { outbox: 0, states: ["saved"], ends: 0 });
    const log = await network.texts("club");
    for (const { tab, recalled } of live) {
      await expect.poll(async () => (await tab.look()).texts.at(-1)).toBe("last 2");
      stretches.push([...recalled, ...(await tab.look()).texts]);
    }
    expect(acknowledged.filter((text) => !log.includes(text))).toEqual([]);
    for (const label of "abcdefgh") {
      const own = log.filter((text) => text.startsWith(`${label} `));
      expect(own).toEqual(numbered(label, own.length));
    }
    for (const texts of stretches) expect(texts).toEqual(log.slice(log.indexOf(texts[0] ?? "")).slice(0, texts.length));
  },
);
