import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { AckSchema } from "../src/gen/wire_pb.js";
import { Pace } from "../src/pace.js";
import { Pipeline } from "../src/pipeline.js";
import type { Draft } from "../src/statements.js";
import { numbered } from "./support/talk.js";

const STEP_MS = 10;

/** Senders with full outboxes, and a bridge that answers one attempt of its queue in each step, but for a pause. */
function drain(senders: number, channels: number, posts: number, pause = { fromMs: 0, untilMs: 0 }) {
  const queue: { answer(): void; at: number }[] = [];
  let [now, attempts, saved, longestWaitMs] = [0, 0, 0, 0];
  const moment = () => ({ now, networkMs: now, rttMs: 10 });
  const fill = (channel: string, pace: Pace) => {
    const attempt = () => {
      const ack = create(AckSchema, { attempt: BigInt(++attempts) });
      queue.push({ answer: () => pipeline.takeAck(ack, moment()), at: now });
      return ack.attempt;
    };
    const decisions = { attempt, saved: () => saved++, forget() {}, waiting() {}, failed() {} };
    const pipeline: Pipeline<Draft> = new Pipeline<Draft>(decisions, pace, 0);
    const [salt, payload] = [new Uint8Array(), new Uint8Array(1000)];
    for (const key of numbered("post", posts)) pipeline.push({ channel, key, salt, payload }, false);
    return pipeline;
  };
  const crowd = Array.from({ length: senders }, () => {
    const pace = new Pace();
    return { pace, pipelines: numbered("channel", channels).map((channel) => fill(channel, pace)) };
  });
  for (; saved < senders * channels * posts; now += STEP_MS) {
    for (const { pace, pipelines } of crowd) {
      pace.flying = pipelines.reduce((sum, { flying }) => sum + flying, 0);
      for (const pipeline of pipelines) pipeline.tick(moment());
    }
    const next = now >= pause.fromMs && now < pause.untilMs ? undefined : queue.shift();
    longestWaitMs = Math.max(longestWaitMs, now - (next?.at ?? now));
    next?.answer();
  }
  return { repeats: attempts - saved, idleMs: now - attempts * STEP_MS, longestWaitMs };
}

test("a crowd keeps a slow bridge busy, with a short queue and few repeats", () => {
  const { repeats, idleMs, longestWaitMs } = drain(10, 5, 40);
  expect(repeats).toBeLessThan(100);
  expect(idleMs).toBeLessThan(500);
  expect(longestWaitMs).toBeLessThan(1500);
});

test("a pause of the bridge repeats only the posts that were hedged", () => {
  expect(drain(1, 1, 200, { fromMs: 1000, untilMs: 3000 }).repeats).toBe(1);
});
