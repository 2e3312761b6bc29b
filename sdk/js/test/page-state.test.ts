import { join } from "node:path";
import type { BrowserContext, Page } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { launch } from "./support/browser.js";
import { Network } from "./support/network.js";

let network: Network;
let laptop: BrowserContext;
let phone: BrowserContext;
const problems: string[] = [];

beforeAll(async () => {
  network = await Network.start();
  [laptop, phone] = await Promise.all([launch(join(network.dir, "laptop")), launch(join(network.dir, "phone"))]);
});
afterAll(async () => {
  await Promise.all([laptop.close(), phone.close()]);
  await network.stop();
  expect(problems).toEqual([]);
});

async function visit(device: BrowserContext, user: string, channel: string): Promise<Page> {
  const page = await device.newPage();
  page.on("pageerror", (error) => problems.push(error.message));
  await page.goto(`${network.page}/?${new URLSearchParams({ user, channel })}`);
  await page.waitForSelector('#state:text-is("connected")');
  return page;
}

const shown = (page: Page, selector: string) => expect.poll(() => page.locator(selector).allTextContents());

test("reactions and the author's edit reach other users, a second tab and a later visit", async () => {
  const [ada, bob] = [await visit(laptop, "ada", "club"), await visit(phone, "bob", "club")];
  const secondTab = await visit(phone, "bob", "club");
  const { id: about } = await (await (await network.client("ada")).send("club", "helo")).saved;
  await (await (await network.client("eve")).setState("club", "m/edit", "forged", { about })).saved;
  await ada.click(".edit");
  await ada.fill(".editor", "<b>hello</b>");
  await ada.keyboard.press("Enter");
  for (const page of [ada, secondTab]) await page.click('[data-emoji="👍"]');
  for (const page of [ada, bob, secondTab, await visit(laptop, "bob", "club")]) {
    await shown(page, '.reaction[aria-pressed="true"]').toEqual(["👍 2"]);
    await shown(page, "#messages .text, .edited").toEqual(["<b>hello</b>", "edited"]);
  }
  await bob.close();
  await secondTab.click('[data-emoji="👍"]');
  for (const page of [ada, secondTab]) await shown(page, ".reaction.used").toEqual(["👍 1"]);
  await shown(secondTab, '.edit, .reaction[aria-pressed="true"]').toEqual([]);
});

test("a message that is scrolled back to has its reactions", async () => {
  const ada = await network.client("ada");
  const posts = await Promise.all(Array.from({ length: 70 }, (_, i) => ada.send("long", `line ${i}`)));
  const [first] = await Promise.all(posts.map(({ saved }) => saved));
  await (await ada.setState("long", "m/react/🎉", "", { about: first?.id })).saved;
  const page = await visit(laptop, "cy", "long");
  await page.waitForSelector("#earlier:visible");
  await page.dispatchEvent("#earlier", "click");
  await shown(page, "#messages li:first-child .used").toEqual(["🎉 1"]);
});

test("what a user has read on one device is read on the other", async () => {
  const ada = await network.client("ada");
  for (const text of ["one", "two"]) await (await ada.send("book-swap", text)).saved;
  const elsewhere = await visit(phone, "dee", "general");
  await elsewhere.waitForSelector('#channels [data-unread="2"]');
  const reading = await visit(laptop, "dee", "book-swap");
  await shown(elsewhere, "#channels [data-unread]").toEqual([]);
  await reading.close();
  await ada.send("book-swap", "three");
  await shown(elsewhere, '#channels [data-unread="1"]').toEqual(["book-swap"]);
});
