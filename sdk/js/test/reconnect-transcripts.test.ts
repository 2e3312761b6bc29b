import { readdirSync, readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { follow } from "./model/transcript.js";

const FOLDER = new URL("../../../internal/peer/uplink/testdata/", import.meta.url);
const SEEDS = Number(process.env.SEEDS ?? 4);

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
