import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import type { ChannelEvent, Client } from "../src/index.js";
import { FileStorage } from "../src/node.js";
import { Network } from "./support/network.js";
import { sleep } from "./support/one-fault.js";
import { numbered, say, seeded } from "./support/talk.js";

const PHONES = Number(process.env.PHONES ?? 6);
const STEPS = Number(process.env.STEPS ?? 16);

/** It sleeps, wakes, posts and restarts at random, and notes each seq as delivered or as left out. */
class Phone {
  readonly covered: number[] = [];
  readonly posted: string[] = [];
  readonly gaps: Extract<ChannelEvent, { kind: "gap" }>[] = [];
  client!: Client;

  constructor(
    private readonly network: Network,
    readonly user: string,
  ) {}

  async live(random: () => number): Promise<void> {
    await this.open();
    for (let step = 0; step < STEPS; step++) {
      const choice = random();
      if (choice < 0.35) this.client.background();
      else if (choice < 0.8) this.client.foreground();
      else await this.client.close().then(() => this.open());
      this.posted.push(`${this.user} ${step}`);
      await this.client.send("square", `${this.user} ${step}`);
      await sleep(random() * 600);
    }
    this.client.foreground();
  }

  private async open(): Promise<void> {
    const { network, user } = this;
    const storage = await FileStorage.open(join(network.dir, user), { logBytes: 30_000 });
    this.client = await network.client(user, { storage, keep: 100 });
    const note = (event: ChannelEvent) => {
      if (event.kind === "messages") this.covered.push(...event.messages.map(({ seq }) => seq));
      if (event.kind !== "gap") return;
      this.gaps.push(event);
      for (let seq = event.after.seq + 1; seq < event.before.seq; seq++) this.covered.push(seq);
    };
    this.client.subscribe("square", note, { start: "beginning", newest: 20 });
  }
}

test("phones that sleep and restart in busy talk, while a bridge dies, account for every message once", async () => {
  const network = await Network.start();
  onTestFinished(() => network.stop());
  await network.liftLimits();
  const talker = await network.client("talker");
  const phones = numbered("phone", PHONES).map((user) => new Phone(network, user));
  let living = true;
  const lives = Promise.all(phones.map((phone, i) => phone.live(seeded(i)))).finally(() => {
    living = false;
  });
  for (let turn = 0; living; turn++) {
    await Promise.all([say(talker, "square", numbered("x".repeat(300), 20)), sleep(100)]);
    if (turn === 15) await network.kill(talker.status.bridge);
  }
  await lives;
  await expect.poll(() => phones.flatMap(({ client }) => client.outbox)).toEqual([]);
  const texts = await network.texts("square");
  for (const { user, client, covered, posted, gaps } of phones) {
    expect(texts.filter((text) => text.startsWith(`${user} `))).toEqual(posted);
    await expect.poll(() => covered).toEqual(texts.map((_, i) => i + 1));
    for (const gap of gaps) {
      const { messages } = await client.history("square", { ...gap, limit: 10_000 });
      expect(messages.map(({ seq }) => seq)).toEqual(covered.slice(gap.after.seq, gap.cursor.seq));
    }
  }
  expect(phones.flatMap(({ gaps }) => gaps).length).toBeGreaterThan(0);
});
