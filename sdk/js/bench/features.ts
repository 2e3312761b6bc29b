// The TypeScript client's part of the Go benchmarks in test/features, which start it and check its counts.
import { createInterface } from "node:readline";
import { Client, type Message, type Post } from "../src/index-node.js";
import { FileStorage } from "../src/node.js";

interface Job {
  channel: string;
  names: string[];
  ids: string[];
  want: number;
}

const [network = "", bridge = "", folder = ""] = process.argv.slice(2);
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const hear = async () => JSON.parse((await lines.next()).value ?? "null");
const answer = (value: unknown) => console.log(JSON.stringify(value));

let token: Promise<string> | undefined;
function grant(identity: string) {
  if (!token) answer(identity);
  token ??= hear();
  return token;
}
const storage = await FileStorage.open(folder);
const client = await Client.open({ network, bridges: [bridge], user: "typescript", grant, storage });

const decoder = new TextDecoder();
const text = (seq: number) => `${seq}${" lorem ipsum".repeat(16)}`;
const whole = (message?: Message) => message !== undefined && decoder.decode(message.payload) === text(message.seq);
const count = (answers: boolean[]) => answers.filter(Boolean).length;
const savedAs = async (post: Promise<Post>, seq: number) => (await (await post).saved).seq === seq;
const tidy: (() => unknown)[] = [];

async function inTurn(times: number, call: (i: number) => Promise<boolean>) {
  let right = 0;
  for (let i = 0; i < times; i++) if (await call(i)) right++;
  return right;
}

/** Counts the right ones among the first answers that handlers note. */
function gather(want: number, begin: (note: (right: boolean) => void) => void) {
  const answers: boolean[] = [];
  return new Promise<number>((resolve) => begin((right) => answers.push(right) === want && resolve(count(answers))));
}

function subscribe(channels: string[], want: number) {
  return gather(want, (note) => {
    for (const channel of channels) {
      client.subscribe(
        channel,
        (event) => {
          if (event.kind === "messages") for (const message of event.messages) note(whole(message));
        },
        { start: "beginning" },
      );
      tidy.push(() => client.forget(channel));
    }
  });
}

function listen({ names, want }: Job, kind: "signal" | "count") {
  return gather(want, (note) => {
    for (const channel of names) {
      const listener = client.listen(channel, (event) => event.kind === kind && note(true));
      tidy.push(() => listener.close());
      if (kind === "signal") void client.signal(channel, "typing");
    }
  });
}

async function history({ channel, ids, want }: Job) {
  const { messages } = await client.history(channel, { limit: want });
  return count(messages.map((message, i) => whole(message) && message.id === ids[i]));
}

const features: Record<string, (job: Job) => Promise<number>> = {
  history,
  newest: history,
  post: ({ channel, want }) => inTurn(want, (i) => savedAs(client.send(channel, text(i + 1)), i + 1)),
  burst: async ({ channel, want }) =>
    count(await Promise.all(Array.from({ length: want }, (_, i) => savedAs(client.send(channel, text(i + 1)), i + 1)))),
  "catch-up": ({ channel, want }) => subscribe([channel], want),
  subscribe: ({ names, want }) => subscribe(names, want),
  message: ({ channel, ids, want }) => inTurn(want, async (i) => whole(await client.message(channel, ids[i] ?? ""))),
  delete: ({ channel, ids, want }) => inTurn(want, (i) => savedAs(client.delete(channel, ids[i] ?? ""), want + i + 1)),
  mark: ({ channel, want }) =>
    inTurn(want, async (i) => Boolean(await (await client.setState(channel, `read/${i}`, `read/${i}`)).saved)),
  async markers({ channel }) {
    const { entries } = await client.state(channel, { prefix: "read/" });
    return count(entries.map(({ name, value }) => decoder.decode(value) === name));
  },
  async reactions({ channel, ids }) {
    const { counts } = await client.state(channel, { about: ids, count: true });
    return count(counts.map((reaction) => reaction.count === 1));
  },
  heads: async ({ names }) => count((await client.history(names, { limit: 0 })).map(({ head }) => head.seq === 1)),
  watch: ({ names, want }) =>
    gather(want, (note) => {
      const watch = client.watch(names, (e) => e.kind === "head" && note(e.head.posts === 1), { preview: true });
      tidy.push(() => watch.close());
    }),
  signal: (job) => listen(job, "signal"),
  listen: (job) => listen(job, "count"),
  presence: async ({ names }) =>
    count((await client.presence(["writer", ...names.slice(1)])).map(({ online }, i) => online === (i === 0))),
};

await client.history("connected");
answer(Object.keys(features));
for (let request = await hear(); request; request = await hear()) {
  const [name, job] = request;
  if (name === "tidy") await Promise.all(tidy.splice(0).map((step) => step()));
  answer((await features[name]?.(job)) ?? 0);
}
await client.close();
