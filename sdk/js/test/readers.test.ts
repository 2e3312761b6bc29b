// What a reader holds equals history, less the gaps that it was told of: from any start, and whatever happens.
import { expect, test } from "vitest";
import type { ChannelEvent, Client, Message, SubscribeOptions, Subscription } from "../src/index.js";
import { Disk } from "./model/disk.js";
import { Model } from "./model/model.js";
import { sleep } from "./support/one-fault.js";
import { seeded } from "./support/talk.js";

const CHANNEL = "club";
const SEEDS = Array.from({ length: Number(process.env.SEEDS ?? 40) }, (_, seed) => seed);
const STEPS = 30;

/** An application that does as the events say. */
class App {
  held: Message[] = [];
  /** The seqs that it has been told that it will not get. */
  excused = new Set<number>();
  /** When it was first told that nothing is missed. */
  promisedAt = Infinity;
  faults: string[] = [];
  ended = false;
  stalled = false;
  subscription?: Subscription;
  private at?: number;

  constructor(
    private readonly model: Model,
    private readonly options: SubscribeOptions,
    private readonly pause: () => number,
  ) {}

  subscribe(client: Client): void {
    this.ended = this.stalled = false;
    const handler = (event: ChannelEvent) => {
      this.take(event);
      return sleep(this.pause());
    };
    this.subscription = client.subscribe(CHANNEL, handler, this.options);
    this.subscription.ready.then(
      () => this.promised(),
      () => {},
    );
  }

  /** As a view that is built from `stored` would need. */
  async checkStored(client: Client): Promise<void> {
    const stored = await client.stored(CHANNEL, Infinity);
    const ids = (messages: Message[]) => messages.map(({ id }) => id);
    expect(ids(stored)).toEqual(ids(this.held.slice(this.held.length - stored.length)));
    if (stored.length > 0) expect(stored.at(-1)?.seq).toBe(this.at);
  }

  /** All that is not as it should be once the troubles are over. */
  wrongs(): string[] {
    const { saved } = this.model.log(CHANNEL);
    const first = this.options.start === "beginning" ? 0 : (this.held[0]?.seq ?? Infinity);
    const owed = saved.filter(({ seq, time }) => (seq >= first || time > this.promisedAt) && !this.excused.has(seq));
    return [
      ...this.faults,
      ...(this.ended || this.stalled || this.promisedAt === Infinity ? ["it does not go on"] : []),
      ...owed.filter(({ seq }) => !this.held.some((held) => held.seq === seq)).map(({ seq }) => `it lacks ${seq}`),
      ...this.held.filter(({ seq, time }) => saved[seq - 1]?.time !== time).map(({ seq }) => `it has a lost ${seq}`),
    ];
  }

  private promised(): void {
    this.promisedAt = Math.min(this.promisedAt, this.model.networkMs);
  }

  private take(event: ChannelEvent): void {
    if (event.kind === "stalled") this.promised();
    if (event.kind === "stalled" || event.kind === "resumed") this.stalled = event.kind === "stalled";
    if (event.kind === "ended") {
      this.ended = true;
      if (!/disk is full|revoked/.test(event.error.message)) this.faults.push(event.error.message);
    }
    for (const message of event.kind === "messages" ? event.messages : []) {
      if (message.seq !== (this.at ?? message.seq - 1) + 1) this.faults.push(`${message.seq} follows ${this.at}`);
      this.held.push(message);
      this.at = message.seq;
    }
    if (!("cursor" in event)) return;
    const { seq } = event.cursor;
    const from = event.kind === "gap" ? event.after.seq : (this.at ?? 0);
    if (event.kind === "gap" && from !== (this.at ?? from)) this.faults.push(`a gap from ${from} follows ${this.at}`);
    if (event.kind === "reset") {
      this.held = this.held.filter((message) => message.seq <= seq);
      this.excused = new Set([...this.excused].filter((excused) => excused <= seq));
    } else for (let excused = from + 1; excused <= seq; excused++) this.excused.add(excused);
    this.at = seq;
  }
}

async function play(model: Model, seed: number): Promise<void> {
  const random = seeded(seed + 1000);
  const upTo = (most: number) => Math.floor(random() * (most + 1));
  const pick = <T>(...choices: T[]) => choices[upTo(choices.length - 1)] as T;
  const [log, storage] = [model.log(CHANNEL), new Disk()];
  const options = {
    start: pick<SubscribeOptions["start"]>("now", "beginning", { last: 3 }),
    newest: pick(undefined, 2),
  };
  const app = new App(model, options, () => pick(0, 0, 50, 1500));
  let backendUpAt = 0;
  const grant = () => (performance.now() < backendUpAt ? Promise.reject(new Error("503")) : model.grant());
  const open = () => model.client("user", { storage, grant, user: "user" });
  const post = () => {
    if (model.outage("", model.map.home(CHANNEL)).leftMs === 0) model.post(CHANNEL, "text");
  };
  const stall = () => model.elect(model.map.home(CHANNEL), 1000 + upTo(8000));
  const deny = () => {
    backendUpAt = performance.now() + upTo(5000);
    model.revoke();
  };
  const remount = async () => {
    app.subscription?.close();
    if (random() < 0.7) await app.checkStored(client);
    app.subscribe(client);
  };
  const restart = async () => {
    storage.full = false;
    await client.close();
    client = await open();
    await app.checkStored(client);
    app.subscribe(client);
  };
  const troubles = [
    stall,
    deny,
    remount,
    remount,
    restart,
    () => model.rollBack(CHANNEL, log.head - upTo(6)),
    () => model.force(CHANNEL, log.head - upTo(6)),
    () => Object.assign(log, { gone: Math.max(log.gone, log.head - upTo(6)) }),
    () => Object.assign(storage, { full: !storage.full }),
  ];

  model.tellsCommitted = random() < 0.7;
  for (let i = 0; i < 5; i++) post();
  let client = await open();
  await sleep(1000);
  pick(stall, deny, () => {})();
  app.subscribe(client);
  const posting = setInterval(post, 230);
  await sleep(upTo(6000));
  for (let step = 0; step < STEPS; step++) {
    await sleep(pick(1, 20, 300, 2000));
    await pick(...troubles)();
  }
  await sleep(1);
  storage.full = false;
  clearInterval(posting);

  for (let waited = 0; waited < 60 && (waited < 3 || app.wrongs().length > 0); waited++) {
    if (app.ended) await remount();
    await sleep(1000);
  }
  expect(app.wrongs()).toEqual([]);
}

test.each(SEEDS)("a reader holds all of history but the gaps that it was told of, with seed %i", (seed) =>
  Model.play({ seed, rttMs: seed % 2 ? 2 : 100 }, (model) => play(model, seed)),
);
