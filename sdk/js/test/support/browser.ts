import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { delimiter, join } from "node:path";
import { build } from "esbuild";
import { type BrowserContext, chromium, type Page } from "playwright-core";
import { sdkDir } from "./program.js";

function findChromium(): string {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const candidates = (process.env.PATH ?? "").split(delimiter).flatMap((dir) => names.map((name) => join(dir, name)));
  const found = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!found) throw new Error("install Chromium, or name it in $CHROMIUM");
  return found;
}

/** Headless Chromium with its profile, and so IndexedDB, on disk. */
export function launch(profileDir: string, scale = 1): Promise<BrowserContext> {
  return chromium.launchPersistentContext(profileDir, {
    executablePath: findChromium(),
    chromiumSandbox: process.getuid?.() !== 0,
    args: ["--disable-gpu", "--disable-quic"],
    viewport: { width: 1280, height: 760 },
    deviceScaleFactor: scale,
  });
}

/** Opens an empty page on loopback that holds a module's exports as `globalThis.loaded`. */
export async function pageWith(browser: BrowserContext, module: string): Promise<Page> {
  const { outputFiles } = await build({
    entryPoints: [join(sdkDir, module)],
    bundle: true,
    globalName: "loaded",
    write: false,
  });
  const server = createServer((_, response) => response.end());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  server.close();
  await page.addScriptTag({ content: outputFiles[0]?.text });
  return page;
}

export async function slowDown(page: Page, rate: number): Promise<void> {
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setCPUThrottlingRate", { rate });
}
