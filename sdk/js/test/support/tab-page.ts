// One tab of an application that shares its client.
import { reactive } from "@vue/reactivity";
import {
  type Client,
  IndexedDbStorage,
  openShared,
  type Post,
  ShardlineError,
  type SubscribeOptions,
} from "../../src/index.js";
import type { StateEvent } from "../../src/state/reader.js";
import { fenceOff } from "../../src/storage/browser/indexeddb.js";
import { listen, textOf } from "./talk.js";

declare function grant(user: string, identity: string): Promise<string>;

let client: Client;
let reading: ReturnType<typeof listen> | undefined;
let counted = 0;
let topic = "";
const posts: Post[] = [];
const watchStalls: string[] = [];
const signals: string[] = [];

const isAboutStall = (kind: string) => kind === "stalled" || kind === "resumed";

export async function open(network: string, bridges: string[], user: string): Promise<string> {
  const options = { network, bridges, user, grant: (identity: string) => grant(user, identity) };
  client = reactive(await openShared("app", options)) as Client;
  return client.identity;
}

export function subscribe(options?: SubscribeOptions): Promise<void> {
  reading = listen(client, "club", options && reactive(options));
  return reading.ready;
}

export function watch(): Promise<void> {
  const list = client.watch([], (event) => {
    if (event.kind === "head") counted = event.head.posts;
    if (isAboutStall(event.kind)) watchStalls.push(event.kind);
  });
  list.add("club");
  return list.ready;
}

export async function followTopic(): Promise<void> {
  const { cursor } = await client.state("club");
  const take = (event: StateEvent) => {
    if (event.kind === "changes") for (const { value } of event.entries) topic = new TextDecoder().decode(value);
  };
  client.followState("club", take, { after: cursor });
}

export function hear(): Promise<void> {
  return client.listen("club", (event) => {
    if (event.kind === "signal") signals.push(new TextDecoder().decode(event.payload));
  }).ready;
}

/** Returns the error's code, if there is one. */
export async function deleteAndClose(id: string): Promise<string | undefined> {
  const [deletion] = await Promise.allSettled([client.delete("club", id), client.close()]);
  return deletion.status === "rejected" ? deletion.reason.code : undefined;
}

/** As a page does that has thawed, and not yet heard that its lock is gone. */
export async function writeBehindAFence() {
  const storage = await IndexedDbStorage.open("fenced");
  await fenceOff("fenced");
  const outcome = await storage.write([{ put: "late", value: new Uint8Array(1) }], true).catch(({ code }) => code);
  return { outcome, written: (await storage.get("late")) !== undefined };
}

export const setTopic = async (text: string) => void (await (await client.setState("club", "topic", text)).saved);

/** Its handler never returns. */
export const hang = () => client.subscribe("club", ({ kind }) => kind === "messages" && new Promise(() => {})).ready;

export async function send(...texts: string[]): Promise<void> {
  posts.push(...(await Promise.all(texts.map((text) => client.send("club", text)))));
}

export function chatter(label: string, everyMs: number): number {
  let count = 0;
  return window.setInterval(() => send(`${label} ${count++}`).catch(() => {}), everyMs);
}

export const stopChatter = (timer: number) => clearInterval(timer);
export const cancelLast = () => client.cancel(reactive(posts.at(-1) as Post) as Post);
export const stored = async () => (await client.stored("club")).map(textOf);
export const hide = () => void Object.defineProperty(document, "hidden", { value: true });

export async function call(method: keyof Client, ...args: unknown[]): Promise<unknown> {
  try {
    return await (client[method] as (...args: unknown[]) => unknown)(...args);
  } catch (error) {
    return error instanceof ShardlineError ? error.code : String(error);
  }
}

export const look = () => ({
  state: client.status.state,
  bridge: client.status.bridge,
  texts: reading?.texts ?? [],
  ends: reading?.others.filter(({ kind }) => kind === "ended").length,
  sent: posts.map(({ payload }) => new TextDecoder().decode(payload)),
  states: [...new Set(posts.map(({ state }) => state))],
  outbox: client.outbox.length,
  resets: reading?.others.flatMap((event) => (event.kind === "reset" ? event.cursor.seq : [])),
  stalls: reading?.others.map(({ kind }) => kind).filter(isAboutStall),
  watchStalls,
  signals,
  counted,
  topic,
});

export async function isHost(): Promise<boolean> {
  const name = crypto.randomUUID();
  const { held = [] } = await navigator.locks.request(name, () => navigator.locks.query());
  const holderOf = (lock: string) => held.find((info) => info.name === lock)?.clientId;
  return holderOf("shardline app") === holderOf(name);
}
