// What a FileStorage costs to open and write to, by its size. Each figure comes from a process of its own.
//   npx tsx bench/storage.ts KEYS [WRITER [READER]]
// WRITER and READER are paths of a build's src/node.ts, so that one release can open what another wrote.
import { execFileSync } from "node:child_process";
import { mkdtemp, readdir, rm, stat } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { sortable, under } from "../src/storage/storage.js";

const CHANNELS = 2000;
const MESSAGE_BYTES = 300;
const [step = "", ...args] = process.argv.slice(2);
const load = async (path = ""): Promise<typeof import("../src/node.js")> => import(resolve(path));
const prefix = (channel: number) => `run/${Buffer.from(`channel ${channel}`).toString("base64url")}/`;

/** As a client stores live messages: the channels take turns, and each moves its cursor. */
async function fill([source, dir = "", keys]: string[]) {
  const storage = await (await load(source)).FileStorage.open(dir);
  const [began, value] = [performance.now(), new Uint8Array(MESSAGE_BYTES).fill(7)];
  let slowestWriteMs = 0;
  for (let n = 0; n < Number(keys); n += 20) {
    const changes = Array.from({ length: 20 }, (_, i) => {
      const [channel, seq] = [(n + i) % CHANNELS, Math.floor((n + i) / CHANNELS)];
      const message = { put: `${prefix(channel)}${sortable(seq + 1)}/${seq}`, value: value.slice() };
      return [message, { put: `cursor/${channel}`, value: value.subarray(0, 44) }];
    });
    const start = performance.now();
    await storage.write(changes.flat(), false);
    slowestWriteMs = Math.max(slowestWriteMs, performance.now() - start);
  }
  await storage.close();
  return { fillMs: performance.now() - began, slowestWriteMs };
}

async function reopen([source, dir = ""]: string[]) {
  const { FileStorage } = await load(source);
  const times = [performance.now()];
  const storage = await FileStorage.open(dir);
  times.push(performance.now());
  await storage.write([{ put: "outbox/1", value: new Uint8Array(100) }], true);
  times.push(performance.now());
  const newest = (await storage.last(under(prefix(7)), 50)).length;
  const [began = 0, opened = 0, written = 0] = times;
  const readMs = performance.now() - written;
  globalThis.gc?.();
  const heapMiB = process.memoryUsage().heapUsed / 2 ** 20;
  await storage.close();
  return { openMs: opened - began, writeMs: written - opened, readMs, newest, heapMiB };
}

async function diskMiB(dir: string): Promise<number> {
  const sizes = await Promise.all((await readdir(dir)).map(async (name) => (await stat(join(dir, name))).size));
  return sizes.reduce((sum, size) => sum + size) / 2 ** 20;
}

if (step === "fill" || step === "reopen") {
  const figures = await (step === "fill" ? fill(args) : reopen(args));
  const all = { ...figures, peakMiB: process.resourceUsage().maxRSS / 1024, diskMiB: await diskMiB(args[1] ?? "") };
  console.log(JSON.stringify(all, (_, value) => (typeof value === "number" ? Math.round(value) : value)));
} else {
  const [writer = "src/node.ts", reader = writer] = args;
  const dir = await mkdtemp(join(tmpdir(), "shardline-js-"));
  const node = ["--expose-gc", ...process.execArgv, process.argv[1] ?? ""];
  const run = (...words: string[]) => execFileSync(process.execPath, [...node, ...words], { stdio: "inherit" });
  try {
    run("fill", writer, dir, step);
    for (let time = 0; time < 2; time++) run("reopen", reader, dir);
  } finally {
    await rm(dir, { recursive: true });
  }
}
