import { join } from "node:path";
import type { BrowserContext, Page } from "playwright-core";
import { afterEach, beforeEach, expect, test } from "vitest";
import type { Client, Receipt } from "../src/index.js";
import { fromUtf8 } from "../src/util/bytes.js";
import { launch } from "./support/browser.js";
import { DATABASE_LOG, harmFiles, zeroSector } from "./support/browser-files.js";
import { Network } from "./support/network.js";
import { numbered, say } from "./support/talk.js";

let network: Network;
let browser: BrowserContext;
let problems: string[];

beforeEach(async () => {
  network = await Network.start();
  browser = await launch(join(network.dir, "profile"));
  problems = [];
});
afterEach(async () => {
  await browser.close();
  await network.stop();
  expect(problems).toEqual([]);
});

async function visit(user?: string, state = "connected"): Promise<Page> {
  const page = await browser.newPage();
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (line) => line.text().includes("Content Security Policy") && problems.push(line.text()));
  await page.goto(`${network.page}/?${new URLSearchParams(user ? { user } : {})}`);
  await page.waitForSelector(`#state:text-is("${state}")`);
  return page;
}

async function type(page: Page, ...texts: string[]): Promise<void> {
  for (const text of texts) {
    await page.fill("#composer textarea", text);
    await page.keyboard.press("Enter");
  }
}

const shown = (page: Page, selector = "#messages .text") => expect.poll(() => page.locator(selector).allTextContents());

test("a conversation goes on while a bridge is killed, and the picture shows it", async () => {
  const [first, second] = [await visit("first"), await visit("second")];
  await expect.poll(() => first.locator("#picture .edge.standby").count()).toBe(1);
  await shown(first, "#bridges-up").toEqual(["3/3"]);
  const victim = (await first.getAttribute("#picture .edge.primary", "data-bridge")) ?? undefined;
  const texts = numbered("line", 30);
  for (const [i, text] of texts.entries()) {
    await type(first, text);
    if (i === 10) network.signal(victim, "SIGKILL");
  }
  await shown(second).toEqual(texts);
  await type(second, "heard it all");
  await shown(first).toEqual([...texts, "heard it all"]);
  await shown(first, '[data-state="saved"] .text').toEqual(texts);
  await shown(first, "#picture .bridge.down .name").toEqual([victim]);
  await expect.poll(() => first.locator("#picture .edge.leads").count()).toBe(2);
});

test.each(["all", "some"])(
  "a page that crashes with %s of its posts sent neither loses nor repeats any",
  async (sent) => {
    const page = await visit("mortal");
    // A client that notices the silence keeps further posts back, so for all to be sent its clock stops.
    if (sent === "all") {
      await page.evaluate(() => {
        const now = performance.now();
        performance.now = () => now;
      });
    }
    // The bridges take the attempts only when they wake, so they save posts whose answers nobody gets.
    for (const { name } of network.bridges) await network.freeze(name);
    await type(page, ...numbered("line", 2));
    if (sent === "some") await page.waitForSelector('#state:not([data-state="connected"])');
    await type(page, ...numbered("line", 3, 2));
    const unsaved = sent === "all" ? '[data-state="sending"]' : "#messages [data-state]";
    await shown(page, `${unsaved} .text`).toEqual(numbered("line", 5));
    await shown(page, '[data-state="sending"] .text').toContain("line 0");
    const session = await browser.newCDPSession(page);
    await Promise.all([page.waitForEvent("crash"), void session.send("Page.crash").catch(() => {})]);
    for (const { name } of network.bridges) network.signal(name, "SIGCONT");
    const reborn = await visit("mortal");
    await type(reborn, "line 5");
    await shown(reborn, '[data-state="saved"] .text').toEqual(numbered("line", 6));
    await shown(reborn).toEqual(numbered("line", 6));
    expect(await network.texts("general")).toEqual(numbered("line", 6));
  },
);

test("going offline, catching up and scrolling back show each message once", async () => {
  const [page, neighbour] = [await visit("traveller"), await network.client("neighbour")];
  await page.click("#toggle");
  await type(page, "written offline");
  await shown(page, '[data-state="queued"] .text').toEqual(["written offline"]);
  await Promise.all([
    say(neighbour, "general", numbered("missed", 400)),
    say(neighbour, "book-swap", numbered("book", 7)),
  ]);
  await page.click("#toggle");
  await shown(page, '[data-state="saved"] .text').toEqual(["written offline"]);
  await shown(page, '#channels [data-unread="7"]').toEqual(["book-swap"]);
  await expect
    .poll(async () => {
      await page.locator("#scroller").evaluate((scroller) => scroller.scrollTo(0, -scroller.scrollHeight));
      return page.locator("#messages .text").allTextContents();
    })
    .toEqual([...numbered("missed", 400), "written offline"]);
});

test("a reload keeps the messages, and the order of the channels", async () => {
  const page = await visit("regular");
  await type(page, ...numbered("line", 20));
  await shown(page, '[data-state="saved"] .text').toEqual(numbered("line", 20));
  await page.reload();
  await shown(page).toEqual(numbered("line", 20));
  await shown(page, "#channels bdi").toEqual(["general", "garden-club", "book-swap", "bike-repair"]);
});

test("what users write stays text", async () => {
  const markup = '<img src=x onerror="document.title=1"><b>bold</b>';
  const page = await visit(markup);
  await page.fill("#join input", markup);
  await page.keyboard.press("Enter");
  await shown(page, "#title").toEqual([markup]);
  await type(page, markup);
  await shown(page, '[data-state="saved"] :is(bdi, .text)').toEqual([markup, markup]);
  expect(await page.locator("main img, #channels img, b").count()).toBe(0);
});

test("tabs under one name all read and post, and go on when the first is closed", async () => {
  const [first, second, third] = [await visit("twin"), await visit("twin"), await visit("twin")];
  await type(second, "from the second");
  for (const tab of [first, second, third]) await shown(tab, '[data-state="saved"] .text').toEqual(["from the second"]);
  await first.click("#toggle");
  await type(first, "left behind");
  await shown(third, '[data-state="queued"] .text').toEqual(["left behind"]);
  await first.close();
  await type(third, "from the third");
  await shown(second, '#state, [data-state="queued"] .text').toEqual(["offline", "left behind", "from the third"]);
  await second.click("#toggle");
  const all = ["from the second", "left behind", "from the third"];
  for (const tab of [second, third]) await shown(tab, '#notice:visible, [data-state="saved"] .text').toEqual(all);
  expect(await network.texts("general")).toEqual(all);
});

test("a room whose storage fails says so, and goes on when there is room again", async () => {
  const [page, neighbour] = [await visit("hoarder"), await network.client("neighbour")];
  await say(neighbour, "general", ["before"]);
  await shown(page).toEqual(["before"]);
  await page.evaluate(() => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (...args) {
      if (document.body.dataset.full) throw new DOMException("", "QuotaExceededError");
      return put.apply(this, args);
    };
    document.body.dataset.full = "yes";
  });
  await say(neighbour, "general", ["full"]);
  await shown(page, "#stopped").toEqual([expect.stringContaining("QuotaExceededError")]);
  await page.evaluate(() => {
    const text = document.querySelector("textarea") as HTMLTextAreaElement;
    text.value = "first";
    text.form?.requestSubmit();
    text.value = "second";
  });
  await shown(page, "#notice").toEqual(["QuotaExceededError"]);
  expect(await page.inputValue("#composer textarea")).toBe("first\nsecond");
  await page.evaluate(() => delete document.body.dataset.full);
  await say(neighbour, "general", ["after"]);
  await shown(page).toEqual(["before", "full", "after"]);
  await shown(page, "#stopped:visible").toEqual([]);
});

test("talk goes on after the browser has closed the database", async () => {
  const page = await visit("sleeper");
  const session = await browser.newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: network.page, storageTypes: "indexeddb" });
  await type(page, "awake");
  await shown(page, '[data-state="saved"] .text').toEqual(["awake"]);
});

test("a post that is written after the site's data was cleared under the page is still its user's", async () => {
  const page = await visit("tidy");
  await page.click("#toggle");
  const session = await browser.newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: network.page, storageTypes: "all" });
  await type(page, "afterwards");
  await shown(page, '[data-state="queued"] .text').toEqual(["afterwards"]);
  const keys = await page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const db = await result(indexedDB.open((await indexedDB.databases())[0]?.name ?? ""));
    return result(db.transaction("entries").objectStore("entries").getAllKeys()).finally(() => db.close());
  });
  expect(keys).toEqual(expect.arrayContaining(["network", "seed", "user"]));
});

test("a database that is found corrupt while it is open takes no more posts", async () => {
  const page = await visit("unlucky");
  await page.evaluate(() => Object.defineProperty(IDBVersionChangeEvent.prototype, "dataLoss", { value: "total" }));
  const session = await browser.newCDPSession(page);
  await session.send("Storage.clearDataForOrigin", { origin: network.page, storageTypes: "indexeddb" });
  for (const text of ["first", "second"]) {
    await type(page, text);
    await shown(page, "#notice").toEqual([expect.stringContaining("damaged")]);
    await expect.poll(() => page.inputValue("#composer textarea")).toBe(text);
  }
});

/** A witness is written a moment after its database. */
async function allWitnessed(): Promise<boolean> {
  const root = await navigator.storage.getDirectory();
  for (const { name = "" } of await indexedDB.databases()) {
    const folder = await root.getDirectoryHandle(`shardline-witness-${encodeURIComponent(name)}`);
    const file = await folder.getFileHandle("count");
    if ((await file.getFile()).size === 0) return false;
  }
  return true;
}

test.each([
  ["cut short", (bytes: Buffer) => bytes.subarray(0, 100)],
  ["corrupt", zeroSector],
])("each user is told once of posts that were lost with a file that is %s, and talks on", async (_, harm) => {
  const users = ["first", "second"];
  for (const user of users) {
    const page = await visit(user);
    await shown(page, "#lost:visible").toEqual([]);
    await page.click("#toggle");
    await type(page, "unsent");
    await shown(page, '[data-state="queued"] .text').toEqual(["unsent"]);
    await expect.poll(() => page.evaluate(allWitnessed)).toBe(true);
  }
  await browser.close();
  await harmFiles(join(network.dir, "profile"), DATABASE_LOG, harm);
  browser = await launch(join(network.dir, "profile"));
  for (const user of users) {
    const page = await visit(user);
    await type(page, user);
    await shown(page, '[data-state="saved"] .text').toEqual([user]);
    await shown(page, "#lost:visible").toEqual([expect.stringContaining("may be lost")]);
    await page.reload();
    await page.waitForSelector('#state:text-is("connected")');
    await shown(page, "#lost:visible").toEqual([]);
  }
});

test("a device whose key is damaged says so, and starts anew", async () => {
  const page = await visit("keyless");
  await page.evaluate(async () => {
    const [database] = await indexedDB.databases();
    const opening = indexedDB.open(database?.name ?? "");
    await new Promise((resolve) => opening.addEventListener("success", resolve));
    const transaction = opening.result.transaction("entries", "readwrite");
    transaction.objectStore("entries").put(new Uint8Array(1), "seed");
    await new Promise((resolve) => transaction.addEventListener("complete", resolve));
    opening.result.close();
  });
  await page.reload();
  await page.waitForSelector('#state:text-is("connected")');
  await type(page, "hello");
  await shown(page, '[data-state="saved"] .text').toEqual(["hello"]);
  await shown(page, "#lost:visible").toEqual([expect.stringContaining("may be lost")]);
});

test.each([
  ["is damaged", () => Object.assign(Storage.prototype, { getItem: () => '[["general",0],[7' })],
  ["names no channel", () => Object.assign(Storage.prototype, { getItem: () => "[[null]]" })],
  ["is full", () => Object.assign(Storage.prototype, { setItem: () => atob("this throws!") })],
])("the page works though localStorage %s", async (_, harm) => {
  await browser.addInitScript(harm);
  const page = await visit("forgetful");
  await type(page, "hello");
  await shown(page, '[data-state="saved"] .text').toEqual(["hello"]);
});

/** Closes the page, and removes the marker that it has saved for its user's other devices, which would correct a forged one. */
async function closeAndUnshare(page: Page, user: string, channel: string): Promise<void> {
  const [device, markers] = [await network.client(user), `read-markers/${user}`];
  await expect.poll(async () => (await device.state(markers, { user })).entries).toMatchObject([{ name: channel }]);
  await page.close();
  await (await device.clearState(markers, channel)).saved;
}

// A stored marker's time does not prove which history it is of.
test.each([
  ["later", () => Date.now()],
  ["earlier", (keptAt: number) => keptAt - 1],
])("a lost read marker that is %s than the survivor's last post hides no unread post", async (_, timeOfLost) => {
  const neighbour = await network.client("neighbour");
  const keptAt = (await say(neighbour, "book-swap", numbered("kept", 2)))[1]?.time ?? 0;
  const page = await visit("returning");
  await page.click('#channels button:has-text("book-swap")');
  await shown(page).toEqual(numbered("kept", 2));
  const stored = `"book-swap",2,2,0,${keptAt}`;
  await expect.poll(() => page.evaluate(() => Object.values(localStorage).join())).toContain(stored);
  await closeAndUnshare(page, "returning", "book-swap");
  await network.command("network", "force", "all", "--survivor=bridge-0", "--yes");
  // As if the page had read two more posts, which the force has lost.
  const forged = `"book-swap",4,4,0,${timeOfLost(keptAt)}`;
  await say(neighbour, "book-swap", numbered("new", 3));
  await browser.addInitScript(
    ({ stored, forged }) => {
      for (const [key, text] of Object.entries(localStorage)) localStorage.setItem(key, text.replace(stored, forged));
    },
    { stored, forged },
  );
  await unread(await visit("returning"), "book-swap").toBe("5");
});

test("an address with a bad channel name opens the first channel", async () => {
  const page = await visit("mistyped");
  await page.goto(`${page.url().replace(/&channel=.*/, "")}&channel=${"x".repeat(129)}`);
  await shown(page, '#channels [aria-current="true"]').toEqual(["general"]);
  await shown(page, "#notice").toEqual(["That channel name is too long."]);
});

test("what retention has removed does not pass for the channel's beginning", async () => {
  await network.command("network", "set", "--retention=1s", "--yes");
  const neighbour = await network.client("neighbour");
  await say(neighbour, "general", numbered("gone", 3));
  await expect.poll(async () => (await neighbour.history("general")).expiredThrough).toBe(3);
  // Each seat sweeps on its own timer, so a page may still get some of them from another. It must account for all three.
  for (let visits = 0, kept = 3; kept > 0; visits++) {
    const page = await visit(`latecomer${visits}`);
    await shown(page, "#beginning:visible").toEqual([expect.stringMatching(/expired|is the beginning/)]);
    kept = await page.locator("#messages .text").count();
    const tops = ["3 earlier messages expired.", "2 earlier messages expired.", "1 earlier message expired."];
    await shown(page, "#beginning:visible").toEqual([tops[kept] ?? "This is the beginning of the channel."]);
    await page.close();
  }
});

async function joinChannel(page: Page, name: string): Promise<void> {
  await page.fill("#join input", name);
  await page.keyboard.press("Enter");
}

test("a channel that has not loaded says so, and so do earlier messages", async () => {
  const neighbour = await network.client("neighbour");
  await Promise.all([say(neighbour, "general", numbered("old", 60)), say(neighbour, "club", ["hello"])]);
  const page = await visit("latecomer");
  await shown(page, "#summary").toEqual(["50+ messages"]);
  await page.click("#toggle");
  await page.locator("#earlier").dispatchEvent("click");
  await shown(page, "#beginning:visible").toEqual([expect.stringContaining("not connected")]);
  await joinChannel(page, "club");
  await shown(page, "#summary, #beginning:visible").toEqual(["not loaded", expect.stringContaining("has not loaded")]);
  await page.click("#toggle");
  await shown(page, "#summary, #beginning:visible").toEqual(["1 message", expect.stringContaining("the beginning")]);

  const frozen = network.bridges.slice(1);
  for (const { name } of frozen) await network.freeze(name);
  await joinChannel(page, "empty");
  await shown(page, "#stopped:visible")
    .toEqual([expect.stringContaining("held up")])
    .finally(() => {
      for (const { name } of frozen) network.signal(name, "SIGCONT");
    });
  await shown(page, "#summary, #stopped:visible").toEqual(["0 messages"]);
});

test("the name that is shown is the one that posts, and no change of it strands a post", async () => {
  const page = await visit("before");
  await page.click("#toggle");
  await type(page, "unsent");
  await shown(page, '[data-state="queued"] .text').toEqual(["unsent"]);
  await page.fill("#rename input", "after");
  await page.keyboard.press("Enter");
  await shown(page, "#notice").toEqual([expect.stringContaining("1 unsent post")]);
  expect(await page.inputValue("#rename input")).toBe("before");
  await page.click("#toggle");
  await shown(page, '[data-state="saved"] .text').toEqual(["unsent"]);

  await page.fill("#composer textarea", "half a thought");
  await page.fill("#rename input", "after");
  await Promise.all([page.waitForURL(/user=after/), page.keyboard.press("Tab")]);
  await shown(page, "#title").toEqual(["general"]);
  expect(await page.inputValue("#composer textarea")).toBe("");
  await type(page, "my own");
  await shown(page, '[data-state="saved"] bdi').toContain("after");
  await shown(page, "#messages bdi").toEqual(["before", "after"]);
  await page.goto(`${network.page}/?user=before`);
  await expect.poll(() => page.inputValue("#composer textarea")).toBe("half a thought");
});

test("a draft stays with its channel, a typed # is no part of a name, and a channel can be left", async () => {
  const page = await visit("wanderer");
  await page.fill("#composer textarea", "for general");
  await page.click("#channels >> text=book-swap");
  await shown(page, "#title").toEqual(["book-swap"]);
  expect(await page.inputValue("#composer textarea")).toBe("");
  await page.click("#leave");
  await page.click("#channels >> text=garden-club");
  await joinChannel(page, " #general");
  await expect.poll(() => page.inputValue("#composer textarea")).toBe("for general");
  await page.reload();
  await shown(page, "#channels bdi").toEqual(["general", "garden-club", "bike-repair"]);
});

test("a browser that is offline calls no bridge down", async () => {
  const page = await visit("tunnel");
  await shown(page, "#bridges-up").toEqual(["3/3"]);
  await browser.setOffline(true);
  await shown(page, "#picture .bridge .detail").toEqual(["no news", "no news", "no news"]);
  await shown(page, "#bridges-up, #picture .down").toEqual(["?"]);
  await browser.setOffline(false);
  await shown(page, "#bridges-up").toEqual(["3/3"]);
});

test("tabs under one name share their channels, and what has been read", async () => {
  const [first, second] = [await visit("twin"), await visit("twin")];
  await say(await network.client("neighbour"), "book-swap", numbered("book", 3));
  await shown(second, '[data-unread="3"]').toEqual(["book-swap"]);
  await first.click("#channels >> text=book-swap");
  await shown(second, "[data-unread]").toEqual([]);
  await joinChannel(first, "club");
  await shown(second, "#channels bdi").toContain("club");
  await second.click("#channels >> text=book-swap");
  await shown(second).toEqual(numbered("book", 3));
  await second.click("#leave");
  await shown(first, "#channels bdi").toEqual(["general", "garden-club", "bike-repair", "club"]);
});

test("the page shows who is typing in the open channel, and how many are online", async () => {
  const [, reader, writer] = [await visit("ada"), await visit("ada"), await visit("<b>bob")];
  await shown(reader, "#online").toEqual(["2 online"]);
  await expect
    .poll(async () => {
      await writer.keyboard.type("h");
      return reader.textContent("#typing");
    })
    .toBe("<b>bob is typing…");
  await writer.keyboard.press("Enter");
  await shown(reader, "#typing").toEqual([""]);
  await writer.close();
  await shown(reader, "#online").toEqual(["1 online"]);
});

test("an error is in plain words, and goes with the next success", async () => {
  const page = await visit("verbose");
  await joinChannel(page, "x".repeat(129));
  await shown(page, "#notice:visible").toEqual(["That channel name is too long."]);
  await joinChannel(page, "club");
  await shown(page, "#title, #notice:visible").toEqual(["club"]);
  await type(page, "word ".repeat(27_000));
  await shown(page, "#notice:visible").toEqual([expect.stringContaining("message is too long")]);
  await type(page, "short");
  await shown(page, '#notice:visible, [data-state="saved"] .text').toEqual(["short"]);
});

test("deletions count as no caught-up messages, and scrolling back passes a run of them", async () => {
  const [page, neighbour] = [await visit("regular"), await network.client("neighbour")];
  await network.liftLimits();
  await shown(page, "#summary").toEqual(["0 messages"]);
  await page.click("#toggle");
  await shown(page, "#state").toEqual(["offline"]);
  const gone = await say(neighbour, "general", numbered("gone", 120));
  await Promise.all(gone.map(async ({ id }) => (await neighbour.delete("general", id)).saved));
  await say(neighbour, "general", numbered("new", 50));
  await page.click("#toggle");
  await shown(page, "#catch-up span").toEqual(["Caught up on 170 messages"]);
  const latecomer = await visit("latecomer");
  await shown(latecomer, "#summary").toEqual(["50+ messages"]);
  await latecomer.locator("#scroller").evaluate((scroller) => scroller.scrollTo(0, -scroller.scrollHeight));
  await shown(latecomer, "#summary").toEqual(["80+ messages"]);
});

test("clicks that land on a row which has moved under the pointer delete nothing", async () => {
  const page = await visit("hasty");
  await type(page, "keep me", "regretted");
  await expect.poll(() => page.locator(".delete").count()).toBe(2);
  await page.locator(".delete").last().click();
  await page.click("text=Delete for everyone?");
  await shown(page).toEqual(["keep me", "This message was deleted."]);
  await page.locator(".delete").click();
  await type(page, "later");
  await shown(page, '[data-state="saved"] .text').toContain("later");
  await shown(page).toEqual(["keep me", "This message was deleted.", "later"]);
  await shown(page, ".delete").toEqual(["Delete", "Delete"]);
});

test("neither a double click nor a held key passes the question before a deletion", async () => {
  const page = await visit("hasty");
  await type(page, "keep me");
  await page.dblclick(".delete");
  await shown(page, ".delete").toEqual(["Delete for everyone?"]);
  await page.focus("#composer textarea");
  await page.focus(".delete");
  for (let repeat = 0; repeat < 3; repeat++) await page.keyboard.down("Enter");
  await page.keyboard.up("Enter");
  await shown(page, ".delete").toEqual(["Delete for everyone?"]);
  await type(page, "later");
  await shown(page, '[data-state="saved"] .text').toEqual(["keep me", "later"]);
});

test("a double click leaves one channel, and goes offline once", async () => {
  const page = await visit("hasty");
  await page.dblclick("#leave");
  await page.dblclick("#toggle");
  await shown(page, "#state").toEqual(["offline"]);
  await shown(page, "#channels bdi").toEqual(["garden-club", "book-swap", "bike-repair"]);
});

test("the bare address opens under the name that was chosen, and sends its posts", async () => {
  const page = await visit();
  await page.fill("#rename input", "ada");
  await Promise.all([page.waitForURL(/user=ada/), page.keyboard.press("Enter")]);
  await leaveUnsent(page, "written offline");
  const again = await visit();
  expect(await again.inputValue("#rename input")).toBe("ada");
  await shown(again, '[data-state="saved"] .text').toEqual(["written offline"]);
});

test("a tab keeps its name, and the page leads to the unsent posts of another name", async () => {
  const page = await visit();
  const guest = await page.inputValue("#rename input");
  await (await visit("bob")).close();
  await page.reload();
  await leaveUnsent(page, "written offline");
  const again = await visit("bob");
  await shown(again, "#stranded a").toEqual([`${guest} has 1 unsent post in this browser.`]);
  await again.click("#stranded a");
  await shown(again, '[data-state="saved"] .text').toEqual(["written offline"]);
  expect(await (await visit("bob")).locator("#stranded").isVisible()).toBe(false);
});

async function leaveUnsent(page: Page, text: string): Promise<void> {
  await page.click("#toggle");
  await type(page, text);
  await shown(page, '[data-state="queued"] .text').toEqual([text]);
  await page.close();
}

test("deletions fill no screen and count as no messages", async () => {
  const neighbour = await network.client("neighbour");
  const page = await visit("regular");
  await shown(page, "#summary").toEqual(["0 messages"]);
  await say(neighbour, "book-swap", ["regretted"]);
  await say(neighbour, "general", [...numbered("kept", 5), ...numbered("gone", 50)]);
  for (const channel of ["book-swap", "general"]) {
    const { messages } = await neighbour.history(channel, { limit: 50 });
    await Promise.all(messages.map(async ({ id }) => (await neighbour.delete(channel, id)).saved));
  }
  await say(neighbour, "garden-club", ["news"]);
  await shown(page, '#channels [data-unread="1"]').toEqual(["garden-club", "book-swap"]);
  await shown(page, '#channels [data-preview]:not([data-preview=""])').toEqual(["garden-club"]);
  const latecomer = await visit("latecomer");
  await expect.poll(() => latecomer.locator("#messages .deleted").count()).toBe(50);
  await shown(page, "#summary").toEqual(["55 messages"]);
  await shown(latecomer, "#summary").toEqual([expect.stringMatching(/^(50\+|55) messages$/)]);
});

test("the sidebar counts exactly without loading a channel, also after a reload", async () => {
  const [page, neighbour] = [await visit("regular"), await network.client("neighbour")];
  const sayAndDeleteOne = async (texts: string[]) => {
    const [first] = await say(neighbour, "book-swap", texts);
    await (await neighbour.delete("book-swap", first?.id ?? "")).saved;
  };
  await sayAndDeleteOne(numbered("old", 120));
  await shown(page, '[data-unread="120"] [data-preview="neighbour: old 119"]').toEqual(["book-swap"]);
  await page.click("#channels >> text=book-swap");
  await shown(page).toContain("old 119");
  await type(page, "mine");
  await page.click("#channels >> text=general");
  await shown(page, 'li:not([data-unread]) [data-preview="regular: mine"]').toEqual(["book-swap"]);
  await sayAndDeleteOne(numbered("new", 70));
  await page.reload();
  await shown(page, '[data-unread="70"]').toEqual(["book-swap"]);
  await page.click("#channels >> text=book-swap");
  await shown(page).toContain("new 69");
  await shown(page, "#channels [data-unread]").toEqual([]);
});

test("a marker without a count takes no deletion for unread, though its channel has moved on", async () => {
  const [page, neighbour] = [await visit("regular"), await network.client("neighbour")];
  const [said] = await Promise.all([
    say(neighbour, "book-swap", numbered("book", 5)),
    say(neighbour, "garden-club", numbered("seed", 300)),
  ]);
  for (const { id } of said.slice(0, 4)) await (await neighbour.delete("book-swap", id)).saved;
  await page.addInitScript(() => {
    const key = Object.keys(localStorage).find((name) => name.startsWith("commonhall")) ?? "";
    localStorage.setItem(key, '[["general",0],["book-swap",3],["garden-club",1]]');
  });
  await page.reload();
  await shown(page, '[data-unread="2"]').toEqual(["book-swap"]);
  await shown(page, '[data-unread="200+"]').toEqual(["garden-club"]);
  await say(neighbour, "book-swap", ["one more"]);
  await shown(page, '[data-unread="3"]').toEqual(["book-swap"]);
});

test("a reader who has scrolled up keeps what is in view through a catch-up", async () => {
  const [page, neighbour] = [await visit("browser"), await network.client("neighbour")];
  await say(neighbour, "general", numbered("old", 40));
  await shown(page).toEqual(numbered("old", 40));
  await page.locator("#scroller").evaluate((scroller) => {
    scroller.scrollTo(0, -500);
    return new Promise((resolve) => scroller.addEventListener("scroll", resolve));
  });
  await page.click("#toggle");
  await say(neighbour, "general", numbered("missed", 200));
  await page.click("#toggle");
  await shown(page).toEqual([...numbered("old", 40), ...numbered("missed", 200)]);
});

test("on a phone's screen the composer is in sight", async () => {
  await say(await network.client("neighbour"), "general", numbered("line", 60));
  const page = await visit("thumbs");
  await page.setViewportSize({ width: 390, height: 720 });
  await shown(page, "#summary").toEqual(["50+ messages"]);
  const edges = await page.evaluate(() => {
    const { bottom, right } = (document.querySelector("#composer") as Element).getBoundingClientRect();
    return [bottom + scrollY, Math.max(right, document.documentElement.scrollWidth)];
  });
  expect(edges).toEqual([expect.toSatisfy((bottom) => bottom <= 720), 390]);
});

const unread = (page: Page, channel: string) =>
  expect.poll(() => page.locator(`#channels li:has-text("${channel}")`).getAttribute("data-unread"));

const preview = (page: Page, channel: string) =>
  expect.poll(() => page.locator(`#channels button:has-text("${channel}")`).getAttribute("data-preview"));

async function openChannel(page: Page, name: string): Promise<void> {
  await page.click(`#channels >> text=${name}`);
  await shown(page, "#title").toEqual([name]);
}

const deleteAll = (author: Client, channel: string, posts: Receipt[]) =>
  Promise.all(posts.map(async ({ id }) => (await author.delete(channel, id)).saved));

test("text that is deleted in a closed channel leaves the device", async () => {
  const [page, neighbour] = [await visit("regular"), await network.client("neighbour")];
  await shown(page, "#summary").toEqual(["0 messages"]);
  const said = await say(neighbour, "general", ["regretted", "kept"]);
  await shown(page).toEqual(["regretted", "kept"]);
  await openChannel(page, "book-swap");
  await page.click("#toggle");
  await deleteAll(neighbour, "general", said.slice(0, 1));
  await say(neighbour, "general", ["news"]);
  await page.reload();
  await preview(page, "general").toBe("neighbour: news");
  await unread(page, "general").toBe("1");
  await page.click("#toggle");
  await openChannel(page, "general");
  await shown(page).toEqual(["This message was deleted.", "kept", "news"]);
});

test("one scroll to the top passes a long stretch of deletions", async () => {
  const neighbour = await network.client("neighbour");
  await deleteAll(neighbour, "general", (await say(neighbour, "general", numbered("old", 130))).slice(0, 120));
  await say(neighbour, "general", numbered("new", 50));
  const page = await visit("latecomer");
  await shown(page).toEqual(numbered("new", 50));
  await page.locator("#scroller").evaluate((scroller) => scroller.scrollTo(0, -scroller.scrollHeight));
  await shown(page).toContain("old 129");
});

test("a quick second click loads earlier messages too", async () => {
  await say(await network.client("neighbour"), "general", numbered("old", 60));
  const page = await visit("hasty");
  await shown(page, "#summary").toEqual(["50+ messages"]);
  await page.locator("#earlier").dispatchEvent("click", { detail: 2 });
  await shown(page).toEqual(numbered("old", 60));
});

test("the user's own posts are not unread, although another's came before them", async () => {
  const [page, neighbour] = [await visit("traveller"), await network.client("neighbour")];
  await page.click("#toggle");
  await type(page, ...numbered("mine", 3));
  await shown(page, '[data-state="queued"] .text').toEqual(numbered("mine", 3));
  await openChannel(page, "book-swap");
  await say(neighbour, "general", ["theirs"]);
  await page.click("#toggle");
  await preview(page, "general").toBe("traveller: mine 2");
  await unread(page, "general").toBe("1");
  // The page shares them in an entry of their own, which ends with the seq, epoch and time of the last.
  const shared = async () =>
    (await neighbour.state("read-markers/traveller")).entries.map(({ value }) => fromUtf8(value));
  await expect.poll(shared).toEqual([expect.stringMatching(/ 4 0 \d+$/)]);
  await page.reload();
  await unread(page, "general").toBe("1");
  await closeAndUnshare(page, "traveller", " general");
  // As if a rollback had lost the last of them, and another post had taken its seq.
  await browser.addInitScript(() => {
    for (const [key, text] of Object.entries(localStorage)) {
      localStorage.setItem(key, text.replace(/("seq":4,"epoch":0,"time":)\d+/, "$1 5"));
    }
  });
  const later = await browser.newPage();
  await later.goto(page.url());
  await unread(later, "general").toBe("2");
});

test("posts that come below a reader who has scrolled up stay unread", async () => {
  const [page, neighbour] = [await visit("browser"), await network.client("neighbour")];
  await say(neighbour, "general", numbered("old", 40));
  await shown(page).toEqual(numbered("old", 40));
  const scrollTo = (top: number) => page.locator("#scroller").evaluate((scroller, y) => scroller.scrollTo(0, y), top);
  await scrollTo(-500);
  await say(neighbour, "general", numbered("seen", 2));
  await unread(page, "general").toBe("2");
  await scrollTo(0);
  await unread(page, "general").toBeNull();
  await scrollTo(-500);
  await say(neighbour, "general", numbered("unseen", 10));
  await shown(page).toContain("unseen 9");
  await openChannel(page, "book-swap");
  await unread(page, "general").toBe("10");
});

test("a channel that is left and joined again is still read", async () => {
  const [page, neighbour] = [await visit("wanderer"), await network.client("neighbour")];
  await say(neighbour, "general", numbered("read", 5));
  await shown(page).toEqual(numbered("read", 5));
  await page.click("#leave");
  await shown(page, "#title").toEqual(["garden-club"]);
  await page.reload();
  await shown(page, "#state").toEqual(["connected"]);
  await page.click("#toggle");
  await joinChannel(page, "general");
  await shown(page, "#title").toEqual(["general"]);
  await openChannel(page, "book-swap");
  await say(neighbour, "general", ["news"]);
  await page.click("#toggle");
  await unread(page, "general").toBe("1");
});

test("a page that reaches no bridge does not show its channels as read", async () => {
  await browser.routeWebSocket(/./, (socket) => socket.close());
  const page = await visit("stranded", "connecting");
  await shown(page, '#channels [data-unread="?"]').toEqual(["garden-club", "book-swap", "bike-repair"]);
});

test("a catch-up counts no deletion as a message, and its bar stays with its channel", async () => {
  const [page, neighbour] = [await visit("regular"), await network.client("neighbour")];
  await shown(page, "#summary").toEqual(["0 messages"]);
  await openChannel(page, "book-swap");
  await deleteAll(neighbour, "general", (await say(neighbour, "general", numbered("new", 5))).slice(0, 3));
  await openChannel(page, "general");
  await shown(page, "#catch-up span").toEqual(["Caught up on 5 messages"]);
  await openChannel(page, "book-swap");
  expect(await page.isVisible("#catch-up")).toBe(false);
});

test("opening a channel whose unread posts have expired clears its count", async () => {
  await network.command("network", "set", "--retention=1s", "--yes");
  const [page, neighbour] = [await visit("regular"), await network.client("neighbour")];
  await say(neighbour, "book-swap", numbered("gone", 3));
  await expect.poll(async () => (await neighbour.history("book-swap")).expiredThrough).toBe(3);
  await unread(page, "book-swap").toBe("3");
  await openChannel(page, "book-swap");
  await unread(page, "book-swap").toBeNull();
  await openChannel(page, "general");
  await closeAndUnshare(page, "regular", "book-swap");
  // An earlier release left the marker behind, although its subscription had passed the posts.
  await browser.addInitScript(() => {
    const key = Object.keys(localStorage).find((name) => name.startsWith("commonhall")) ?? "";
    localStorage.setItem(key, '[["general",0,0],["book-swap",0,0]]');
  });
  const later = await visit("regular");
  await unread(later, "book-swap").toBe("3");
  await openChannel(later, "book-swap");
  await unread(later, "book-swap").toBeNull();
  await openChannel(later, "general");
  await say(neighbour, "book-swap", ["news"]);
  await unread(later, "book-swap").toBe("1");
});

test("neither a bad channel name's error nor a bad user name outlasts its try", async () => {
  const page = await visit("ada");
  await joinChannel(page, "x".repeat(129));
  await shown(page, "#notice:visible").toEqual(["That channel name is too long."]);
  await joinChannel(page, "club");
  await shown(page, "#notice:visible").toEqual([]);
  await page.goto(`${network.page}/?user=${"x".repeat(300)}`);
  await page.waitForSelector("#notice:visible");
  await page.goto(network.page);
  await shown(page, "#state").toEqual(["connected"]);
  expect(await page.inputValue("#rename input")).toBe("ada");
});
