import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { build } from "esbuild";
import { expect, onTestFinished, test } from "vitest";
import { Balancer } from "./support/balancer.js";
import { launch } from "./support/browser.js";
import { Network } from "./support/network.js";
import { sdkDir } from "./support/program.js";
import type { look } from "./support/tab-page.js";
import { listen } from "./support/talk.js";

const POST_EVERY_MS = 200;

/** A gateway's name ends with the id of its run. */
const nodeOf = (gateway?: string) => gateway?.split("#")[0];

async function partnersOf(network: Network, gateway?: string) {
  const { partners } = await (await fetch(`${network.node(gateway).admin}/status`)).json();
  return (partners as string[]).map(nodeOf);
}

/** The fourth gateway is yet to be added. */
async function startServers() {
  const network = await Network.start({ gateways: 4 });
  onTestFinished(() => network.stop());
  await network.liftLimits();
  const urls = network.gateways.map(({ web }) => web);
  await network.kill("gateway-3");
  const balancer = await Balancer.start(network.dir, urls.slice(0, 3));
  onTestFinished(() => balancer.stop());
  return { network, balancer, urls };
}

/** Returns the function that calls the page's app. */
async function openChromium(network: Network, url: string) {
  const entryPoints = [`${sdkDir}test/support/tab-page.ts`];
  const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "app", write: false });
  const site = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
  onTestFinished(() => void site.close());
  const browser = await launch(join(network.dir, "profile"));
  onTestFinished(() => browser.close());
  await browser.exposeFunction("grant", (user: string, identity: string) => network.grant(user, identity));
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
  await page.addScriptTag({ content: outputFiles[0]?.text });
  const call = <T>(name: string, ...args: unknown[]) => page.evaluate<T>(`app.${name}(...${JSON.stringify(args)})`);
  await call("open", network.key, [url], "ada");
  return call;
}

test("behind nginx, nothing is lost, repeated or misordered while gateways are added, killed, frozen and drained", {
  timeout: 180_000,
}, async () => {
  const { network, balancer, urls } = await startServers();
  const ada = await openChromium(network, balancer.url);
  const seen = () => ada<ReturnType<typeof look>>("look");
  const bob = await network.client("bob", { bridges: [balancer.url] });
  const bobs = listen(bob, "club");
  await Promise.all([ada("subscribe"), bobs.ready]);
  const adasTimer = await ada("chatter", "ada", POST_EVERY_MS);
  const fromBob: string[] = [];
  const bobsTimer = setInterval(
    () => void bob.send("club", `bob ${fromBob.push(`bob ${fromBob.length}`) - 1}`),
    POST_EVERY_MS,
  );
  onTestFinished(() => clearInterval(bobsTimer));

  const gone: (string | undefined)[] = [];
  const bothHearNewPosts = async () => {
    const [adasNext, bobsNext] = [`ada ${(await seen()).sent.length}`, `bob ${fromBob.length}`];
    await expect.poll(() => bobs.texts).toContain(adasNext);
    await expect.poll(async () => (await seen()).texts).toContain(bobsNext);
  };
  /** Returns the browser's gateway. */
  const talkGoesOn = async () => {
    await bothHearNewPosts();
    let gateway: string | undefined;
    const isThere = async () => {
      gateway = nodeOf((await seen()).bridge);
      return gateway?.startsWith("gateway-") === true && !gone.includes(gateway);
    };
    await expect.poll(isThere).toBe(true);
    return gateway;
  };

  gone.push(await talkGoesOn());
  await network.kill(gone[0]);
  await talkGoesOn();
  network.launch("gateway-3");
  await network.until("gateway-3", "readyz");
  await balancer.leadTo(urls);

  // The balancer goes on leading to the frozen one, so a client that returns can meet it.
  gone.push(await talkGoesOn());
  await network.freeze(gone[1]);
  onTestFinished(() => network.signal(gone[1], "SIGKILL"));
  await talkGoesOn();
  await ada("call", "disconnect");
  await ada("call", "connect");

  gone.push(await talkGoesOn());
  const namesSurvivor = (await partnersOf(network, gone[2])).some((name) => !gone.includes(name));
  network.signal(gone[2], "SIGTERM");
  await expect.poll(async () => nodeOf((await seen()).bridge)).not.toBe(gone[2]);
  // Otherwise the only way there is the balancer, which may well lead to the frozen one until the client falls back on the bridges.
  await (namesSurvivor ? talkGoesOn() : bothHearNewPosts());

  // Only one is left, so the browser has been at the added one after this.
  await balancer.leadTo(network.gateways.filter(({ name }) => !gone.includes(name)).map(({ web }) => web));
  await ada("call", "disconnect");
  await ada("call", "connect");
  expect([...gone, await talkGoesOn()]).toContain("gateway-3");

  clearInterval(bobsTimer);
  await ada("stopChatter", adasTimer);
  // These follow any post that is still on its way to the outbox.
  fromBob.push("bob ends");
  await Promise.all([ada("send", "ada ends"), bob.send("club", "bob ends")]);
  await expect.poll(() => bobs.texts).toEqual(expect.arrayContaining(["ada ends", "bob ends"]));
  await expect.poll(async () => (await seen()).states).toEqual(["saved"]);
  const saved = await network.texts("club");
  expect(saved.filter((text) => text.startsWith("ada"))).toEqual((await seen()).sent);
  expect(saved.filter((text) => text.startsWith("bob"))).toEqual(fromBob);
  await expect.poll(async () => [(await seen()).texts, bobs.texts]).toEqual([saved, saved]);
});
