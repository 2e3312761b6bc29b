import { expect, test } from "vitest";
import { Code } from "../src/gen/wire_pb.js";
import type { Draft } from "../src/protocol/statements.js";
import type { Terms } from "../src/sending/decisions.js";
import { Sending } from "./support/sending.js";

test("a deletion passes the posts that a low disk refuses, and those keep their order", () => {
  const attempts: { post: Draft; terms: Terms }[] = [];
  const [logged, told]: [string[], string[]] = [[], []];
  const rig = new Sending({
    attempt: (post, terms) => attempts.push({ post, terms }),
    saved: ({ key }) => told.push(key),
  });
  const play = (ms: number, lowDisk: boolean) => {
    for (const end = rig.now + ms; rig.now < end; rig.now += 10) {
      rig.tick();
      for (const { post, terms } of attempts.splice(0)) {
        const { attempt, behind } = terms;
        if (behind && !logged.includes(behind.key))
          rig.ack({ attempt, term: 1n, problem: { code: Code.OUT_OF_ORDER } });
        else if (lowDisk && !post.deletion)
          rig.ack({ attempt, term: 1n, problem: { code: Code.DISK_FULL, retryMs: 2000 } });
        else rig.ack({ attempt, term: 1n, id: new Uint8Array(16).fill(logged.push(post.key)) });
      }
    }
  };
  const deletion = (key: string) => Object.assign(rig.post("club", key, 16), { deletion: true });
  rig.post("club", "first");
  deletion("early");
  rig.post("club", "second");
  play(10_000, true);
  expect(told).toEqual(["early"]);
  deletion("late");
  play(10_000, true);
  expect(told).toEqual(["early", "late"]);
  play(10_000, false);
  expect(logged).toEqual(["early", "late", "first", "second"]);
});
