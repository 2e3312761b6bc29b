import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { expect, onTestFinished } from "vitest";
import { WebSocket } from "ws";
import type { FromApp, ToApp } from "./hermes-host.js";
import type { Network } from "./network.js";
import { sdkDir } from "./program.js";
import { numbered, say } from "./talk.js";

const HERMES = `${sdkDir}node_modules/hermes-engine-cli/linux64-bin/hermes`;
export const hasHermes = process.platform === "linux" && process.arch === "x64";

/** Runs a script at the prompt of Hermes, and is its sockets and its timers. */
function runInHermes(script: string, hear: (said: string) => void): (told: string) => void {
  const hermes = spawn(HERMES, ["-w"]);
  const sockets = new Map<number, WebSocket>();
  const write = (line: ToApp) => hermes.killed || hermes.stdin.write(`host(${JSON.stringify(line)})\n`);
  const take = (line: FromApp) => {
    if ("said" in line) hear(line.said);
    else if ("timer" in line) setTimeout(() => write({ timer: line.timer }), line.wakeInMs).unref();
    else if ("send" in line) sockets.get(line.socket)?.send(new Uint8Array(line.send));
    else if ("close" in line) sockets.get(line.socket)?.terminate();
    else {
      const { socket } = line;
      const real = new WebSocket(line.dial).on("error", () => {}).on("close", () => write({ closed: true, socket }));
      sockets.set(
        socket,
        real.on("message", (data: Buffer) => write({ message: [...data], socket })),
      );
    }
  };
  createInterface(hermes.stdout).on("line", (text) => {
    if (text.includes("@{")) take(JSON.parse(text.slice(text.indexOf("@{") + 1)));
    else if (text.includes("Uncaught")) hear(text);
  });
  hermes.stdin.on("error", () => {}).write(`void (0, eval)(${JSON.stringify(script)})\n`);
  onTestFinished(() => void hermes.kill());
  return (told) => write({ told });
}

/** Checks a build of hermes-app.ts. */
export async function chatInHermes(network: Network, script: string): Promise<void> {
  const talker = await network.client("talker");
  await say(talker, "café", ["before"]);
  // A whole page, which comes compressed.
  await say(talker, "room 7", numbered("line", 128));
  const said: string[] = [];
  const tell = runInHermes(script, async (line) => {
    said.push(line);
    if (line.startsWith("ready")) tell(JSON.stringify({ network: network.key, bridges: network.urls }));
    if (line.startsWith("grant")) tell(await network.grant("phone", line.slice("grant ".length)));
  });
  const heard = () => said.flatMap((line) => /^heard (.*)/.exec(line)?.[1]?.split(", ") ?? []);
  await expect.poll(() => said).toContain("saved 2, read 2, stored true");
  expect(said[0]).toBe("ready, with undefined and undefined");
  expect(await network.texts("café")).toEqual(["before", "from Hermes ✓"]);
  await expect.poll(() => said).toContain("counted 128, and read up to line 127");
  await network.kill("bridge-0");
  await say(talker, "café", ["after"]);
  await expect.poll(heard).toEqual(["before", "from Hermes ✓", "after"]);
}
