import { readdirSync, readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { sleep } from "./support/one-fault.js";

const FOLDER = new URL("../../../internal/peer/uplink/testdata/", import.meta.url);
const SEEDS = Number(process.env.SEEDS ?? 4);
const CONDUCTS =
  "well dead frozen unreachable stale electing holding queueing vouching quiet light overloaded crowded incompatible full";

/** Follows a command, and returns what came of it, timed from its start. */
async function follow(stage: Stage, [command = "", first = "", second = ""]: string[]): Promise<Stage["events"]> {
  if (command === "map") stage.hasMap = true;
  else if (command === "sending" || command === "idle") stage.sending = command === "sending";
  else if (command === "hint") stage.hint(first, second);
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
  return stage.events.splice(0).map(({ at, text }) => ({ at: Math.round(at - began), text }));
}

function summary(command: string, events: Stage["events"]): Stage["events"] {
  if (command === "count") return [{ at: events.filter(({ text }) => text.startsWith("dial")).length, text: "dials" }];
  if (command !== "attach") return events;
  const first = events.find(({ text }) => /^links [ABC]/.test(text));
  return first ? [{ at: first.at, text: "attached" }] : [];
}

test.each(readdirSync(FOLDER).filter((name) => name.endsWith(".txt")))(
  "the Go uplink's %s goes the same way",
  async (name) => {
    const steps = [...readFileSync(new URL(name, FOLDER), "utf8").matchAll(/^([a-z].*)\n((?: {2}.*\n)*)/gm)];
    const misfits: string[] = [];
    for (let seed = 0; seed < SEEDS; seed++) {
      await inVirtualTime(seed, async () => {
        const stage = new Stage();
        for (const [n, [, command = "", lines = ""]] of steps.entries()) {
          const [got, want] = [
            await follow(stage, command.split(" ")),
            [...lines.matchAll(/^ {2}(?:ts: )?(\d+)-(\d+) (.+)$/gm)],
          ];
          const fits = got.every(
            ({ at, text }, i) => text === want[i]?.[3] && Number(want[i][1]) <= at && at <= Number(want[i][2]),
          );
          if (fits && got.length === want.length) continue;
          misfits.push(
            `seed ${seed}, command ${n + 1} (${command}): got [${got.map(({ at, text }) => `<${at} ${text}>`).join(" ")}]`,
          );
        }
      });
    }
    expect(misfits).toEqual([]);
  },
);
