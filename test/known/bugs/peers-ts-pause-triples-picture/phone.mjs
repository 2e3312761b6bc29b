// Posts three pictures, and a text every 3 s to another shard. It only watches its sockets.
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@shardline/client";
import { FileStorage } from "@shardline/client/node";
import { WebSocket } from "ws";
const { options, dir, album, club } = JSON.parse(process.argv[2]), { send, emit } = WebSocket.prototype;
let [began, slowest, first] = [0, 0];
const copies = [], heard = [];
WebSocket.prototype.send = function (data) {
  if (data.length > 100000) copies.push(Date.now() - began), (first ??= this);
  return send.apply(this, arguments);
};
WebSocket.prototype.emit = function (kind) {
  if (kind === "message" && this === first && Date.now() - began < 4000) heard.push(Date.now() - began);
  return emit.apply(this, arguments);
};
const grant = (identity) => new Promise((ok) => (process.once("message", ok), process.send({ identity })));
const client = await Client.open({ ...options, grant, storage: await FileStorage.open(dir) });
await (await client.send(club, "hello")).saved, await sleep(3000);
began = Date.now();
(async () => {
  for (;;) {
    await sleep(3000);
    const at = Date.now();
    await (await client.send(club, "text")).saved;
    slowest = Math.max(slowest, Date.now() - at);
  }
})();
const posts = [];
for (let i = 0; i < 3; i++) posts.push(await client.send(album, `${i}`.padEnd(131000, "x")));
await Promise.all(posts.map((post) => post.saved));
process.send({ took: Date.now() - began, slowest, copies, heard });
