// What a sidebar costs a phone in bytes: watched, watched with previews, and subscribed.
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { WebSocket } from "ws";
import type { WatchEvent } from "../src/index.js";
import { Network } from "../test/support/network.js";
import { setup } from "../test/support/program.js";
import { numbered, say, seeded } from "../test/support/talk.js";
import { chatter } from "./chatter.js";

/** The link is plain loopback, so these are added: WebSocket's and TLS's to a message, and TCP's and IP's to a segment and its ACK. */
const MESSAGE_OVERHEAD = 6 + 22;
const SEGMENT_OVERHEAD = 2 * 52;
const SEGMENT_BYTES = 1448;

const PREVIEW_BYTES: Record<string, number> = { previews: 160, "previews of 40 bytes": 40, "previews of 20 bytes": 20 };
const WAYS = ["idle", "watched", "15 previews of 40 bytes", ...Object.keys(PREVIEW_BYTES), "subscribed"];

const number = (usual: number) => ({ type: "string", default: String(usual) }) as const;
const { values } = parseArgs({
  options: { channels: number(200), rate: number(30), busiest: number(16), seconds: number(60), seed: number(1) },
});
const [rate, seconds] = [Number(values.rate), Number(values.seconds)];
const [random, post] = [seeded(Number(values.seed)), chatter(Number(values.seed))];
const channels = numbered("community/channel", Number(values.channels));

async function openPhone(network: Network, way: string) {
  const phone = { way, bytes: 0, slowestMs: 0, counts: new Map<string, number>() };
  const count = ({ byteLength }: { byteLength: number }) => {
    phone.bytes += byteLength + MESSAGE_OVERHEAD + SEGMENT_OVERHEAD * Math.ceil(byteLength / SEGMENT_BYTES);
  };
  class Counted extends WebSocket {
    constructor(url: string) {
      super(url);
      this.on("message", (data: ArrayBuffer) => count(data));
    }
    override send(data: Uint8Array): void {
      count(data);
      super.send(data);
    }
  }
  const client = await network.client(`phone-${WAYS.indexOf(way)}`, { WebSocket: Counted });
  const note = (channel: string, posts: number) => {
    const oldest = sentAt.get(channel)?.[phone.counts.get(channel) ?? 0];
    phone.slowestMs = Math.max(phone.slowestMs, performance.now() - (oldest ?? Infinity));
    phone.counts.set(channel, posts);
  };
  const noteHead = (event: WatchEvent) => event.kind === "head" && note(event.channel, event.head.posts);
  const subscribe = (channel: string) =>
    client.subscribe(channel, (event) => event.kind === "messages" && note(channel, event.messages.at(-1)?.seq ?? 0));
  if (way === "subscribed") await Promise.all(channels.map((channel) => subscribe(channel).ready));
  else if (way !== "idle") await client.watch(channels, noteHead, { previewBytes: PREVIEW_BYTES[way] }).ready;
  if (way.startsWith("15")) await client.watch(channels.slice(0, 15), () => {}, { previewBytes: 40 }).ready;
  return phone;
}

const sentAt = new Map(channels.map((channel) => [channel, [] as number[]]));
setup();
const network = await Network.start({ shards: 4, bridges: 4, peers: 0 });
try {
  await network.liftLimits();
  const writer = await network.client("writer");
  const phones = await Promise.all(WAYS.map((way) => openPhone(network, way)));
  await sleep(3000);
  for (const phone of phones) phone.bytes = 0;
  const [began, saved] = [performance.now(), []] as [number, Promise<unknown>[]];
  for (let i = 1; i <= rate * seconds; i++) {
    await sleep(began + (1000 * i) / rate - performance.now());
    const index = random() < Number(values.busiest) / rate ? 0 : 1 + Math.floor(random() * (channels.length - 1));
    const channel = channels[index] as string;
    sentAt.get(channel)?.push(performance.now());
    saved.push(say(writer, channel, [post()]));
  }
  const megabytes = phones.map(({ bytes }) => (bytes * 3600) / seconds / 1e6);
  await Promise.all([...saved, sleep(5000)]);
  for (const [i, { way, counts, slowestMs }] of phones.entries()) {
    const wrong = channels.find((channel) => (counts.get(channel) ?? 0) !== sentAt.get(channel)?.length);
    if (wrong && way !== "idle") throw new Error(`${way}: ${wrong} has ${counts.get(wrong)} posts`);
    console.log(`${way}: ${megabytes[i]?.toFixed(2)} MB an hour; the slowest count took ${Math.round(slowestMs)} ms`);
  }
} finally {
  await network.stop();
}
