// Reads and posts that span one bridge's fault. They run on real bridges and on the model alike.
import type { Client, Options } from "../../src/index.js";
import { listen, numbered, say, textOf } from "./talk.js";

/** Which ways a bridge loses, to how many of the other bridges, and whether to clients. */
export interface Cut {
  mute?: boolean;
  deaf?: boolean;
  bridges?: number;
  clients?: boolean;
}

export type Fault = Cut | "frozen";

export const FAULTS: Record<string, Fault> = {
  frozen: "frozen",
  "cut off": { mute: true, deaf: true, bridges: 3, clients: true },
  unheard: { mute: true, bridges: 3, clients: true },
  deaf: { deaf: true, bridges: 3, clients: true },
  "deaf to clients": { deaf: true, clients: true },
  "deaf to bridges": { deaf: true, bridges: 3 },
  "cut from two bridges": { mute: true, deaf: true, bridges: 2 },
  "cut from all bridges": { mute: true, deaf: true, bridges: 3 },
};

/** A network of four shards on four bridges. */
export interface Stage {
  client(user: string, options?: Partial<Options>): Promise<Client>;
  fail(bridge: string | undefined, fault: Fault): Promise<void>;
}

const TURN_MS = 150;
const CHANNELS = numbered("room", 24);

/** On the global timers, which the model replaces. */
export const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

export async function until(holds: () => unknown): Promise<void> {
  const deadline = performance.now() + 30_000;
  for (; !holds(); await sleep(20)) if (performance.now() > deadline) throw new Error(`30 s passed before ${holds}`);
}

/** Opens clients until one has the victim as its bridge and one as its standby. */
async function surround(stage: Stage, user: string, victim: string | undefined): Promise<Client[]> {
  const clients: Client[] = [];
  const has = (role: "bridge" | "standby") => clients.some(({ status }) => status[role] === victim);
  while (!has("bridge") || !has("standby")) {
    const client = await stage.client(user, { channels: [CHANNELS[clients.length % CHANNELS.length] ?? ""] });
    await until(() => client.status.standby);
    clients.push(client);
  }
  return clients;
}

const READS = {
  history: async (client: Client, channel: string) => (await client.history(channel)).messages.length,
  subscribe: async (client: Client, channel: string) => {
    const heard = listen(client, channel, { start: "beginning" });
    await until(() => heard.texts.length > 0);
    heard.close();
    return heard.texts.length;
  },
};

export interface Outcome {
  kind: string;
  turn: number;
  /** How many copies of the one message came, or the error. */
  got: unknown;
  ms: number;
}

function timed(kind: string, turn: number, work: () => Promise<number>): Promise<Outcome> {
  const began = performance.now();
  return work()
    .catch(String)
    .then((got) => ({ kind, turn, got, ms: performance.now() - began }));
}

export async function readThrough(stage: Stage, fault: Fault): Promise<Outcome[]> {
  const writer = await stage.client("writer");
  await Promise.all(CHANNELS.map((channel) => say(writer, channel, ["hello"])));
  const victim = writer.status.bridge;
  // Each client makes one kind of read, so that no other kind warns it of the fault.
  const readers: { client: Client; kind: keyof typeof READS }[] = [];
  for (const kind of ["history", "subscribe"] as const) {
    for (const client of await surround(stage, "historian", victim)) readers.push({ client, kind });
  }
  const reads: Promise<Outcome>[] = [];
  for (const [turn, channel] of CHANNELS.entries()) {
    for (const { client, kind } of readers) reads.push(timed(kind, turn, () => READS[kind](client, channel)));
    if (turn === 3) await stage.fail(victim, fault);
    await sleep(TURN_MS);
  }
  return Promise.all(reads);
}

/** Times pairs of posts from their send to each subscriber. Senders subscribe to nothing that could warn them. */
export async function postThrough(stage: Stage, fault: Fault): Promise<Outcome[]> {
  const victim = "bridge-0";
  const senders = await surround(stage, "sender", victim);
  const listeners = await surround(stage, "listener", victim);
  const sentAt: number[] = [];
  const outcomes = new Map<string, Outcome>();
  const follow = (client: Client, channel: string, turn: number) =>
    client.subscribe(channel, (event) => {
      for (const message of event.kind === "messages" ? event.messages : []) {
        const delivery = `${client.identity} ${message.key}`;
        const got = Number(outcomes.get(delivery)?.got ?? 0) + 1;
        outcomes.set(delivery, { kind: textOf(message), turn, got, ms: performance.now() - (sentAt[turn] ?? 0) });
      }
    }).ready;
  await Promise.all(listeners.flatMap((client) => CHANNELS.map((channel, turn) => follow(client, channel, turn))));
  const posts: Promise<unknown>[] = [];
  for (const [turn, channel] of CHANNELS.entries()) {
    sentAt.push(performance.now());
    for (const sender of senders) {
      const role = (["bridge", "standby"] as const).find((role) => sender.status[role] === victim);
      posts.push(say(sender, channel, numbered(`${role ?? "neither link"} failed, post`, 2)));
    }
    if (turn === 8) await stage.fail(victim, fault);
    await sleep(TURN_MS);
  }
  await Promise.all([...posts, until(() => outcomes.size === 2 * posts.length * listeners.length)]);
  return [...outcomes.values()];
}
