// One process of bench/crowd.ts. Its senders fill their outboxes, and connect together when told to.
import { once } from "node:events";
import { WebSocket } from "ws";
import { Client, type Post } from "../src/index.js";
import { randomBytes } from "../src/util/bytes.js";
import { numbered } from "../test/support/talk.js";

export interface Orders {
  page: string;
  routes: Record<string, string>;
  users: string[];
  channels: number;
  posts: number;
  bytes: number;
}

const [orders] = (await once(process, "message")) as [Orders];
const { network, bridges } = await (await fetch(`${orders.page}/config`)).json();
let sentBytes = 0;

class Counted extends WebSocket {
  constructor(url: string) {
    super(orders.routes[url] ?? url);
  }

  override send(data: Uint8Array): void {
    sentBytes += data.length > orders.bytes ? orders.bytes : 0;
    super.send(data);
  }
}

async function prepare(user: string): Promise<{ client: Client; lanes: Post[][] }> {
  const grant = async (identity: string) => {
    const body = JSON.stringify({ user, identity });
    return (await (await fetch(`${orders.page}/grant`, { method: "POST", body })).json()).grant;
  };
  const client = await Client.open({ network, bridges, grant, WebSocket: Counted });
  await client.history(user, { limit: 0 });
  client.disconnect();
  const fill = (channel: string) =>
    Promise.all(Array.from({ length: orders.posts }, () => client.send(channel, randomBytes(orders.bytes))));
  return { client, lanes: await Promise.all(numbered(user, orders.channels).map(fill)) };
}

const senders = [];
for (const user of orders.users) senders.push(await prepare(user));
process.send?.("ready");
await once(process, "message");
for (const { client } of senders) client.connect();
for (const lane of senders.flatMap(({ lanes }) => lanes)) {
  const receipts = await Promise.all(lane.map(({ saved }) => saved));
  if (receipts.some(({ seq }, i) => seq !== i + 1)) throw new Error(`${lane[0]?.channel} is out of order`);
}
process.send?.(sentBytes);
await Promise.all(senders.map(({ client }) => client.close()));
process.disconnect();
