import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import type { Message } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { utf8 } from "../src/util/bytes.js";
import { launch } from "./support/browser.js";
import { Network } from "./support/network.js";
import { until } from "./support/one-fault.js";
import { listen, numbered, say, textOf } from "./support/talk.js";

let network: Network;
beforeAll(async () => {
  network = await Network.start();
});
afterAll(() => network.stop());

const describe = (message: Message) => (message.deleted ? "deleted" : (message.deletes ?? textOf(message)));

async function holds(dir: string, text: string): Promise<boolean> {
  const logs = (await readdir(dir)).filter((name) => name.startsWith("log"));
  const files = await Promise.all(logs.map((name) => readFile(join(dir, name)).catch(() => Buffer.from(text))));
  return files.some((bytes) => bytes.includes(text));
}

test("a purge leaves no replaced value in any log, and keeps the rest", async () => {
  const dir = join(network.dir, "purged");
  let storage = await FileStorage.open(dir, { logBytes: 8192 });
  const entries = numbered("key", 200).map((key) => [key, utf8(`${key}.`.repeat(30))] as const);
  await storage.write([{ put: "secret", value: utf8("the old value") }], false);
  for (const [put, value] of entries) await storage.write([{ put, value }], false);
  await storage.write([{ remove: "secret" }], false);
  expect(await holds(dir, "the old value")).toBe(true);
  await storage.purge();
  expect(await holds(dir, "the old value")).toBe(false);
  await storage.close();
  storage = await FileStorage.open(dir);
  expect(new Map(await storage.last({ from: "", to: "~" }, Infinity))).toEqual(new Map(entries));
  await storage.close();
});

test("a message is found by its own ID, also once it is deleted", async () => {
  const client = await network.client("quoter");
  const idOf = async (channel: string, text: string) => (await (await client.send(channel, text)).saved).id;
  const [first, second, foreign] = [await idOf("quoted", "one"), await idOf("quoted", "two"), await idOf("far", "x")];
  await (await client.delete("quoted", first)).saved;
  const found = await Promise.all([first, second, foreign].map((id) => client.message("quoted", id)));
  expect(found.map((message) => message && describe(message))).toEqual(["deleted", "two", undefined]);
  await expect(client.message("quoted", "two")).rejects.toMatchObject({ code: "invalid" });
  await client.close();
});

test("the chat page deletes a message, also offline, and no other tab or reload shows it", async () => {
  const browser = await launch(join(network.dir, "profile"));
  const visit = async (user: string) => {
    const page = await browser.newPage();
    await page.goto(`${network.page}/?user=${user}`);
    await page.waitForSelector('#state:text-is("connected")');
    return page;
  };
  const [author, reader] = [await visit("author"), await visit("reader")];
  const shown = (page: typeof author) => expect.poll(() => page.locator("#messages .text").allTextContents());
  for (const text of ["regretted", "kept"]) {
    await author.fill("#composer textarea", text);
    await author.keyboard.press("Enter");
  }
  await shown(reader).toEqual(["regretted", "kept"]);
  expect(await reader.locator(".delete").count()).toBe(0);
  await expect.poll(() => author.locator(".delete").count()).toBe(2);
  await author.click("#toggle");
  await author.locator(".delete").first().click();
  await author.click("text=Delete for everyone?");
  await author.waitForSelector('.delete:text-is("Deleting…")');
  await author.click("#toggle");
  const afterwards = ["This message was deleted.", "kept"];
  for (const page of [author, reader]) await shown(page).toEqual(afterwards);
  expect(await reader.textContent("#summary")).toBe("2 messages");
  const inDatabases = await reader.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => request.addEventListener("success", () => resolve(request.result)));
    let text = "";
    for (const { name = "" } of await indexedDB.databases()) {
      if (!name.includes("reader")) continue;
      const db = await result(indexedDB.open(name));
      for (const value of await result(db.transaction("entries").objectStore("entries").getAll()))
        if (value instanceof Uint8Array) text += new TextDecoder().decode(value);
    }
    return ["regretted", "kept"].filter((word) => text.includes(word));
  });
  expect(inDatabases).toEqual(["kept"]);
  await reader.reload();
  await shown(reader).toEqual(afterwards);
  await browser.close();
});

test("a deletion reaches connected and returning devices while a bridge dies, and leaves their files", async () => {
  const dirs = ["author", "present", "absent"].map((user) => join(network.dir, user));
  const open = async (i: number) => network.client(`user-${i}`, { storage: await FileStorage.open(dirs[i] as string) });
  const [author, present, absent] = [await open(0), await open(1), await open(2)];
  const heard = [author, present, absent].map((client) => listen(client, "club"));
  await Promise.all(heard.map(({ ready }) => ready));
  const texts = ["first", "a secret to forget", ...numbered("later", 100)];
  const id = (await say(author, "club", texts))[1]?.id as string;
  await until(() => heard.every((one) => one.texts.length === texts.length));
  await absent.close();
  expect(await holds(dirs[2] as string, "a secret")).toBe(true);

  await expect((await present.delete("club", id)).saved).rejects.toMatchObject({ code: "denied" });
  await expect(author.delete("club", "no ID")).rejects.toMatchObject({ code: "invalid" });
  await network.kill(present.status.bridge);
  const deletion = await author.delete("club", id);
  expect([deletion.deletes, (await deletion.saved).seq]).toEqual([id, texts.length + 1]);

  const expected = ["first", "deleted", ...texts.slice(2), id];
  const [returned, newcomer] = [await open(2), await network.client("newcomer")];
  listen(returned, "club");
  listen(newcomer, "club", { start: "beginning" });
  for (const client of [author, present, returned, newcomer])
    await expect.poll(async () => (await client.stored("club", Infinity)).map(describe)).toEqual(expected);
  expect((await present.history("club", { limit: 200 })).messages.map(describe)).toEqual(expected);
  for (const dir of dirs) await expect.poll(() => holds(dir, "a secret")).toBe(false);

  await say(author, "club", ["the chain goes on"]);
  await until(() => heard[1]?.texts.at(-1) === "the chain goes on");
});

test("a moderator's deletion does not wait for that moderator's post in slow mode", async () => {
  await network.command("network", "limit", "stage", "--slow=1h");
  const spammer = await network.client("spammer");
  const moderator = await network.client("mod", { grant: (key) => network.grant("mod", key, { moderates: true }) });
  const [spam] = await say(spammer, "stage", ["spam"]);
  await say(moderator, "stage", ["Stop that."]);
  const warning = await moderator.send("stage", "Last warning.");
  await expect.poll(() => warning.state).toBe("waiting");
  const deletion = await moderator.delete("stage", spam?.id ?? "");
  await expect.poll(() => [deletion.state, warning.state]).toEqual(["saved", "waiting"]);
});
