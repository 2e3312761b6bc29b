import { join } from "node:path";
import type { Page } from "playwright-core";
import { beforeEach, expect, test } from "vitest";
import { launch } from "./support/browser.js";
import { Network } from "./support/network.js";

const texts = ["<b>first</b>", "second", "third"];
let network: Network;
let page: Page;

const shown = (selector: string) => expect.poll(() => page.locator(selector).allTextContents());
const press = (label: string, text: string) => page.locator("#messages li", { hasText: text }).getByText(label).click();

async function type(text: string): Promise<void> {
  await page.fill("#composer textarea", text);
  await page.keyboard.press("Enter");
}

// The user posts offline, and is then revoked by a backend that stops granting.
beforeEach(async () => {
  network = await Network.start({ shards: 1 });
  const browser = await launch(join(network.dir, "profile"));
  const problems: string[] = [];
  page = await browser.newPage();
  page.on("pageerror", (error) => problems.push(error.message));
  await page.goto(`${network.page}/?user=ann`);
  await page.waitForSelector('#state:text-is("connected")');
  await page.click("#toggle");
  for (const text of texts) await type(text);
  await shown('[data-state="queued"] .text').toEqual(texts);
  await page.route("**/grant", (route) => route.fulfill({ status: 403, body: "no grant for you" }));
  await network.command("revoke", "ann");
  return async () => {
    await browser.close();
    await network.stop();
    expect(problems).toEqual([]);
  };
});

test("a post that is denied later keeps its text until it is sent again or dismissed", async () => {
  await page.click("#toggle");
  await shown('[data-state="failed"] .text').toEqual(texts);
  await page.reload();
  await shown('[data-state="failed"] .text').toEqual(texts);
  await shown('[data-state="failed"] .mark').toEqual(texts.map(() => expect.stringContaining("revoked")));
  await page.click("#channels >> text=book-swap");
  await shown("#refused:visible").toEqual(["3 posts could not be sent in #general."]);
  await page.click("#channels >> text=general");

  await page.unroute("**/grant");
  await type("later");
  await shown('[data-state="saved"] .text').toEqual(["later"]);
  await shown('[data-state="failed"] .mark').toEqual(texts.map(() => "✕ not sent"));
  await shown("#notice:visible, #refused:visible").toEqual([]);
  await press("Retry", "first");
  await press("Dismiss", "second");
  await shown('[data-state="saved"] .text').toEqual(["later", texts[0]]);
  await page.reload();
  await shown("#messages .text").toEqual(["later", texts[0], "third"]);
  expect(await network.texts("general")).toEqual(["later", texts[0]]);
});

test("a reload just after the client has removed a denied post loses no text", async () => {
  await page.evaluate(() => {
    const [remove, listen] = [IDBObjectStore.prototype.delete, IDBTransaction.prototype.addEventListener];
    const removals = new Set<IDBTransaction>();
    IDBObjectStore.prototype.delete = function (key) {
      if (String(key).startsWith("outbox/")) removals.add(this.transaction);
      return remove.call(this, key);
    };
    IDBTransaction.prototype.addEventListener = function (name: string, listener: unknown) {
      listen.call(this, name, (event) => {
        if (removals.has(this)) document.body.dataset.removed = "yes";
        else (listener as EventListener)(event);
      });
    };
  });
  await page.click("#toggle");
  await page.waitForSelector("body[data-removed]");
  await shown('[data-state="failed"] .text').toEqual([]);
  await page.reload();
  await shown("#messages .text").toEqual(texts);
});

test("closing another tab shows no waiting post as unsent", async () => {
  const other = await page.context().newPage();
  await other.goto(`${network.page}/?user=ann`);
  await expect.poll(() => other.locator("#messages .text").allTextContents()).toEqual(texts);
  await other.goto("about:blank");
  await type("fourth");
  await shown("#messages .text").toEqual([...texts, "fourth"]);
});
