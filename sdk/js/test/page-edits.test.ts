import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { Devices, openChannel, shown, toggle, type } from "./support/chat-page.js";

const devices = new Devices();
/** A row with an edit that waits has another state. */
const SAVED = '[data-state="saved"] :is(.text, .edited)';

async function edit(page: Page, text: string): Promise<void> {
  await page.click(".edit");
  await page.fill(".editor", text);
  await page.keyboard.press("Enter");
}

/** A new user's page, with one saved post. */
async function posted(text: string) {
  const names = devices.newNames();
  const page = await devices.visit(names);
  await type(page, text);
  await page.waitForSelector(".edit");
  return { page, ...names };
}

async function savedEdits(channel: string): Promise<string[]> {
  const reader = await devices.network.client("reader");
  const about = (await reader.history(channel)).messages.map(({ id }) => id);
  const { entries } = await reader.state(channel, { prefix: "m/edit", about });
  await reader.close();
  return entries.map(({ value }) => new TextDecoder().decode(value));
}

const cutOff = (page: Page) => page.routeWebSocket(/./, (socket) => socket.close());

test("an edit and reactions stay through an offline change of channel, and the next edit builds on it", async () => {
  const { page, channel } = await posted("12 Oak St");
  await edit(page, "14 Elm St");
  await page.click('[data-emoji="👍"]');
  const screen = '[data-state="saved"] :is(.text, .edited, .used)';
  await shown(page, screen).toEqual(["14 Elm St", "edited", "👍 1"]);
  await openChannel(page, "general");
  await shown(page, "#summary").toEqual(["0 messages"]);
  await openChannel(page, channel);
  await toggle(page, "offline");
  await openChannel(page, "general");
  await openChannel(page, channel);
  await shown(page, screen).toEqual(["14 Elm St", "edited", "👍 1"]);
  await page.click(".edit");
  await page.keyboard.type(", flat 2");
  await page.keyboard.press("Enter");
  await toggle(page, "connected");
  await shown(page, screen).toEqual(["14 Elm St, flat 2", "edited", "👍 1"]);
  expect(await savedEdits(channel)).toEqual(["14 Elm St, flat 2"]);
});

test("a page that cannot read the edits neither vouches for a stored text nor offers to edit it", async () => {
  const { page } = await posted("12 Oak St");
  await edit(page, "14 Elm St");
  await shown(page, SAVED).toEqual(["14 Elm St", "edited"]);
  await cutOff(page);
  await page.reload();
  await shown(page, "#messages :is(.text, .edited, .edit:visible)").toEqual(["12 Oak St", "edits not loaded"]);
  await shown(page, "#notice:visible").toEqual(["The network does not answer."]);
});

test("an offline edit shows as waiting through a reload, and a second edit starts from it", async () => {
  const { page, channel } = await posted("first");
  await toggle(page, "offline");
  await edit(page, "second");
  await shown(page, '[data-state="queued"] .text').toEqual(["second"]);
  await cutOff(page);
  await page.reload();
  await shown(page, '[data-state="queued"] :is(.text, .mark)').toEqual(["◌ edit in the outbox", "second"]);
  await page.click(".edit");
  await page.keyboard.type(" and third");
  await page.keyboard.press("Enter");
  await shown(page, '[data-state="queued"] .text').toEqual(["second and third"]);
  const user = await page.inputValue("#rename input");
  await page.close();
  const again = await devices.visit({ user, channel });
  await shown(again, SAVED).toEqual(["second and third", "edited"]);
  expect(await savedEdits(channel)).toEqual(["second and third"]);
});

test("edits that are cancelled while they wait are never sent, by any tab", async () => {
  const { page, user, channel } = await posted("first");
  const other = await devices.visit({ user, channel });
  await toggle(page, "offline");
  for (const text of ["second", "third"]) {
    await edit(page, text);
    for (const tab of [page, other]) await shown(tab, '[data-state="queued"] .text').toEqual([text]);
  }
  await page.click("text=Cancel edit");
  for (const tab of [page, other]) await shown(tab, "#messages .text").toEqual(["first"]);
  await toggle(page, "connected");
  // A device's writes are saved in order.
  await page.click('[data-emoji="👍"]');
  await shown(other, "#messages :is(.text, .used)").toEqual(["first", "👍 1"]);
  expect(await savedEdits(channel)).toEqual([]);
});

test("a cancelled edit is not sent although the browser has lost the removal of its copy", async () => {
  const { page, channel } = await posted("first");
  await toggle(page, "offline");
  await edit(page, "taken back");
  await shown(page, '[data-state="queued"] .text').toEqual(["taken back"]);
  const onDisk = await page.evaluate(() => Object.entries(localStorage));
  await page.click("text=Cancel edit");
  await shown(page, "#messages .text").toEqual(["first"]);
  await page.addInitScript((entries) => {
    for (const [key, text] of entries) localStorage.setItem(key, text);
  }, onDisk);
  await page.reload();
  await shown(page, '[data-state="failed"] .text').toEqual(["taken back"]);
  await page.click('[data-emoji="👍"]');
  await shown(page, '[data-state="saved"] :is(.text, .used)').toEqual(["first", "👍 1"]);
  expect(await savedEdits(channel)).toEqual([]);
});

test("the sidebar shows a post's newest text, and never one that was edited away", async () => {
  const { page, user, channel } = await posted("password is hunter2");
  await edit(page, "never mind");
  await shown(page, SAVED).toEqual(["never mind", "edited"]);
  const reader = await devices.visit({ user: `not ${user}`, channel }, devices.phone);
  await openChannel(reader, "general");
  await reader.addInitScript(() => {
    new MutationObserver(() => {
      if (document.querySelector('[data-preview*="hunter2"]')) document.body.dataset.leaked = "yes";
    }).observe(document, { subtree: true, attributeFilter: ["data-preview"] });
  });
  await reader.reload();
  await shown(reader, `[data-preview="${user}: never mind"]`).toEqual([channel]);
  await edit(page, "all is well");
  for (const tab of [page, reader]) await shown(tab, `[data-preview="${user}: all is well"]`).toEqual([channel]);
  expect(await reader.getAttribute("body", "data-leaked")).toBeNull();
});

test("a denied edit keeps its text through a reload, and can be sent again", async () => {
  const { page, user, channel } = await posted("first");
  await toggle(page, "offline");
  await edit(page, "second");
  await page.route("**/grant", (route) => route.fulfill({ status: 403, body: "no grant for you" }));
  await devices.network.command("revoke", user);
  await page.click("#toggle");
  await shown(page, '[data-state="failed"] .text').toEqual(["second"]);
  await page.reload();
  await shown(page, "#messages .text").toEqual(["first", "second"]);
  await shown(page, "#notice:visible").toEqual(["This page's server does not let you in."]);
  await page.unroute("**/grant");
  await shown(page, "#state").toEqual(["connected"]);
  await page.click("text=Retry");
  await shown(page, SAVED).toEqual(["second", "edited"]);
  expect(await savedEdits(channel)).toEqual(["second"]);
});

test("a waiting edit goes with its message, if that is deleted on another device", async () => {
  const { page, user, channel } = await posted("first");
  await toggle(page, "offline");
  await edit(page, "regretted");
  await shown(page, '[data-state="queued"] .text').toEqual(["regretted"]);
  await openChannel(page, "general");
  const phone = await devices.network.client(user);
  for (const { id } of (await phone.history(channel)).messages) await (await phone.delete(channel, id)).saved;
  await toggle(page, "connected");
  await expect.poll(() => page.evaluate(() => Object.values(localStorage).join())).not.toContain("regretted");
  await shown(page, "#refused:visible").toEqual([]);
});

test("an edit that is too long names its limit, until a shorter one is saved", async () => {
  const { page } = await posted("x".repeat(5000));
  await edit(page, "y".repeat(5000));
  await shown(page, '[role="alert"]:visible').toEqual([expect.stringContaining("4,096")]);
  await page.fill(".editor", "short");
  await page.keyboard.press("Enter");
  await shown(page, `[role="alert"]:visible, ${SAVED}`).toEqual(["short", "edited"]);
});

test("on a narrow screen a long name takes one line, and an edit can be cancelled without a keyboard", async () => {
  const page = await devices.visit({ ...devices.newNames(), channel: "週末の庭いじりと料理の会".repeat(3) });
  await page.setViewportSize({ width: 320, height: 568 });
  await type(page, "hello");
  await page.click(".edit");
  const heightOf = async (selector: string) => (await page.locator(selector).boundingBox())?.height;
  expect(await heightOf("#title")).toBeLessThan(30);
  expect(await heightOf("#scroller")).toBeGreaterThan(250);
  await page.fill(".editor", "regretted");
  await page.getByRole("button", { name: "Cancel", exact: true }).click();
  await shown(page, "#messages :is(.text, .editor)").toEqual(["hello"]);
});
