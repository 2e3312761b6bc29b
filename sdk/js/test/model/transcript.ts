import { sleep } from "../support/one-fault.js";
import { CREDENTIAL, type Stage } from "./stage.js";

const CONDUCTS =
  "well dead frozen unreachable stale electing holding queueing vouching quiet light overloaded crowded incompatible full draining cutoff swamped";

/** Follows a command, and returns what came of it, timed from its start. */
export async function follow(
  stage: Stage,
  [command = "", first = "", second = ""]: string[],
): Promise<Stage["events"]> {
  if (command === "map") stage.hasMap = true;
  else if (command === "sending" || command === "idle") stage.sending = command === "sending";
  else if (command === "offline" || command === "online") stage.setOnline(command === "online");
  else if (command === "gateways") stage.gateways = { behind: "A", ungrouped: [], key: CREDENTIAL };
  else if (command === "balance" && stage.gateways) stage.gateways.behind = first;
  else if (command === "rekey" && stage.gateways) stage.gateways.key = new Uint8Array(32).fill(10);
  else if (command === "revoke") stage.revoke();
  else if (command === "ungroup") stage.ungroup(first.split(","));
  else if (command === "skip") await wait(stage, Number(first));
  else if (command === "hint" || command === "call") stage.hint(first, second, command === "call");
  else if (command === "handover") stage.handOver(first, second);
  else if (["wait", "count", "attach"].includes(command)) return summary(command, await wait(stage, Number(first)));
  else if (!CONDUCTS.split(" ").includes(command)) throw new Error(`there is no command ${command}`);
  else for (const bridge of first.split(",")) stage.change(bridge, command, Number(second));
  return [];
}

async function wait(stage: Stage, ms: number): Promise<Stage["events"]> {
  await stage.start();
  const began = performance.now();
  await sleep(ms);
  return stage.events.splice(0).map(({ at, text }) => ({ at: Math.max(Math.round(at - began), 0), text }));
}

function summary(command: string, events: Stage["events"]): Stage["events"] {
  if (command === "count") return [{ at: events.filter(({ text }) => text.startsWith("dial")).length, text: "dials" }];
  if (command !== "attach") return events;
  const first = events.find(({ text }) => /^links [ABC]/.test(text));
  return first ? [{ at: first.at, text: "attached" }] : [];
}
