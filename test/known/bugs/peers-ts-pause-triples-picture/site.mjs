// Bridges and peers of the checkout's own program, set up as docs/operations.md says. Run it in a private network namespace.
import { execFile, spawn } from "node:child_process";
import { createHash, createPrivateKey, sign } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
export { sleep };
const BIN = process.env.SHARDLINE, began = Date.now(), children = new Set();
export const log = (...words) => console.log(((Date.now() - began) / 1000).toFixed(1).padStart(6), ...words);
process.on("exit", () => { for (const child of children) child.kill("SIGKILL"); });
export async function until(holds, ms) {
  for (const end = Date.now() + ms; !(await holds()); await sleep(50)) if (Date.now() > end) return false;
  return true;
}
export function launch(args, logFile, program = BIN, gid) {
  const child = spawn(program, args, { gid, stdio: logFile ? ["ignore", "ignore", fs.openSync(logFile, "a")] : "pipe" });
  children.add(child);
  return child;
}
export async function end(child, signal = "SIGKILL") {
  if (child.exitCode === null && !child.signalCode) { child.kill(signal); await once(child, "exit"); }
}
export class Site {
  procs = {}; peers = 0;
  static async create({ bridges = 3, shards = 1, flags = [] } = {}) {
    const s = new Site();
    Object.assign(s, { shards, root: fs.mkdtempSync(`${process.env.WORK}/site-`), names: Array.from({ length: bridges }, (_, i) => `b${i + 1}`) });
    s.dir = `${s.root}/op`;
    let hosts = "";
    for (const b of s.names) hosts += await s.host(b);
    fs.writeFileSync(`${s.root}/hosts`, hosts);
    s.key = (await s.op("network", "create", `${s.root}/hosts`, `--shards=${shards}`, "--dial-range=127.0.0.0/8", "--shard-peers=100", "--user-places=90", ...flags)).split(/\s+/)[1];
    for (const b of s.names) s.giveMap(b), s.start(b);
    await s.op("network", "check", "--wait=1m");
    return s;
  }
  async host(b) {
    fs.mkdirSync(`${this.root}/${b}`);
    return `${b} 127.0.0.1:${this.port(b)} ${await this.op("key", `${this.root}/${b}/key.pem`)} web=ws://127.0.0.1:${this.port(b) + 2}\n`;
  }
  port(b) { return 22000 + 10 * Number(b.slice(1)); }
  data(b) { return `${this.root}/${b}/data`; }
  giveMap(b) { fs.copyFileSync(`${this.dir}/network.map`, `${this.root}/${b}/network.map`); }
  op(...args) {
    return new Promise((ok, no) => execFile(BIN, args, { env: { ...process.env, SHARDLINE_DIR: this.dir }, maxBuffer: 1 << 30 },
      (error, out, err) => (error ? no(new Error(`${args.join(" ")}: ${out.slice(-600)}${err}`)) : ok(out.trim()))));
  }
  start(b) {
    const h = `${this.root}/${b}`, p = this.port(b);
    this.procs[b] = launch(["bridge", `--key=${h}/key.pem`, `--map=${h}/network.map`, `--dir=${h}/data`, `--admin=127.0.0.1:${p + 1}`, `--web=127.0.0.1:${p + 2}`], `${h}.log`);
  }
  kill(...names) { return Promise.all(names.map((b) => end(this.procs[b]))); }
  backup(b, to) { return this.op("backup", `--key=${this.root}/${b}/key.pem`, `--admin=127.0.0.1:${this.port(b) + 1}`, to); }
  /** All hosts lose their data, and one gets its backup. */
  async restore(b, from) {
    await this.kill(...this.names);
    for (const n of this.names) fs.rmSync(this.data(n), { recursive: true });
    fs.cpSync(from, this.data(b), { recursive: true });
    for (const n of this.names) this.giveMap(n), this.start(n);
    await sleep(1500);
    await this.op("network", "force", "all", `--survivor=${b}`, "--yes");
    await this.op("network", "check", "--wait=1m");
  }
  home(channel) { return Math.floor((createHash("sha256").update(channel).digest().readUInt32BE() * this.shards) / 2 ** 32); }
  channel(shard, prefix = "c") { for (let i = 0; ; i++) if (this.home(prefix + i) === shard) return prefix + i; }
  grant(user, identity, { seconds = 3600, rights = { prefixes: [""] }, more = {} } = {}) {
    const part = (value) => Buffer.from(JSON.stringify(value)).toString("base64url"), iat = Math.floor(Date.now() / 1000);
    const body = `${part({ alg: "EdDSA" })}.${part({ sub: user, identity, iat, exp: iat + seconds, read: rights, post: rights, ...more })}`;
    return `${body}.${sign(null, Buffer.from(body), createPrivateKey(fs.readFileSync(`${this.dir}/issuer.pem`))).toString("base64url")}`;
  }
  options(user, grant) {
    return { network: this.key, bridges: this.names.map((b) => `ws://127.0.0.1:${this.port(b) + 2}`), user, grant: (identity) => this.grant(user, identity, grant) };
  }
  /** A Go peer whose grant file is replaced every second. */
  async peer(user, { flags = [], program, gid, ...grant } = {}) {
    const p = new Peer();
    Object.assign(p, { port: 22500 + this.peers++, program, gid, grantOptions: { more: { tail: true }, ...grant } });
    fs.mkdirSync((p.dir = `${this.root}/peer${p.port}`));
    p.identity = await this.op("key", `${p.dir}/identity.pem`);
    p.renew = () => { fs.writeFileSync(`${p.dir}/g`, this.grant(user, p.identity, p.grantOptions)); fs.renameSync(`${p.dir}/g`, `${p.dir}/grant`); };
    p.renew(), (p.renewer = setInterval(p.renew, 1000));
    fs.writeFileSync(`${p.dir}/token`, "t".repeat(26));
    p.args = ["peer", `--network=${this.key}`, `--dir=${p.dir}`, `--grant=${p.dir}/grant`, `--api=127.0.0.1:${p.port}`, `--token-file=${p.dir}/token`, ...flags,
      ...this.names.map((b) => `--bridge=127.0.0.1:${this.port(b)}`)];
    p.start();
    if (!(await until(async () => (await p.call("GET", "/v1/status")).text.includes('"connected"'), 30000))) throw new Error("a peer did not connect");
    return p;
  }
}
const agent = new http.Agent({ keepAlive: true });
class Peer {
  start() { this.proc = launch(this.args, `${this.dir}.log`, this.program, this.gid); }
  open(method, path, body, headers, signal) {
    return new Promise((ok, no) => http.request({ host: "127.0.0.1", port: this.port, method, path, agent, signal, headers: { authorization: `Bearer ${"t".repeat(26)}`, ...headers } }, ok).on("error", no).end(body));
  }
  async call(method, path, body, headers) {
    let text = "";
    try {
      const answer = await this.open(method, path, body, headers);
      for await (const chunk of answer.setEncoding("utf8")) text += chunk;
      return { status: answer.statusCode, text };
    } catch (error) { return { status: 0, text: text + error }; }
  }
  async post(channel, body, key = Math.random().toString(36)) {
    for (let tries = 0; ; tries++) {
      const { status, text } = await this.call("POST", `/v1/messages?channel=${channel}`, body, { "idempotency-key": key });
      if (status === 201) return JSON.parse(text);
      if (![429, 503].includes(status) || tries > 200) throw new Error(`a post was answered ${status} ${text}`);
      await sleep(JSON.parse(text).retry_after_ms);
    }
  }
  async history(channel, query = "") {
    const { status, text } = await this.call("GET", `/v1/messages?channel=${channel}${query}`);
    if (status !== 200) throw new Error(`history: ${status} ${text.slice(-200)}`);
    const lines = text.trim().split("\n").map((line) => JSON.parse(line));
    return Object.assign(lines, { end: lines.pop() });
  }
  /** Yields a stream's { kind, id, data }. */
  async *events(path, lastId, signal) {
    const answer = await this.open("GET", path, undefined, lastId ? { "last-event-id": lastId } : {}, signal);
    let rest = "";
    for await (const chunk of answer.setEncoding("utf8")) {
      rest += chunk;
      if (answer.statusCode !== 200) continue;
      const blocks = rest.split("\n\n");
      rest = blocks.pop();
      for (const block of blocks) {
        const f = Object.fromEntries(block.split("\n").map((line) => [line.slice(0, line.indexOf(":")), line.slice(line.indexOf(":") + 2)]));
        if (f.event) yield { kind: f.event, id: f.id, data: JSON.parse(f.data) };
      }
    }
    if (answer.statusCode !== 200) throw Object.assign(new Error(rest), { status: answer.statusCode });
  }
}
/** Runs a check that returns what is wrong, if anything, and exits with the verdict. */
export async function verdict(check) {
  try {
    const wrong = await check(process.argv.includes("--control"));
    console.log(wrong ? `BUG: ${wrong}` : "OK: the promise holds");
    process.exit(wrong ? 1 : 0);
  } catch (error) {
    console.log(`COULD NOT RUN: ${error?.stack ?? error}`);
    process.exit(2);
  }
}
