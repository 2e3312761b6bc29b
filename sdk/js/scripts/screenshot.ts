// Takes docs/chat.png: a staged conversation on a real network, with one bridge killed.
import { join } from "node:path";
import { launch } from "../test/support/browser.js";
import { Network } from "../test/support/network.js";
import { setup } from "../test/support/program.js";
import { numbered, say } from "../test/support/talk.js";

setup();
const network = await Network.start({ shards: 4, bridges: 4, peers: 8 });
const browser = await launch(join(network.dir, "profile"), 1.5);
try {
  const page = await browser.newPage();
  await page.goto(`${network.page}/?user=organiser`);
  const [gardener, baker, crowd] = await Promise.all([
    network.client("gardener"),
    network.client("baker"),
    network.client("crowd"),
  ]);
  const type = async (text: string) => {
    await page.fill("#composer textarea", text);
    await page.keyboard.press("Enter");
    await page.locator('[data-state="saved"]', { hasText: text }).waitFor();
  };
  const murmur = async (seconds: number) => {
    for (let tick = 0; tick < seconds * 10; tick++) {
      void say(
        crowd,
        `street-${tick % 16}`,
        numbered("murmur", Math.round(9 + 5 * Math.sin(tick / 25) * Math.random())),
      );
      await page.waitForTimeout(100);
    }
  };
  for (const client of [gardener, baker, crowd]) {
    for (let street = 0; street < 16; street++) client.subscribe(`street-${street}`, () => {});
  }
  await page.waitForSelector('#state:text-is("connected")');
  await type("The street fair is on for Saturday. Who can bring a table?");
  await say(gardener, "general", ["I have two, and a crate of tomato seedlings to give away."]);
  await say(baker, "general", ["Bread and cinnamon buns from nine.\nIs there power near the fountain?"]);
  await murmur(55);
  network.signal((await page.getAttribute("#picture .edge.primary", "data-bridge")) ?? undefined, "SIGKILL");
  await type("There is. My bridge just died, by the way. Can you still hear me?");
  await page.click("#toggle");
  await say(gardener, "general", ["Every word."]);
  await say(baker, "general", ["Same here. See you on Saturday!"]);
  await Promise.all([
    say(gardener, "garden-club", numbered("seeds", 12)),
    say(baker, "book-swap", numbered("books", 3)),
  ]);
  await murmur(4);
  await page.click("#toggle");
  await murmur(2);
  await page.focus("#composer textarea");
  await page.screenshot({ path: "../../docs/chat.png" });
} finally {
  await browser.close();
  await network.stop();
}
