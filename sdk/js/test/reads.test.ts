import { setTimeout as sleep } from "node:timers/promises";
import { afterEach, beforeEach, describe, expect, test } from "vitest";
import type { Client } from "../src/index.js";
import { type Cut, Network } from "./support/network.js";
import { listen, numbered, say } from "./support/talk.js";

/** What one bridge's fault may cost a delivery, and so a read. */
const LIMIT_MS = 2500;
const CUTS: Record<string, Cut | undefined> = {
  frozen: undefined,
  "cut off": { mute: true, deaf: true, bridges: 3, clients: true },
  unheard: { mute: true, bridges: 3, clients: true },
  deaf: { deaf: true, bridges: 3, clients: true },
  "deaf to clients": { deaf: true, clients: true },
  "deaf to bridges": { deaf: true, bridges: 3 },
  "cut from two bridges": { mute: true, deaf: true, bridges: 2 },
  "cut from all bridges": { mute: true, deaf: true, bridges: 3 },
};
const KINDS = {
  history: async (client: Client, channel: string) => (await client.history(channel)).messages.length,
  subscribe: async (client: Client, channel: string) => {
    const heard = listen(client, channel, { start: "beginning" });
    await expect.poll(() => heard.texts).not.toEqual([]);
    heard.close();
    return heard.texts.length;
  },
};

describe.runIf(process.platform === "linux")("a read waits no longer than a delivery", () => {
  let network: Network;
  beforeEach(async () => {
    network = await Network.start({ shards: 4, bridges: 4 });
    await network.allowCuts();
  });
  afterEach(() => network.stop());

  test.each(Object.entries(CUTS))("when a bridge is %s", async (_, cut) => {
    const channels = numbered("room", 24);
    const writer = await network.client("writer");
    await Promise.all(channels.map((channel) => say(writer, channel, ["hello"])));
    const victim = writer.status.bridge;
    const open = async () => {
      const client = await network.client("historian", {
        channels: [channels[readers.length % channels.length] ?? ""],
      });
      await expect.poll(() => client.status.standby).toBeDefined();
      return client;
    };
    // Each client makes one kind of read, so that no other kind warns it of the fault.
    const readers: { client: Client; kind: keyof typeof KINDS }[] = [];
    for (const kind of ["history", "subscribe"] as const) {
      const has = (role: "bridge" | "standby") =>
        readers.some((reader) => reader.kind === kind && reader.client.status[role] === victim);
      while (!has("bridge") || !has("standby")) readers.push({ client: await open(), kind });
    }
    const reads: Promise<{ kind: string; turn: number; got: unknown; ms: number }>[] = [];
    for (const [turn, channel] of channels.entries()) {
      for (const { client, kind } of readers) {
        const began = performance.now();
        const answer = KINDS[kind](client, channel).catch(String);
        reads.push(answer.then((got) => ({ kind, turn, got, ms: performance.now() - began })));
      }
      if (turn === 3 && cut) await network.cut(victim, cut);
      else if (turn === 3) network.signal(victim, "SIGSTOP");
      await sleep(150);
    }
    const outcomes = await Promise.all(reads);
    expect(outcomes.filter(({ got, ms }) => got !== 1 || ms > LIMIT_MS)).toEqual([]);
  });
});
