import { type Client, openShared } from "@shardline/client";
import { Unsent } from "../../examples/chat-app/src/unsent.js";
import { Chat } from "./chat.js";
import { openClient } from "./device.js";
import { ignoreRepeatedPresses } from "./dom.js";
import { chooseUser, offerRename } from "./name.js";
import { NetworkView } from "./network.js";
import { notify } from "./notice.js";
import { takeOverRefused } from "./refused.js";
import { trackUnsent, unsent } from "./stranded.js";

async function ask<T>(path: string, body?: object): Promise<T> {
  const response = await fetch(path, body && { method: "POST", body: JSON.stringify(body) }).catch(() => undefined);
  if (!response?.ok) throw new Error(`This page's server does not ${response ? "let you in" : "answer"}.`);
  return response.json();
}

async function start(): Promise<void> {
  let client: Client | undefined;
  ignoreRepeatedPresses();
  const user = chooseUser();
  offerRename(user, () => (client ? unsent(client) : 0));
  const view = new NetworkView(() => client?.status ?? { state: "offline" });
  void view.poll();
  const { network, bridges } = await ask<{ network: string; bridges: string[] }>("config");
  const device = `commonhall ${network} ${user}`;
  const grant = async (identity: string) => (await ask<{ grant: string }>("grant", { user, identity })).grant;
  const options = { network, bridges, user, grant };
  client = await openShared(device, options, () => openClient(device, options));
  let chat: Chat | undefined;
  const texts = new Unsent(client, device, () => chat?.changed());
  takeOverRefused(texts, device);
  // Each name has had a storage of its own in every release.
  await client.claim();
  texts.copyOutbox();
  trackUnsent(client, network, user);
  notify(undefined);
  client.on("status", () => view.draw());
  chat = new Chat(client, user, device, texts);
  await chat.start();
}

start().catch(notify);
