// biome-ignore assist/source/organizeImports: the host's globals must be there before the client is loaded.
import { ask } from "./hermes-host.js";
import { Client, type WatchEvent } from "../../src/index-native.js";
import { textOf } from "./talk.js";

async function chat(): Promise<void> {
  const config = JSON.parse(await ask(`ready, with ${typeof WebAssembly} and ${typeof crypto.subtle}`));
  const client = await Client.open({ ...config, grant: (identity) => ask(`grant ${identity}`) });
  const subscription = client.subscribe(
    "café",
    (event) => event.kind === "messages" && void ask(`heard ${event.messages.map(textOf).join(", ")}`),
    { start: "beginning" },
  );
  await subscription.ready;
  const { seq } = await (await client.send("café", "from Hermes ✓")).saved;
  const { messages } = await client.history("café", { limit: 2 });
  const stored = await client.stored("café", 2);
  void ask(`saved ${seq}, read ${messages.length}, stored ${stored.length > 0}`);

  let posts = 0;
  const rooms = Array.from({ length: 200 }, (_, i) => `room ${i}`);
  const count = (event: WatchEvent) => {
    posts += event.kind === "head" ? event.head.posts : NaN;
  };
  await client.watch(rooms, count, { preview: true }).ready;
  const long = await client.history("room 7", { limit: 128 });
  void ask(`counted ${posts}, and read up to ${long.messages.map(textOf).pop()}`);
}

chat().catch((error) => ask(`failed: ${error.stack}`));
