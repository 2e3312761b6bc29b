// Sends numbered posts until it is killed, and prints each once the outbox has it.
import { WebSocket } from "ws";
import { Client } from "../../src/index.js";
import { FileStorage } from "../../src/node.js";

const [page, dir = "", life] = process.argv.slice(2);
const grant = async (identity: string) => {
  const response = await fetch(`${page}/grant`, { method: "POST", body: JSON.stringify({ user: "mortal", identity }) });
  return (await response.json()).grant;
};
const config = await (await fetch(`${page}/config`)).json();
const client = await Client.open({ ...config, grant, WebSocket, storage: await FileStorage.open(dir) });
console.log(`restored ${client.outbox.length}`);
for (let i = 0; ; i++) {
  const post = await client.send("mortal", `${life}.${i}`);
  console.log(`accepted ${life}.${i}`);
  if (i % 20 === 19) await post.saved;
}
