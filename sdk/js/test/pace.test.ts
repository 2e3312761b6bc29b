import { expect, test } from "vitest";
import { Code } from "../src/gen/wire_pb.js";
import type { Draft } from "../src/protocol/statements.js";
import { Sending } from "./support/sending.js";
import { numbered } from "./support/talk.js";

const STEP_MS = 10;

/** Senders with full outboxes, and a bridge that answers one attempt of its queue in each step, but for a pause. */
function drain(senders: number, channels: number, posts: number, pause = { fromMs: 0, untilMs: 0 }) {
  const queue: { answer(): void; at: number }[] = [];
  const repeated = new Set<Draft>();
  let [now, attempts, saved, longestWaitMs] = [0, 0, 0, 0];
  const crowd = Array.from({ length: senders }, () => {
    const s: Sending = new Sending({
      attempt(post, { attempt, inDoubt }) {
        if (inDoubt) repeated.add(post);
        attempts++;
        queue.push({ answer: () => s.ack({ attempt }), at: now });
      },
      saved: () => saved++,
    });
    s.rttMs = 10;
    for (const channel of numbered("channel", channels))
      for (const key of numbered("post", posts)) s.post(channel, key);
    return s;
  });
  for (; saved < senders * channels * posts; now += STEP_MS) {
    for (const s of crowd) {
      s.now = now;
      s.tick();
    }
    const next = now >= pause.fromMs && now < pause.untilMs ? undefined : queue.shift();
    longestWaitMs = Math.max(longestWaitMs, now - (next?.at ?? now));
    next?.answer();
  }
  return { repeated: repeated.size, repeats: attempts - saved, idleMs: now - attempts * STEP_MS, longestWaitMs };
}

test("a crowd keeps a slow bridge busy, with a short queue and few repeats", () => {
  const { repeats, idleMs, longestWaitMs } = drain(10, 5, 40);
  expect(repeats).toBeLessThan(100);
  expect(idleMs).toBeLessThan(500);
  expect(longestWaitMs).toBeLessThan(1500);
});

test("a pause of the bridge repeats only the posts that were hedged", () => {
  expect(drain(1, 1, 200, { fromMs: 1000, untilMs: 3000 })).toMatchObject({ repeated: 1, repeats: 1 });
});

/** The slowest save of a client that posts 8 times a second in 16 channels, and in 16 more whose home is `stalled`. */
function slowestSave(rttMs: number, ackMs: number, stalled?: "silent" | "unavailable"): number {
  const answers: { due: number; give(): void }[] = [];
  const postedAt = new Map<Draft, number>();
  let slowestMs = 0;
  const s: Sending = new Sending({
    attempt({ channel }, { attempt }) {
      const fault = channel.startsWith("elsewhere") ? stalled : undefined;
      const give = () => s.ack({ attempt, problem: fault && { code: Code.UNAVAILABLE } });
      if (fault !== "silent") answers.push({ due: s.now + ackMs, give });
    },
    saved: (post) => postedAt.delete(post),
  });
  s.rttMs = rttMs;
  const lanes = stalled ? 32 : 16;
  for (let posts = 0; s.now < 60_000; s.now += STEP_MS) {
    for (; posts < (s.now / 2000) * lanes; posts++) {
      const stuck = stalled && posts % 2 === 1;
      const post = s.post(`${stuck ? "elsewhere" : "club"} ${posts % lanes}`, String(posts));
      if (!stuck) postedAt.set(post, s.now);
    }
    while ((answers[0]?.due ?? Infinity) <= s.now) answers.shift()?.give();
    s.tick();
    slowestMs = Math.max(slowestMs, ...[...postedAt.values()].map((at) => s.now - at));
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
  const answers: bigint[] = [];
  let [saved, trips] = [0, 0];
  const s = new Sending({ attempt: (_, { attempt }) => answers.push(attempt), saved: () => saved++ });
  s.rttMs = 300;
  for (const key of numbered("post", 20)) s.post("club", key);
  for (; saved < 20; s.now += 900) {
    for (const attempt of answers.splice(0)) {
      s.ack({ attempt, problem: trips === 1 ? { code: attempt === 1n ? code : Code.OUT_OF_ORDER } : undefined });
    }
    s.tick();
    if (answers.length > 0) trips++;
  }
  return trips;
}

test("only a refusal makes a burst start again slowly", () => {
  for (const code of [Code.UNKNOWN, Code.EXPIRED, Code.OUT_OF_ORDER])
    expect(roundTripsAfter(code)).toBeLessThanOrEqual(4);
  expect(roundTripsAfter(Code.OVERLOADED)).toBeGreaterThan(5);
});
