import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { follow } from "./model/transcript.js";

const FOLDER = new URL("../../../internal/peer/uplink/testdata/web/", import.meta.url);
/** The Go player names a folder when it regenerates the transcripts, and gets what this client did in place of a verdict. */
const { PLAYS } = process.env;
const SEEDS = Number(process.env.SEEDS ?? (PLAYS ? 16 : 3));

/** The times of a command's events, by their texts. */
type Times = Record<string, number[]>;

async function eventsOf(stage: Stage, command: string): Promise<Stage["events"]> {
  const events = await follow(stage, command.replace(/^count/, "wait").split(" "));
  if (!command.startsWith("count")) return events;
  return events.filter(({ text }) => text.startsWith("dial")).map(({ at }) => ({ at, text: "dial" }));
}

function fits(got: Times, lines: string): boolean {
  const want = [...lines.matchAll(/^ {2}(?:ts: )?(\d+)-(\d+) (.+?)(?: x(\d+)-(\d+))?$/gm)];
  const holds = ([, first, last, text = "", least = "1", most = "1"]: RegExpMatchArray) => {
    const times = got[text] ?? [];
    const often = Number(least) <= times.length && times.length <= Number(most);
    return often && times.every((at) => Number(first) <= at && at <= Number(last));
  };
  return want.every(holds) && Object.keys(got).every((text) => want.some((line) => line[3] === text));
}

test.each(readdirSync(FOLDER).filter((name) => name.endsWith(".txt")))(
  "the Go web profile's %s goes the same way",
  { timeout: 20_000 * SEEDS },
  async (name) => {
    const steps = [...readFileSync(new URL(name, FOLDER), "utf8").matchAll(/^([a-z].*)\n((?: {2}.*\n)*)/gm)];
    const plays: Times[][] = steps.map(() => []);
    const misfits: string[] = [];
    for (let seed = 0; seed < SEEDS; seed++) {
      await inVirtualTime(seed, async () => {
        const stage = Object.assign(new Stage(), { notesFrames: true });
        for (const [n, [, command = "", lines = ""]] of steps.entries()) {
          const got: Times = {};
          for (const { at, text } of await eventsOf(stage, command)) got[text] = [...(got[text] ?? []), at];
          plays[n]?.push(got);
          if (!fits(got, lines)) misfits.push(`seed ${seed}, command ${n + 1} (${command}): ${JSON.stringify(got)}`);
        }
      });
    }
    if (PLAYS) writeFileSync(join(PLAYS, name), JSON.stringify(plays));
    else expect(misfits).toEqual([]);
  },
);
