import { type ChannelEvent, Client, IndexedDbStorage } from "../src/index.js";
import { decodeFrames, encodeFrame } from "../src/protocol/frames.js";
import { type Bytes, concat } from "../src/util/bytes.js";
import { Deferred } from "../src/util/deferred.js";

export interface Device {
  network: string;
  routes: Record<string, string>;
  database: string;
  /** How long its backend takes to give a grant. */
  grantMs: number;
  /** Its reads do not ask for compressed pages. */
  plain: boolean;
}

const granted = new Deferred<string>();
let client: Client;

function withoutCompression(data: Bytes): Bytes {
  const frames = decodeFrames(data);
  for (const frame of frames) if (frame.case === "read") frame.value.inflates = false;
  return concat(...frames.map(encodeFrame));
}

/** Starts the app, and returns its identity. */
export async function open({ network, routes, database, grantMs, plain }: Device): Promise<string> {
  const Shaped = class extends WebSocket {
    constructor(url: string) {
      super(routes[url] ?? url);
    }
    override send(data: Bytes): void {
      super.send(plain ? withoutCompression(data) : data);
    }
  };
  const grant = () => new Promise((resolve) => setTimeout(resolve, grantMs)).then(() => granted.promise);
  const [storage, bridges] = [await IndexedDbStorage.open(database), Object.keys(routes)];
  client = await Client.open({ network, bridges, user: "phone", grant, storage, keep: Infinity, WebSocket: Shaped });
  return client.identity;
}

/** Connects once, so that the storage has the map, and ends the app. */
export async function leave(grant: string): Promise<void> {
  granted.resolve(grant);
  await client.history("any", { limit: 0 });
  await client.close();
}

/** Starts the app again. It times the sidebar and the first channel's screenful, and then that channel's whole catch-up to the disk. */
export async function comeBack(device: Device, grant: string, channels: [string, ...string[]]) {
  const began = performance.now();
  granted.resolve(grant);
  await open(device);
  const got = { counted: 0, previews: 0, inOrder: 0 };
  const sidebar = client.watch(
    channels,
    (event) => {
      got.counted += event.kind === "head" ? event.head.posts : NaN;
      got.previews += event.kind === "head" && event.head.preview ? 1 : 0;
    },
    { preview: true },
  );
  const [{ messages }] = await Promise.all([client.history(channels[0], { limit: 50 }), sidebar.ready]);
  const shownAt = performance.now();

  const caughtUp = new Deferred<void>();
  const follow = (event: ChannelEvent) => {
    for (const { seq } of event.kind === "messages" ? event.messages : [])
      got.inOrder += seq === got.inOrder + 1 ? 1 : NaN;
  };
  client.on("progress", ({ done, total }) => done === total && caughtUp.resolve());
  client.subscribe(channels[0], follow, { start: "beginning" });
  await caughtUp.promise;
  const restMs = performance.now() - shownAt;
  await client.close();
  indexedDB.deleteDatabase(device.database);
  return { ...got, shown: messages.length, screenMs: shownAt - began, restMs };
}
