import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { launch } from "./support/browser.js";
import { Network } from "./support/network.js";

test("a post that is denied later keeps its text until it is sent again or dismissed", async () => {
  const network = await Network.start({ shards: 1 });
  const browser = await launch(join(network.dir, "profile"));
  onTestFinished(() => browser.close().then(() => network.stop()));
  const [page, problems] = [await browser.newPage(), [] as string[]];
  page.on("pageerror", (error) => problems.push(error.message));
  const shown = (selector: string) => expect.poll(() => page.locator(selector).allTextContents());
  const type = async (text: string) => {
    await page.fill("#composer textarea", text);
    await page.keyboard.press("Enter");
  };
  const press = (label: string, text: string) =>
    page.locator("#messages li", { hasText: text }).getByText(label).click();
  const texts = ["<b>first</b>", "second", "third"];

  await page.goto(`${network.page}/?user=ann`);
  await page.waitForSelector('#state:text-is("connected")');
  await page.click("#toggle");
  for (const text of texts) await type(text);
  await shown('[data-state="queued"] .text').toEqual(texts);
  await page.route("**/grant", (route) => route.fulfill({ status: 403, body: "no grant for you" }));
  await network.command("revoke", "ann");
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
  expect([await network.texts("general"), problems]).toEqual([["later", texts[0]], []]);
});
