import { expect, onTestFinished, test } from "vitest";
import type * as page from "./support/hidden-page.js";
import { Network } from "./support/network.js";
import { Sandbox } from "./support/sandbox.js";
import { say } from "./support/talk.js";

/** What Chromium does to a tab that has been hidden for five minutes, it then does after a second. */
const THROTTLE_SOON = "--enable-features=IntensiveWakeUpThrottling:grace_period_seconds/1";

test("a tab whose timers fire once a minute leaves a frozen bridge before they next do", async () => {
  const [network, sandbox] = await Promise.all([
    Network.start(),
    Sandbox.open<typeof page>("test/support/hidden-page.ts", [THROTTLE_SOON]),
  ]);
  onTestFinished(() => sandbox.close().then(() => network.stop()));
  await sandbox.load(1);
  const identity = await sandbox.call("open", network.key, network.urls);
  await sandbox.call("follow", await network.grant("hidden", identity), "club");
  const writer = await network.client("writer");
  await sandbox.command("Target.createTarget", { url: "about:blank" });
  const look = () => sandbox.call("look");
  await expect.poll(async () => (await look()).throttledMs, { interval: 200 }).toBeGreaterThan(2500);

  const { bridge } = await look();
  await network.freeze(bridge);
  try {
    await say(writer, "club", ["while frozen"]);
    await expect.poll(async () => (await look()).texts, { timeout: 15_000 }).toEqual(["while frozen"]);
  } finally {
    network.signal(bridge, "SIGCONT");
  }
});
