import { join } from "node:path";
import type { BrowserContext, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect } from "vitest";
import { launch } from "./browser.js";
import { Network } from "./network.js";

export const shown = (page: Page, selector: string): ReturnType<typeof expect.poll<string[]>> =>
  expect.poll(() => page.locator(selector).allTextContents());

export async function type(page: Page, ...texts: string[]): Promise<void> {
  for (const text of texts) {
    await page.fill("#composer textarea", text);
    await page.keyboard.press("Enter");
  }
}

export async function openChannel(page: Page, name: string): Promise<void> {
  await page.click(`#channels bdi:text-is("${name}")`);
  await shown(page, "#title").toEqual([name]);
}

export async function toggle(page: Page, state: "offline" | "connected"): Promise<void> {
  await page.click("#toggle");
  await shown(page, "#state").toEqual([state]);
}

/** One network and two browsers for all of a file's tests, each of which takes names of its own. */
export class Devices {
  network!: Network;
  laptop!: BrowserContext;
  phone!: BrowserContext;
  private readonly problems: string[] = [];
  private readonly pages: Page[] = [];
  private named = 0;

  constructor() {
    beforeAll(async () => {
      this.network = await Network.start();
      const start = (name: string) => launch(join(this.network.dir, name));
      [this.laptop, this.phone] = await Promise.all([start("laptop"), start("phone")]);
    });
    afterEach(async () => {
      await Promise.all(this.pages.splice(0).map((page) => page.close()));
      expect(this.problems.splice(0)).toEqual([]);
    });
    afterAll(async () => {
      await Promise.all([this.laptop.close(), this.phone.close()]);
      await this.network.stop();
    });
  }

  newNames(): { user: string; channel: string } {
    this.named++;
    return { user: `user-${this.named}`, channel: `club-${this.named}` };
  }

  async visit(names: { user: string; channel: string }, device = this.laptop): Promise<Page> {
    const page = await device.newPage();
    this.pages.push(page);
    page.on("pageerror", (error) => this.problems.push(error.message));
    await page.goto(`${this.network.page}/?${new URLSearchParams(names)}`);
    await shown(page, "#state, #title").toEqual(["connected", names.channel]);
    await shown(page, "#summary").toEqual([expect.stringContaining("message")]);
    return page;
  }
}
