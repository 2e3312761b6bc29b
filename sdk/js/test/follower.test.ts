import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { SpanSchema } from "../src/gen/wire_pb.js";
import { Run } from "../src/protocol/chain.js";
import { loadSha256 } from "../src/protocol/sha256.js";
import { Follower } from "../src/reading/follower.js";
import { bigEndian, concat } from "../src/util/bytes.js";
import { seeded } from "./support/talk.js";

await loadSha256();
const LENGTH = 200;

/** A channel's log, from which any stretch can be cut. `fork` makes its content differ. */
function makeLog(fork: number) {
  const records = Array.from({ length: LENGTH }, (_, i) => {
    const body = concat([1], new Uint8Array(8), bigEndian(i + 1, 8), new Uint8Array(32 + 2 + 16), [fork]);
    return concat(bigEndian(body.length, 4), body);
  });
  const whole = new Run("c", 0, new Uint8Array(32), concat(...records));
  return (after: number, through: number) =>
    new Run("c", after, whole.hashAt(after), concat(...records.slice(after, through)));
}

function follow() {
  const seqs: number[] = [];
  const sink = { congested: false, placed() {}, jumped() {}, skipped() {}, caughtUp() {} };
  const follower = new Follower(
    "c",
    undefined,
    "beginning",
    Object.assign(sink, {
      messages: (run: Run, after: number) => seqs.push(...run.messagesSince(after).map(({ seq }) => seq)),
    }),
  );
  return { follower, sink, seqs };
}

const span = (after: number, through: number) =>
  create(SpanSchema, { after: { seq: BigInt(after) }, through: BigInt(through) });
const cut = makeLog(0);

test("any mix of lost, repeated and overlapping runs delivers each message once, in order", () => {
  for (let seed = 0; seed < 200; seed++) {
    const random = seeded(seed);
    const upTo = (most: number) => Math.floor(random() * (most + 1));
    const { follower, sink, seqs } = follow();
    for (let head = 0, step = 0; follower.seq < LENGTH && step < 5000; step++) {
      head = Math.min(head + upTo(3), LENGTH);
      sink.congested = random() < 0.2;
      if (random() < 0.6) follower.takeLive(cut(Math.max(head - upTo(5), 0), head));
      if (random() < 0.05) follower.doubt();
      if (follower.needsRead && random() < 0.3) {
        follower.takeSpan(span(follower.seq, head));
        follower.takePage(cut(Math.max(follower.seq - upTo(5), 0), Math.min(follower.seq + upTo(9), head)));
      }
    }
    expect(seqs, `seed ${seed}`).toEqual(Array.from({ length: LENGTH }, (_, i) => i + 1));
  }
});

test("a run from another chain is never delivered", () => {
  const { follower, seqs } = follow();
  follower.takeSpan(span(0, 2));
  follower.takePage(cut(0, 2));
  const forked = makeLog(1)(2, 3);
  follower.takeLive(forked);
  expect(() => follower.takePage(forked)).toThrow("does not continue");
  expect(seqs).toEqual([1, 2]);
});

test("on a new link, a place without a hash of its own takes only what is shown to continue it", () => {
  const returned = (headWasNamed: boolean, run: Run) => {
    const { follower, seqs } = follow();
    follower.takeSpan(span(2, 2));
    follower.place = { seq: 2, epoch: 0, time: 1 };
    if (headWasNamed) follower.takeLive(cut(2, 2));
    follower.doubt();
    follower.takeLive(run);
    return { seqs, readsAtOnce: !follower.keepsUp };
  };
  const forked = makeLog(1)(2, 3);
  expect(returned(true, forked)).toEqual({ seqs: [], readsAtOnce: true });
  expect(returned(false, forked)).toEqual({ seqs: [], readsAtOnce: true });
  expect(returned(true, cut(2, 3))).toEqual({ seqs: [3], readsAtOnce: false });
});

test.for([true, false])("what a return brings waits for the home's word (a deletion follows: %s)", (deletes) => {
  const { follower, seqs } = follow();
  follower.takeSpan(span(0, 2));
  follower.takePage(cut(0, 2));
  follower.doubt();
  follower.beginReturn();
  follower.takeLive(cut(2, 3));
  follower.takeLive(Object.defineProperty(cut(3, 4), "deleted", { value: deletes ? [3] : [1] }));
  expect([seqs, follower.keepsUp]).toEqual([[1, 2], true]);
  follower.takeConfirmation(4);
  expect([seqs, follower.needsRead]).toEqual(deletes ? [[1, 2], true] : [[1, 2, 3, 4], false]);
});
