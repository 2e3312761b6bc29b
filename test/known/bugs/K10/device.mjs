// A device in Chromium whose profile is on disk, and harm to that profile's files while the browser is stopped.
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { launch, serve } from "./browser.mjs";
import { sleep } from "./lib.mjs";

export const backend = (net) => serve({ app: "@shardline/client" }, (identity) => net.grant("ada", identity));

/** Opens the client as the manual says: after `damaged` it notes the report, and opens again. */
export async function start(net, origin, profile, online) {
  const browser = await launch(profile);
  const page = await browser.newPage();
  await page.goto(`${origin}/app`);
  const opened = await page.evaluate(async ({ network, bridges, online }) => {
    const grant = async (identity) => (await fetch(`/grant?identity=${identity}`)).text();
    const open = async () => sdk.Client.open({ network, bridges, user: "ada", grant, storage: await sdk.IndexedDbStorage.open("app") });
    let report;
    window.client = await open().catch((error) => ((report = error.code ?? error.name), open()));
    if (!online) client.disconnect();
    return { report, outbox: client.outbox.map(({ payload }) => new TextDecoder().decode(payload)) };
  }, { network: net.network, bridges: net.bridges, online });
  // The browser is this script's child, and leads its own process group.
  const children = readFileSync(`/proc/self/task/${process.pid}/children`, "utf8").trim().split(" ");
  const pid = children.find((child) => readFileSync(`/proc/${child}/cmdline`, "utf8").includes(profile));
  const kill = async () => (process.kill(-pid, "SIGKILL"), sleep(1500));
  return { browser, page, kill, ...opened };
}

export function harm(profile, which, change) {
  const paths = readdirSync(profile, { recursive: true, withFileTypes: true })
    .filter((entry) => entry.isFile()).map((entry) => join(entry.parentPath, entry.name)).filter((path) => which.test(path));
  if (paths.length === 0) throw new Error(`the profile has no file like ${which}`);
  for (const path of paths) writeFileSync(path, change(readFileSync(path)));
}
export const DATABASE_LOG = /IndexedDB.*\.log$/;
