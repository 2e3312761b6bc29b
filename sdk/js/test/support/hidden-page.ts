import { Client } from "../../src/index.js";
import { Deferred } from "../../src/util/deferred.js";
import { until } from "./one-fault.js";
import { listen } from "./talk.js";

const granted = new Deferred<string>();
let client: Client;
let heard: ReturnType<typeof listen>;
let chainedAt = performance.now();
setInterval(() => {
  chainedAt = performance.now();
}, 100);

/** Returns the device's key, for which the test then issues a grant. */
export async function open(network: string, bridges: string[]): Promise<string> {
  client = await Client.open({ network, bridges, grant: () => granted.promise });
  return client.identity;
}

export async function follow(grant: string, channel: string): Promise<void> {
  granted.resolve(grant);
  heard = listen(client, channel);
  await Promise.all([heard.ready, until(() => client.status.standby)]);
}

export const look = () => ({
  bridge: client.status.bridge,
  texts: heard.texts,
  /** How long an ordinary interval has been held up. */
  throttledMs: performance.now() - chainedAt,
});
