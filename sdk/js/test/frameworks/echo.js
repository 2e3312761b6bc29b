import { Client, IndexedDbStorage } from "@shardline/client";

/** Posts a greeting, and returns the text that a subscription then brings. */
export async function echo({ grants, channel, ...options }) {
  const grant = async (identity) => {
    const answer = await fetch(grants, { method: "POST", body: JSON.stringify({ user: "ada", identity }) });
    return (await answer.json()).grant;
  };
  const storage = globalThis.indexedDB ? await IndexedDbStorage.open(channel) : undefined;
  const client = await Client.open({ ...options, grant, storage });
  const heard = new Promise((resolve) => {
    client.subscribe(channel, ({ messages }) => messages && resolve(messages[0]), { start: "beginning" });
  });
  await client.send(channel, `hello, ${channel}`);
  const { payload } = await heard;
  await client.close();
  return new TextDecoder().decode(payload);
}
