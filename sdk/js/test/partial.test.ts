// Reads of many channels, of which some cannot be answered, and reads that outlast their links.
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import type { PartialHistoryError } from "../src/index.js";
import { Network } from "./support/network.js";
import { listen, numbered, say, textOf } from "./support/talk.js";

async function start(layout?: Parameters<typeof Network.start>[0]): Promise<Network> {
  const network = await Network.start(layout);
  onTestFinished(() => network.stop());
  return network;
}

const failure = (call: Promise<unknown>) => call.catch((error) => error) as Promise<PartialHistoryError>;

test("a denied channel is named, and the others answer", async () => {
  const network = await start();
  const grant = (identity: string) => network.grant("ann", identity, { prefix: "open/" });
  const client = await network.client("ann", { grant });
  await say(client, "open/b", ["hello"]);
  const { code, pages, failures } = await failure(client.history(["open/a", "closed", "open/b"]));
  expect(code).toBe("denied");
  expect(pages.map(({ channel, messages }) => [channel, ...messages.map(textOf)])).toEqual([
    ["open/a"],
    ["open/b", "hello"],
  ]);
  expect([...failures].map(([channel, { code }]) => [channel, code])).toEqual([["closed", "denied"]]);
});

test("the channels of a stalled shard are named, the others answer, and subscriptions resume", async () => {
  const network = await start({ shards: 4, bridges: 4 });
  const channels = numbered("room", 20);
  const writer = await network.client("writer");
  await Promise.all(channels.map((channel) => say(writer, channel, ["hello"])));
  await writer.close();
  // Two shards have seats on both, and two on only one.
  const frozen = ["bridge-0", "bridge-1"];
  for (const name of frozen) await network.freeze(name);
  const thaw = () => frozen.map((name) => network.signal(name, "SIGCONT"));
  onTestFinished(() => void thaw());
  const client = await network.client("reader", { bridges: network.urls.slice(2) });
  const heard = new Map(channels.map((channel) => [channel, listen(client, channel, { start: "beginning" })]));
  const told = (kind: string) =>
    channels.filter((name) => heard.get(name)?.others.some((event) => event.kind === kind));
  await expect
    .poll(() => told("caught-up").length > 0 && new Set([...told("caught-up"), ...told("stalled")]).size)
    .toBe(20);

  const { pages, failures } = await failure(client.history(channels));
  expect(pages.length).toBeGreaterThan(0);
  await expect.poll(() => told("caught-up")).toEqual(pages.map(({ channel }) => channel));
  for (const { messages } of pages) expect(messages.map(textOf)).toEqual(["hello"]);
  expect(pages.length + failures.size).toBe(20);
  for (const [channel, { code }] of failures)
    expect([code, told("stalled").includes(channel)]).toEqual(["unavailable", true]);

  thaw();
  await expect.poll(() => told("caught-up")).toEqual(channels);
  expect(told("resumed")).toEqual(told("stalled"));
  for (const { texts } of heard.values()) expect(texts).toEqual(["hello"]);
});

test("history goes on where it was when each link is cut before its end", async () => {
  const network = await start();
  await network.liftLimits();
  const texts = numbered("x".repeat(10_000), 300);
  const writer = await network.client("writer");
  await Promise.all(["a", "b"].map((channel) => say(writer, channel, texts)));
  let received = 0;
  /** As behind a balancer that ends every link early. */
  class Brief extends WebSocket {
    private leftBytes = 1 << 20;
    override emit(event: string, ...args: unknown[]): boolean {
      if (event !== "message") return super.emit(event, ...args);
      const { byteLength } = args[0] as ArrayBuffer;
      this.leftBytes -= byteLength;
      if (this.leftBytes < 0) this.terminate();
      else received += byteLength;
      return this.leftBytes >= 0 && super.emit(event, ...args);
    }
  }
  const client = await network.client("reader", { WebSocket: Brief });
  const pages = await client.history(["a", "b"], { limit: 250 });
  for (const { messages, more } of pages) expect([messages.map(textOf), more]).toEqual([texts.slice(50), true]);
  expect(received).toBeLessThan(2 * 500 * 10_000);
});
