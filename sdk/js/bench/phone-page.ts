import { Deferred } from "../src/deferred.js";
import { Client, IndexedDbStorage } from "../src/index.js";

declare function grant(identity: string): Promise<string>;

export interface Trip {
  network: string;
  routes: Record<string, string>;
  channels: string[];
  database: string;
}

let client: Client;
let seqs: Map<string, number>;
let payloadBytes = 0;

/** Subscribes a new phone to every channel, and takes it offline. */
export async function leave({ network, routes, channels, database }: Trip): Promise<void> {
  const Shaped = class extends WebSocket {
    constructor(url: string) {
      super(routes[url] ?? url);
    }
  };
  const storage = await IndexedDbStorage.open(database);
  const options = { network, bridges: Object.keys(routes), grant, storage, keep: Infinity, WebSocket: Shaped };
  client = await Client.open(options);
  await client.history(channels, { limit: 0 });
  client.disconnect();
  seqs = new Map(channels.map((channel) => [channel, 0]));
  payloadBytes = 0;
  for (const channel of channels) {
    const after = { seq: 0, epoch: 0 };
    client.subscribe(
      channel,
      (event) => {
        for (const { seq, payload } of event.kind === "messages" ? event.messages : []) {
          if (seqs.get(channel) === seq - 1) seqs.set(channel, seq);
          else seqs.set(channel, Number.NaN);
          payloadBytes += payload.length;
        }
      },
      { after },
    );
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
  return { screenfulMs, shown: pages.flatMap(({ messages }) => messages).length, catchUpMs, inOrder, payloadBytes };
}
