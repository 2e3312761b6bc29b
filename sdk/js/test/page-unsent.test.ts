import { expect, test } from "vitest";
import { Devices, openChannel, shown, toggle, type } from "./support/chat-page.js";
import { numbered, say } from "./support/talk.js";

const devices = new Devices();

test("posts that waited while a tab closed do not come back as unsent, and deleted text stays gone", async () => {
  const names = devices.newNames();
  const [closing, page] = [await devices.visit(names), await devices.visit(names)];
  await toggle(page, "offline");
  await type(page, "kept", "regretted");
  await shown(closing, '[data-state="queued"] .text').toEqual(["kept", "regretted"]);
  await closing.goto("about:blank");
  await toggle(page, "connected");
  await expect.poll(() => page.locator(".delete").count()).toBe(2);
  await page.locator(".delete").last().click();
  await page.click("text=Delete for everyone?");
  await shown(page, "#messages .text").toEqual(["kept", "This message was deleted."]);
  await say(await devices.network.client("neighbour"), names.channel, numbered("later", 60));
  await shown(page, "#messages .text").toContain("later 59");
  await page.reload();
  await shown(page, "#messages .text").toContain("later 59");
  expect(await page.locator('[data-state="failed"]').count()).toBe(0);
  expect(await page.evaluate(() => Object.values(localStorage).join())).not.toContain("regretted");
});

test("a post that the next visit sends from a closed channel does not show as unsent", async () => {
  const names = devices.newNames();
  const page = await devices.visit(names);
  await toggle(page, "offline");
  await type(page, "left behind");
  await shown(page, '[data-state="queued"] .text').toEqual(["left behind"]);
  await page.close();
  const later = await devices.visit({ ...names, channel: "general" });
  await shown(later, `[data-preview="${names.user}: left behind"]`).toEqual([names.channel]);
  await shown(later, "#refused:visible").toEqual([]);
});

test.each(["the next visit", "another tab"])("a post whose tab ends at Enter is kept for %s", async (heir) => {
  const names = devices.newNames();
  const other = heir === "another tab" ? await devices.visit(names) : undefined;
  const page = await devices.visit(names);
  await page.evaluate(() => {
    // The client hears nothing more from this tab.
    BroadcastChannel.prototype.postMessage = () => {};
  });
  await type(page, "last words");
  await page.close();
  const tab = other ?? (await devices.visit(names));
  await shown(tab, '[data-state="failed"] .text').toEqual(["last words"]);
  await tab.click("text=Retry");
  await shown(tab, '[data-state="saved"] .text').toEqual(["last words"]);
  expect(await devices.network.texts(names.channel)).toEqual(["last words"]);
});

test("a post that 0.11.0 kept as refused is still there, and dismissing it in one tab removes it in all", async () => {
  const names = devices.newNames();
  const first = await devices.visit(names);
  const refusal = { channel: names.channel, key: "old", text: "denied", maybeSaved: false, reason: "no right" };
  const stored = [`refused commonhall ${devices.network.key} ${names.user}`, JSON.stringify([refusal])] as const;
  await first.evaluate(([key, list]) => localStorage.setItem(key, list), stored);
  await first.reload();
  await shown(first, '[data-state="failed"] :is(.mark, .text)').toEqual(["✕ not sent: no right", "denied"]);
  const second = await devices.visit(names);
  await shown(second, "#messages .text, #online").toEqual(["1 online", "denied"]);
  await toggle(first, "offline");
  await first.click("text=Dismiss");
  for (const tab of [first, second]) await shown(tab, "#messages .text").toEqual([]);
});

test.each([0, 1])("a user's offline posts are not unread on her other device, behind %i of others", async (theirs) => {
  const names = devices.newNames();
  const [laptop, phone] = [await devices.visit(names), await devices.visit(names, devices.phone)];
  await openChannel(laptop, "general");
  await toggle(phone, "offline");
  await type(phone, "one", "two");
  await shown(phone, '[data-state="queued"] .text').toEqual(["one", "two"]);
  await openChannel(phone, "general");
  const neighbour = await devices.network.client("neighbour");
  await say(neighbour, names.channel, numbered("theirs", theirs));
  await toggle(phone, "connected");
  const tab = laptop.locator(`#channels li:has([data-preview="${names.user}: two"])`);
  await expect.poll(() => tab.getAttribute("data-unread")).toBe(theirs ? "1" : null);
  // A page of 0.11.0 would overwrite a marker that it cannot parse, again and again.
  const { entries } = await neighbour.state(`read-markers/${names.user}`);
  expect(entries.map(({ name }) => name)).toEqual([` ${names.channel}`]);
});

test("what is read just before a tab closes is read on the other device", async () => {
  const names = devices.newNames();
  const [laptop, phone] = [await devices.visit(names), await devices.visit(names, devices.phone)];
  const neighbour = await devices.network.client("neighbour");
  await openChannel(laptop, "general");
  // A tab that closes runs no more timers, so no marker may wait for one.
  await phone.evaluate(() => {
    const start = setTimeout;
    Object.assign(window, { setTimeout: (run: () => void, ms = 0) => (ms < 1000 ? start(run, ms) : 0) });
  });
  for (const text of ["one", "two", "three"]) {
    await say(neighbour, names.channel, [text]);
    await shown(phone, "#messages .text").toContain(text);
  }
  await shown(laptop, 'li:not([data-unread]) [data-preview="neighbour: three"]').toEqual([names.channel]);
});

test("nobody counts as online on a page that is offline", async () => {
  const page = await devices.visit(devices.newNames());
  await shown(page, "#online").toEqual(["1 online"]);
  await toggle(page, "offline");
  await shown(page, "#online").toEqual([""]);
});
