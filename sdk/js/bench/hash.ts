// How fast Chromium, slowed four times, can chain 1 KB records. A 100 Mbit/s link brings 11,000 a second.
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { launch, pageWith, slowDown } from "../test/support/browser.js";

declare const loaded: typeof import("./hash-page.js");

const dir = await mkdtemp(join(tmpdir(), "shardline-js-"));
const browser = await launch(dir);
try {
  const page = await pageWith(browser, "bench/hash-page.ts");
  await slowDown(page, 4);
  for (let round = 0; round < 3; round++) console.log(await page.evaluate(() => loaded.compare()));
} finally {
  await browser.close();
  await rm(dir, { recursive: true });
}
