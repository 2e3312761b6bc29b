import { Chat, notify } from "./chat.js";
import { openClient } from "./device.js";
import { find, onSubmit } from "./dom.js";
import { recall, remember } from "./memory.js";
import { NetworkView } from "./network.js";

async function ask<T>(path: string, body?: object): Promise<T> {
  const response = await fetch(path, body && { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** Each name has its own key and storage, so two tabs under two names can talk to each other. */
function chooseUser(): string {
  const named = new URLSearchParams(location.search).get("user");
  const user = named || recall("user", String) || `guest-${Math.floor(1000 + Math.random() * 9000)}`;
  if (!named) remember("user", user);
  const input = find<HTMLInputElement>("#rename input");
  input.value = user;
  onSubmit("#rename", () => {
    const query = new URLSearchParams(location.search);
    query.set("user", input.value.trim());
    location.search = String(query);
  });
  return user;
}

async function start(): Promise<void> {
  const user = chooseUser();
  const { network, bridges } = await ask<{ network: string; bridges: string[] }>("config");
  const device = `commonhall ${network} ${user}`;
  const grant = async (identity: string) => (await ask<{ grant: string }>("grant", { user, identity })).grant;
  const client = await openClient(device, { network, bridges, grant }).catch((error) => {
    const advice = `${user} is chatting in another tab. Close it, or post under another name.`;
    throw error.code === "locked" ? new Error(advice) : error;
  });
  const view = new NetworkView(() => client.status);
  client.on("status", () => view.draw());
  void view.poll();
  await new Chat(client, user, device).start();
}

start().catch(notify);
