import { type ChannelEvent, Client, IndexedDbStorage } from "../src/index.js";
import { Deferred } from "../src/util/deferred.js";

const granted = new Deferred<string>();
/** How far each channel has come with no gap or repeat. */
const seqs = new Map<string, number>();
let client: Client;

/** Starts a new phone, and returns its identity. */
export async function open(network: string, routes: Record<string, string>, database: string): Promise<string> {
  const Shaped = class extends WebSocket {
    constructor(url: string) {
      super(routes[url] ?? url);
    }
  };
  const storage = await IndexedDbStorage.open(database);
  const grant = () => granted.promise;
  client = await Client.open({
    network,
    bridges: Object.keys(routes),
    grant,
    storage,
    keep: Infinity,
    WebSocket: Shaped,
  });
  return client.identity;
}

/** Connects once, and goes offline with a cursor at the start of every channel. */
export async function leave(grant: string, channels: string[]): Promise<void> {
  granted.resolve(grant);
  await client.history(channels, { limit: 0 });
  client.disconnect();
  for (const channel of channels) {
    seqs.set(channel, 0);
    const follow = (event: ChannelEvent) => {
      for (const { seq } of event.kind === "messages" ? event.messages : []) {
        seqs.set(channel, seqs.get(channel) === seq - 1 ? seq : -1);
      }
    };
    client.subscribe(channel, follow, { after: { seq: 0, epoch: 0 } });
  }
}

/** Reconnects, and times the newest screenful and then, if asked, the whole catch-up to the disk. */
export async function comeBack(whole: boolean) {
  const caughtUp = new Deferred<void>();
  client.on("progress", ({ done, total }) => done === total && caughtUp.resolve());
  const start = performance.now();
  client.connect();
  const pages = await client.history([...seqs.keys()], { limit: 50 });
  const screenfulMs = performance.now() - start;
  if (whole) await caughtUp.promise;
  const catchUpMs = performance.now() - start;
  await client.close();
  const inOrder = [...seqs.values()].reduce((sum, seq) => sum + seq, 0);
  return { screenfulMs, shown: pages.flatMap(({ messages }) => messages).length, catchUpMs, inOrder };
}
