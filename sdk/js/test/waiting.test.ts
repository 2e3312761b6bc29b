import { create } from "@bufbuild/protobuf";
import { afterEach, beforeAll, expect, test, vi } from "vitest";
import { Upload } from "../src/connection/upload.js";
import { type Ack, AckSchema, Code } from "../src/gen/wire_pb.js";
import type { Outgoing } from "../src/protocol/frames.js";
import { Salts } from "../src/protocol/salts.js";
import { loadSha256 } from "../src/protocol/sha256.js";
import { Outbox } from "../src/sending/outbox.js";
import type { Post } from "../src/sending/post.js";
import { numbered } from "./support/talk.js";

const STEP_MS = 10;
const HELD_MS = 200;

/** `savingMs` is the part of `afterMs` for which the home holds the attempt. It says so if that is long. */
type Answer = { afterMs: number; savingMs?: number; problem?: { code: Code; retryMs?: number } } | undefined;

beforeAll(loadSha256);
afterEach(() => void vi.useRealTimers());

/** An outbox on a virtual clock, with two links to a home that answers as it is told. */
class Rig {
  answer: (key: string) => Answer = () => ({ afterMs: STEP_MS });
  standbyFrozen = false;
  queueMs = 0;
  readonly primary = this.link(() => false);
  readonly attempts: { key: string; at: number }[] = [];
  readonly changes: { key: string; state: Post["state"]; hintMs?: number; at: number }[] = [];
  private acks: { ack: Ack; due: number }[] = [];
  private readonly outbox: Outbox;

  constructor() {
    vi.useFakeTimers({ toFake: ["performance"] });
    const uplink = {
      primary: this.primary,
      standby: this.link(() => this.standbyFrozen),
      steadyMs: () => 0,
      networkMs: () => 0,
      queueMs: () => this.queueMs,
      grants: {},
    };
    const signer = {
      identity: { sign: async () => new Uint8Array(), salts: new Salts(new Uint8Array(32)) },
      network: { bytes: new Uint8Array(32) },
    };
    this.outbox = new Outbox(uplink as never, { write: async () => {} } as never, signer as never, (post) => {
      this.changes.push({ key: post.key, state: post.state, hintMs: post.error?.retryAfterMs, at: performance.now() });
    });
  }

  send(channel: string, key: string): Promise<Post> {
    return this.outbox.add(channel, new Uint8Array(1000), { key });
  }

  pass(ms: number): void {
    for (const end = performance.now() + ms; performance.now() < end; vi.advanceTimersByTime(STEP_MS)) {
      const now = performance.now();
      const due = this.acks.filter(({ due }) => due <= now);
      this.acks = this.acks.filter(({ due }) => due > now);
      for (const { ack } of due) this.outbox.takeAck(ack);
      this.outbox.tick(now);
    }
  }

  private link(frozen: () => boolean) {
    const link = {
      welcomed: true,
      toldOffsetMs: 0,
      upload: new Upload(),
      rttMs: 2,
      send: (frame: Outgoing) => {
        if (frame.case !== "send" || frozen()) return;
        const [attempt, key] = [frame.value.attempt, frame.value.content?.key ?? ""];
        const [at, answer] = [performance.now(), this.answer(key)];
        this.attempts.push({ key, at });
        if (!answer) return;
        const { afterMs, savingMs = 0, problem } = answer;
        if (savingMs > HELD_MS) {
          this.acks.push({ ack: create(AckSchema, { attempt, held: true }), due: at + afterMs - savingMs + HELD_MS });
        }
        this.acks.push({ ack: create(AckSchema, { attempt, id: new Uint8Array(16), problem }), due: at + afterMs });
      },
    };
    return link;
  }
}

const refuse = (retryMs: number) => ({ afterMs: STEP_MS, problem: { code: Code.OVERLOADED, retryMs } });

test("a refusal is told at once to the post, to all behind it, and to those that come while it waits", async () => {
  const rig = new Rig();
  rig.answer = (key) => (key === "first" ? refuse(3000) : { afterMs: STEP_MS, problem: { code: Code.OUT_OF_ORDER } });
  const posts = await Promise.all(["first", ...numbered("behind", 20)].map((key) => rig.send("c", key)));
  rig.pass(50);
  posts.push(await rig.send("c", "later"));
  rig.pass(STEP_MS);
  for (const { state, error } of posts) expect([state, error?.retryAfterMs]).toEqual(["waiting", 3000]);
  rig.answer = () => ({ afterMs: STEP_MS });
  rig.pass(3500);
  for (const { state } of posts) expect(state).toBe("saved");
});

test("a post that is refused again and again waits only for each hint", async () => {
  const rig = new Rig();
  rig.answer = () => refuse(500);
  await rig.send("c", "k");
  rig.pass(10_000);
  const gaps = rig.attempts.slice(1).map(({ at }, i) => at - (rig.attempts[i]?.at ?? 0));
  expect(new Set(gaps)).toEqual(new Set([500 + STEP_MS]));
});

test("a queue that others cause leaves a light sender its posts in several channels", async () => {
  const rig = new Rig();
  rig.answer = () => ({ afterMs: 1400 });
  for (let i = 0; i < 120; i++) {
    await rig.send(`channel ${i % 12}`, `post ${i}`);
    rig.pass(500);
  }
  expect(rig.changes.filter(({ state }) => state === "saved").length).toBeGreaterThan(110);
});

test("a post that stands in line behind slow answers says so within a second and the path's time", async () => {
  const rig = new Rig();
  rig.answer = () => ({ afterMs: 1400 });
  const posts = await Promise.all(numbered("post", 60).map((key, i) => rig.send(`channel ${i % 12}`, key)));
  rig.pass(1100);
  for (const { key, state, error } of posts) {
    const attempted = rig.attempts.some((attempt) => attempt.key === key);
    expect([state, error?.retryAfterMs]).toEqual(attempted ? ["sending", undefined] : ["waiting", 1000]);
    expect(error?.code).not.toBe("overloaded");
  }
  expect(rig.attempts.length).toBeLessThan(posts.length);
});

test("a burst takes two answers from slow disks, and more from a queue before them", async () => {
  for (const [savingMs, inTime] of [
    [1380, true],
    [20, false],
  ] as const) {
    const rig = new Rig();
    rig.answer = () => ({ afterMs: 1400, savingMs });
    const posts = await Promise.all(numbered("post", 100).map((key) => rig.send("c", key)));
    rig.pass(2900);
    expect(posts.every(({ state }) => state === "saved")).toBe(inTime);
  }
});

test("after an election on slow disks a burst does not wait for the answer to its first post", async () => {
  const rig = new Rig();
  const slow = { afterMs: 1400, savingMs: 1380 };
  for (const answer of [{ afterMs: STEP_MS }, slow]) {
    rig.answer = () => answer;
    await rig.send("c", `answered after ${answer.afterMs}`);
    rig.pass(answer.afterMs + 2 * STEP_MS);
  }
  rig.answer = () => ({ afterMs: 1000, problem: { code: Code.UNKNOWN } });
  const posts = await Promise.all(numbered("post", 20).map((key) => rig.send("c", key)));
  rig.pass(STEP_MS);
  rig.answer = () => slow;
  rig.pass(3000);
  for (const { state } of posts) expect(state).toBe("saved");
});

test.each([false, true])(
  "after slow answers a lost attempt is repeated on each link within 1.6 s (standby frozen: %s)",
  async (frozen) => {
    const rig = new Rig();
    for (const afterMs of [STEP_MS, 1400]) {
      rig.answer = () => ({ afterMs });
      await rig.send("c", `answered after ${afterMs}`);
      rig.pass(afterMs + 2 * STEP_MS);
    }
    [rig.standbyFrozen, rig.answer] = [frozen, () => undefined];
    const sentAt = performance.now();
    await rig.send("c", "lost");
    rig.pass(1600);
    expect(rig.attempts.filter(({ key, at }) => key === "lost" && at > sentAt)).toHaveLength(frozen ? 1 : 2);
  },
);

test("a backlog from a time offline is not hedged quickly, since a crowd may have come back with it", async () => {
  const rig = new Rig();
  [rig.primary.welcomed, rig.answer] = [false, () => undefined];
  await Promise.all(numbered("post", 4).map((key) => rig.send("c", key)));
  rig.pass(1000);
  rig.primary.welcomed = true;
  rig.pass(4000);
  expect(rig.attempts.length).toBeLessThan(10);
});

test("channels whose scouts are not turned away share one window", async () => {
  const rig = new Rig();
  const channels = numbered("channel", 40);
  await Promise.all(channels.flatMap((channel) => numbered(channel, 10).map((key) => rig.send(channel, key))));
  const scouted = new Set<string>();
  rig.answer = () => ({ afterMs: STEP_MS, problem: { code: Code.UNAVAILABLE } });
  rig.pass(1000);
  rig.answer = (key) => void scouted.add(key);
  rig.pass(2000);
  // Besides each channel's oldest, there are the quick hedges and a few windows of four posts.
  expect(scouted.size).toBeLessThan(2.5 * channels.length);
});

test("a backlog from a time offline does not start with the window that slow disks once gave", async () => {
  const rig = new Rig();
  rig.answer = () => ({ afterMs: 1400, savingMs: 1380 });
  await rig.send("c", "before");
  rig.pass(1500);
  rig.primary.welcomed = false;
  await Promise.all(numbered("post", 200).map((key) => rig.send("c", key)));
  rig.pass(60_000);
  rig.primary.welcomed = true;
  rig.pass(100);
  expect(rig.attempts.length).toBeLessThan(16);
});

test.each([100, 800, 1000])("a new client's backlog takes one slow answer after an election of %d ms", async (ms) => {
  const rig = new Rig();
  const posts = await Promise.all(numbered("post", 100).map((key) => rig.send("c", key)));
  for (let left = ms; left > 0; left -= STEP_MS) {
    rig.answer = () => ({ afterMs: left, problem: { code: Code.UNKNOWN } });
    rig.pass(STEP_MS);
  }
  rig.answer = () => ({ afterMs: 2200, savingMs: 2180 });
  rig.pass(3200);
  expect(posts.filter(({ state }) => state !== "saved")).toHaveLength(0);
  expect(rig.attempts.length).toBeLessThan(1.5 * posts.length);
});

test("a backlog does not follow its scout again while attempts keep being lost", async () => {
  const rig = new Rig();
  rig.answer = () => ({ afterMs: 500, problem: { code: Code.UNKNOWN } });
  await Promise.all(numbered("post", 1000).map((key) => rig.send("c", key)));
  rig.pass(30_000);
  expect(rig.attempts.length).toBeLessThan(400);
});

test("repeats wait for a queue that explains the silence", async () => {
  const rounds = async (queueMs: number) => {
    const rig = Object.assign(new Rig(), { queueMs, answer: () => undefined });
    await rig.send("c", "k");
    rig.pass(8000);
    return [...new Set(rig.attempts.map(({ at }) => at - (rig.attempts[0]?.at ?? 0)))];
  };
  const [usual, [, hedge = 0, repeat = 0]] = [await rounds(0), await rounds(1000)];
  expect([hedge, repeat - hedge >= 3000, (usual[2] ?? Infinity) - hedge < 2000]).toEqual([usual[1], true, true]);
});
