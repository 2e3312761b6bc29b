import type { Client, Options } from "@shardline/client";
import { Chat } from "./chat.js";
import { openClient } from "./device.js";
import { ignoreRepeatedPresses } from "./dom.js";
import { chooseUser, offerRename } from "./name.js";
import { NetworkView } from "./network.js";
import { notify } from "./notice.js";
import { Refused } from "./refused.js";
import { trackUnsent } from "./stranded.js";

async function ask<T>(path: string, body?: object): Promise<T> {
  const response = await fetch(path, body && { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** Each try waits a while for the other tab to let go. */
async function openWhenFree(device: string, options: Options): Promise<Client> {
  for (;;) {
    try {
      return await openClient(device, options);
    } catch (error) {
      if ((error as { code?: string }).code !== "locked") throw error;
      notify(new Error(`${options.user} is chatting in another tab. Close it to go on here, or change the name.`));
    }
  }
}

async function start(): Promise<void> {
  let client: Client | undefined;
  ignoreRepeatedPresses();
  const user = chooseUser();
  offerRename(user, () => client?.outbox.length ?? 0);
  const view = new NetworkView(() => client?.status ?? { state: "offline" });
  void view.poll();
  const { network, bridges } = await ask<{ network: string; bridges: string[] }>("config");
  const device = `commonhall ${network} ${user}`;
  const grant = async (identity: string) => (await ask<{ grant: string }>("grant", { user, identity })).grant;
  client = await openWhenFree(device, { network, bridges, user, grant });
  const refused = new Refused(client, `refused ${device}`);
  // Each name has had a storage of its own in every release.
  await client.claim();
  trackUnsent(client, network, user);
  notify(undefined);
  client.on("status", () => view.draw());
  await new Chat(client, user, device, refused).start();
}

start().catch(notify);
