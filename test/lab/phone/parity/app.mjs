// Some TypeScript clients that all do as each line of standard input says. Each line is answered with their deliveries so far.
import { createInterface } from "node:readline";
import { Client } from "@shardline/client";
import { WebSocket } from "ws";

class TrustingSocket extends WebSocket {
  constructor(url) {
    super(url, { rejectUnauthorized: false });
  }
}

async function main({ clients: count, network, bridges, channels, grants, payloadBytes, screenful }) {
  const grant = async (identity) => (await fetch(`${grants}/${identity}`)).text();
  let [clients, deliveries] = [[], 0];
  const start = async () => {
    const client = await Client.open({ network, bridges, channels, grant, WebSocket: TrustingSocket });
    const take = ({ messages }) => void (deliveries += messages?.length ?? 0);
    await Promise.all(channels.map((channel) => client.subscribe(channel, take).ready));
    return client;
  };
  const orders = {
    count: () => {},
    disconnect: (client) => client.disconnect(),
    connect: (client) => client.connect(),
    post: async (client) => (await client.send("aside", new Uint8Array(payloadBytes))).saved,
    read: (client) => client.history([channels[0]], { limit: screenful }),
  };
  for await (const order of createInterface({ input: process.stdin })) {
    if (order === "start") clients = await Promise.all(Array.from({ length: count }, start));
    else await Promise.all(clients.map(orders[order]));
    console.log(deliveries);
  }
  process.exit();
}

main(JSON.parse(process.argv[2]));
