// An app on the TypeScript client. It takes requests as JSON lines, and answers each under the request's `call`.
import { writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client } from "@shardline/client";
import { FileStorage } from "@shardline/client/node";
import { WebSocket } from "ws";

const { dir, user, network, bridges, channels } = JSON.parse(process.argv[2]);
// All that it has said must outlive a SIGKILL, and process.stdout queues in memory once the pipe is full.
const say = (line) => writeFileSync(1, `${JSON.stringify(line)}\n`);
const plain = ({ payload, time, firstId, ...rest }) => ({ ...rest, ms: time, first_id: firstId, base64: Buffer.from(payload).toString("base64") });
// The rig keeps cursors in the Go package's form.
const toRig = ({ seq = 0, epoch = 0, time }) => ({ seq, epoch, time_ms: time });
const fromRig = ({ seq, epoch, time_ms }) => ({ seq, epoch, time: time_ms });

// In a cut nothing passes, and a dial tries again once a second, as TCP repeats a lost SYN.
let cut = false;
const sockets = new Map();
class CuttableSocket extends WebSocket {
  constructor(url, protocols) {
    const finishRequest = (request) => (cut ? setTimeout(finishRequest, 1000, request) : request.end());
    super(url, protocols, { finishRequest });
    this.on("upgrade", ({ socket }) => sockets.set(this, socket));
    this.on("open", () => cut && this.hold());
    this.on("close", () => sockets.delete(this));
  }

  hold() {
    this.pause();
    sockets.get(this).cork();
  }

  release() {
    this.resume();
    sockets.get(this).uncork();
  }
}

let granted;
const grant = (identity) =>
  new Promise((resolve, reject) => {
    granted = ({ token, error }) => (error ? reject(new Error(error)) : resolve(token));
    say({ kind: "grant", identity });
  });
function reportRefusals(client) {
  const report = ({ channel, key, state, error }) => {
    if (state !== "waiting" || error.code !== "overloaded") return;
    say({ notice: { channel, key, ms: Date.now(), hintMs: error.retryAfterMs } });
  };
  client.outbox.forEach(report);
  client.on("post", report);
  return client;
}
const opened = FileStorage.open(dir)
  .then((storage) => Client.open({ user, network, bridges, trustedNetwork: true, channels, storage, grant, WebSocket: CuttableSocket }))
  .then(reportRefusals);

const STATE_FILTER = { count: true, expand: "n" };
const plainState = (state) => ({
  ...state,
  entries: state.entries.map(({ value, ...entry }) => ({ ...entry, text: Buffer.from(value).toString() })),
});

const watches = new Map();

const requests = {
  cut(_, request, reply) {
    cut = request.cut;
    for (const socket of sockets.keys()) socket[cut ? "hold" : "release"]();
    reply({ kind: "done" });
  },

  async send(client, { channel, key, payload }, reply) {
    const post = await client.send(channel, Buffer.from(payload ?? "", "base64"), { key });
    reply({ kind: "queued" });
    try {
      const { id, seq, epoch, savedBy } = await post.saved;
      reply({ kind: "done", id, seq, epoch, savedBy });
    } catch (error) {
      throw post.maybeSaved ? { code: "unknown", message: error.message } : error;
    }
  },

  async cancel(client, { channel, key, payload, afterMs }, reply) {
    const post = await client.send(channel, Buffer.from(payload ?? "", "base64"), { key });
    await new Promise((resolve) => setTimeout(resolve, afterMs));
    const code = await client.cancel(post);
    if (code !== "saved") throw { code };
    const { id, seq, savedBy } = await post.saved;
    reply({ kind: "done", id, seq, savedBy });
  },

  background(client, { background }, reply) {
    client[background ? "background" : "foreground"]();
    reply({ kind: "done" });
  },

  async history(client, { channels, after, before, since, until, limit, from }, reply) {
    const bound = (id, ms) => id || (ms ? new Date(ms) : undefined);
    const pages = await client.history(channels, { after: bound(after, since), before: bound(before, until), limit, from });
    reply({ kind: "done", pages: pages.map((page) => ({ ...page, messages: page.messages.map(plain) })) });
  },

  watch(client, { name, channels }, reply) {
    const handler = ({ kind, channel, head }) => {
      const preview = head?.preview && { ...head.preview, payload: undefined, base64: Buffer.from(head.preview.payload).toString("base64") };
      reply({ ...head, preview, channel, kind: kind === "ended" ? "denied" : kind });
    };
    watches.set(name, client.watch(channels, handler, { preview: true }));
  },

  countOnline(client, { name, channel }, reply) {
    const handler = ({ kind, count, error }) => {
      if (kind === "ended") reply({ kind: "failed", code: error.code, detail: error.message });
      if (kind === "online") reply({ kind, count });
    };
    watches.set(name, client.watch([channel], handler, { online: true }));
  },

  async signal(client, { channel, text, lifetimeMs }, reply) {
    await client.signal(channel, text, { lifetimeMs });
    reply({ kind: "done" });
  },

  hear(client, { name, channel }, reply) {
    const handler = ({ kind, user, payload, error }) => {
      if (kind === "ended") reply({ kind: "failed", code: error.code, detail: error.message });
      if (kind === "signal") reply({ kind, user, text: Buffer.from(payload).toString() });
    };
    watches.set(name, client.listen(channel, handler));
  },

  async writeState(client, { channel, entry: { name, ...whose }, value, key }, reply) {
    const write = await (value ? client.setState(channel, name, value, { ...whose, key }) : client.clearState(channel, name, { ...whose, key }));
    await write.saved;
    reply({ kind: "done" });
  },

  async readState(client, { channel, about }, reply) {
    reply({ kind: "changes", ...plainState(await client.state(channel, { ...STATE_FILTER, about: about || undefined })) });
  },

  followState(client, { name, channel, after }, reply) {
    const handler = (event) => {
      if (event.kind === "ended") reply({ kind: "failed", code: event.error.code, detail: event.error.message });
      else reply(event.kind === "changes" ? plainState(event) : event);
    };
    watches.set(name, client.followState(channel, handler, { ...STATE_FILTER, after }));
  },

  unwatch(_, { name }, reply) {
    watches.get(name)?.close();
    watches.delete(name);
    reply({ kind: "done" });
  },

  // Without `cursors` it goes on from the storage's, and first says where the stored messages end.
  async follow(client, { channels, cursors }, reply) {
    client.on("status", ({ state }) => reply({ kind: "status", state }));
    reply({ kind: "status", state: client.status.state });
    for (const channel of cursors ? [] : channels) {
      const [last] = await client.stored(channel, 1);
      reply({ kind: "stored", channel, cursor: toRig(last ?? {}) });
    }
    for (const channel of channels) {
      const handler = ({ kind, messages, cursor, error }) => {
        if (kind === "ended") reply({ kind: "failed", code: error.code, detail: error.message });
        else reply({ kind, channel, messages: messages?.map(plain), cursor: cursor && toRig(cursor) });
      };
      client.subscribe(channel, handler, { start: "beginning", after: cursors && fromRig(cursors[channel]) });
    }
  },
};

createInterface({ input: process.stdin })
  .on("line", (text) => {
    const request = JSON.parse(text);
    if (request.kind === "grant") return granted(request);
    const reply = (line) => say({ call: request.call, ...line });
    opened
      .then((client) => requests[request.kind](client, request, reply))
      .catch((error) => reply({ kind: "failed", code: error.code, detail: error.message, retryAfterMs: error.retryAfterMs }));
  })
  .on("close", () => process.exit());
