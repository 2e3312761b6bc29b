import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { AckSchema, Code } from "../src/gen/wire_pb.js";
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

/** The slowest save of a client that posts 8 times a second in 16 channels, and in 16 more whose home is `stalled`. */
function slowestSave(rttMs: number, ackMs: number, stalled?: "silent" | "unavailable"): number {
  const pace = new Pace();
  const answers: { due: number; give(): void }[] = [];
  const postedAt = new Map<Draft, number>();
  let [now, attempts, slowestMs] = [0, 0n, 0];
  const moment = () => ({ now, networkMs: now, rttMs });
  const open = (fault: typeof stalled) => {
    const attempt = () => {
      const ack = create(AckSchema, { attempt: ++attempts, problem: fault && { code: Code.UNAVAILABLE } });
      if (fault !== "silent") answers.push({ due: now + ackMs, give: () => pipeline.takeAck(ack, moment()) });
      return ack.attempt;
    };
    const saved = (post: Draft) => postedAt.delete(post);
    const pipeline: Pipeline<Draft> = new Pipeline<Draft>(
      { attempt, saved, forget() {}, waiting() {}, failed() {} },
      pace,
      0,
    );
    return { pipeline, fault };
  };
  const lanes = Array.from({ length: stalled ? 32 : 16 }, (_, i) => open(i % 2 === 1 ? stalled : undefined));
  for (let posts = 0; now < 60_000; now += STEP_MS) {
    for (; posts < (now / 2000) * lanes.length; posts++) {
      const post = { channel: "", key: String(posts), salt: new Uint8Array(), payload: new Uint8Array(1000) };
      const lane = lanes[posts % lanes.length];
      lane?.pipeline.push(post, false);
      if (!lane?.fault) postedAt.set(post, now);
    }
    while ((answers[0]?.due ?? Infinity) <= now) answers.shift()?.give();
    pace.flying = lanes.reduce((sum, { pipeline }) => sum + pipeline.flying, 0);
    for (const { pipeline } of lanes) pipeline.tick(moment());
    slowestMs = Math.max(slowestMs, ...[...postedAt.values()].map((at) => now - at));
  }
  return slowestMs;
}

test.each([
  { rttMs: 300, ackMs: 900 },
  { rttMs: 150, ackMs: 900 },
  { rttMs: 10, ackMs: 610 },
  { rttMs: 300, ackMs: 900, stalled: "silent" as const },
  { rttMs: 300, ackMs: 900, stalled: "unavailable" as const },
])("posts keep up at round trips of $rttMs ms and acks of $ackMs ms, beside a home that is $stalled", (path) => {
  expect(slowestSave(path.rttMs, path.ackMs, path.stalled)).toBeLessThan(4000);
});

/** The round trips in which a far client saves a burst of 20, when its first attempt meets a problem. */
function roundTripsAfter(code: Code): number {
  const pace = new Pace();
  const answers: bigint[] = [];
  let [now, attempts, saved, trips] = [0, 0n, 0, 0];
  const moment = () => ({ now, networkMs: now, rttMs: 300 });
  const attempt = () => {
    answers.push(++attempts);
    return attempts;
  };
  const pipeline = new Pipeline<Draft>(
    { attempt, saved: () => saved++, forget() {}, waiting() {}, failed() {} },
    pace,
    0,
  );
  for (const key of numbered("post", 20)) {
    pipeline.push({ channel: "", key, salt: new Uint8Array(), payload: new Uint8Array(1000) }, false);
  }
  for (let failing = true; saved < 20; now += 900) {
    for (const attempt of answers.splice(0)) {
      const problem = failing ? { code: attempt === 1n ? code : Code.OUT_OF_ORDER } : undefined;
      pipeline.takeAck(create(AckSchema, { attempt, problem }), moment());
    }
    failing = attempts === 0n;
    pace.flying = pipeline.flying;
    pipeline.tick(moment());
    if (answers.length > 0) trips++;
  }
  return trips;
}

test("only a refusal makes a burst start again slowly", () => {
  for (const code of [Code.UNKNOWN, Code.EXPIRED, Code.OUT_OF_ORDER]) expect(roundTripsAfter(code)).toBe(4);
  expect(roundTripsAfter(Code.OVERLOADED)).toBeGreaterThan(5);
});
