// One watched channel, whose bridge and home the test plays.
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { expect, test, vi } from "vitest";
import type { Link } from "../src/connection/link.js";
import type { Uplink } from "../src/connection/uplink.js";
import { SpanSchema, WatchedSchema } from "../src/gen/wire_pb.js";
import type { WatchEvent } from "../src/index.js";
import type { Reader, Reads } from "../src/reading/reads.js";
import { Trail } from "../src/reading/trail.js";
import { Watches } from "../src/reading/watches.js";
import { bigEndian, concat } from "../src/util/bytes.js";

const place = (epoch: number, seq: number, time: number) => ({ epoch, seq, time, posts: seq });

function describe(event: WatchEvent): string {
  if (event.kind === "head") return `head ${event.head.posts}`;
  return event.kind === "reset" ? `reset ${event.marker.posts}` : event.kind;
}

function rig(isSubscribedAt = () => false) {
  const [events, readers] = [[] as string[], [] as Reader[]];
  const send = vi.fn();
  const uplink = { primary: { welcomed: true, send }, grants: {} } as unknown as Uplink;
  const reads = { hasRoom: () => true, start: (_: unknown, reader: Reader) => readers.push(reader) };
  const watches = new Watches(uplink, reads as unknown as Reads, () => undefined, isSubscribedAt);
  const watch = watches.start("club", (event) => events.push(describe(event)), {});
  watches.tick(performance.now());
  /** Returns the events since the last call. */
  const pass = async (ms = 0) => {
    await new Promise(setImmediate);
    watches.tick(ms ? performance.now() + ms : 0);
    await new Promise(setImmediate);
    return events.splice(0);
  };
  const hear = (
    { epoch, seq, time, posts }: ReturnType<typeof place>,
    more: MessageInitShape<typeof WatchedSchema> = {},
  ) => {
    const ids = concat(bigEndian(time * 2 ** 16, 8), bigEndian(epoch * 256, 4), bigEndian(seq, 4));
    watches.take(
      {
        ...create(WatchedSchema, more),
        serial: more.serial ?? 1n,
        numbers: [0],
        ids,
        posts: [BigInt(posts)],
      },
      uplink.primary as Link,
    );
    return pass();
  };
  const answer = (span: MessageInitShape<typeof SpanSchema>) => {
    const reader = readers.shift();
    if (!reader) throw new Error("the home was not asked");
    reader.spans([create(SpanSchema, span)]);
    reader.end();
    return pass();
  };
  return { watch, watches, pass, hear, answer, send };
}

test.each([
  ["lower", place(1, 3, 300)],
  ["of an earlier epoch", place(0, 6, 600)],
  ["from before a rollback", place(1, 6, 400)],
])("a head that is %s is not shown while the home has the last one", async (_, old) => {
  const { pass, hear, answer } = rig();
  expect(await hear(place(1, 5, 500))).toEqual(["head 5"]);
  expect(await hear(old)).toEqual([]);
  expect(await answer({})).toEqual([]);
  expect(await pass(60_000)).toEqual(["stalled"]);
  expect(await answer({})).toEqual([]);
  expect(await hear(place(1, 7, 700))).toEqual(["head 7"]);
  expect(await pass(60_000)).toEqual(["resumed", "head 7"]);
});

const resetTo = (seq: number) => ({
  resetTo: { seq: BigInt(seq), epoch: 1, timeMs: BigInt(100 * seq) },
  headId: new Uint8Array(16),
});

test("a head that lay in a gap is reset, although new posts have overtaken it, with the home's count", async () => {
  const { hear, answer } = rig();
  await hear({ ...place(1, 5, 500), posts: 4 });
  expect(await hear(place(1, 9, 900), { pastGap: [0], lost: [0] })).toEqual([]);
  expect(await answer({ ...resetTo(3), resetPosts: 3n })).toEqual(["reset 3", "head 9"]);
});

test("the next bridge is told the last gap that a head knew of", async () => {
  const { watches, pass, hear, send } = rig();
  await hear(place(1, 4, 400), { gapEnds: { 0: 100n } });
  await hear(place(1, 5, 500));
  watches.attached();
  await pass();
  expect(send.mock.lastCall).toMatchObject([{ value: { interests: [{ gapEnd: 100n }] } }]);
});

test("a slow handler is reset if its marker is lost after its check", () => {
  const [trail, marker, next] = [new Trail(), place(1, 5, 500), place(2, 7, 900)];
  trail.mark(marker, false);
  trail.settle(marker, place(1, 6, 600), create(SpanSchema));
  const doubted = trail.doubt(next);
  if (doubted) trail.settle(doubted, next, create(SpanSchema, resetTo(3)));
  expect(trail.takeReset()).toMatchObject({ seq: 3, posts: 3 });
});

test("a gap puts only a marker in doubt that it may have lost", async () => {
  const { watch, pass, hear, answer } = rig();
  await hear(place(1, 3, 300));
  watch.mark("club", place(1, 3, 300));
  expect(await hear(place(1, 5, 500), { pastGap: [0] })).toEqual(["head 5"]);
  watch.mark("club", place(1, 6, 600));
  expect(await hear(place(1, 9, 900), { pastGap: [0] })).toEqual([]);
  expect(await answer(resetTo(5))).toEqual(["reset 5", "head 9"]);
  watch.mark("club", place(1, 6, 600));
  await pass();
  expect(await answer(resetTo(5))).toEqual(["reset 5", "head 9"]);
});

test.each([
  ["head", place(1, 5, 500)],
  ["marker", place(1, 3, 300)],
])("a lost %s is reset although the heads that showed the loss have merged", async (what, told) => {
  const { watch, hear, answer } = rig();
  await hear(told);
  if (what === "marker") watch.mark("club", place(1, 5, 500));
  const merged = [hear(place(1, 3, 300)), hear(place(1, 4, 800), { pastGap: [0] }), hear(place(1, 9, 900))];
  expect((await Promise.all(merged)).flat()).toEqual([]);
  expect(await answer(resetTo(3))).toEqual(["reset 3", "head 9"]);
});

test("a reader who has read on past a loss, ahead of the watch, is not set back", async () => {
  const { watch, pass, hear, answer } = rig();
  await hear(place(1, 5, 500));
  watch.mark("club", place(2, 4, 800));
  await pass();
  expect(await answer({})).toEqual([]);
  expect(await hear(place(2, 4, 800))).toEqual([]);
  expect(await answer(resetTo(3))).toEqual([]);
  expect(await answer({})).toEqual(["reset 4", "head 4"]);
});

test("a reset to the start spares a marker from before the loss", async () => {
  const { watch, hear, answer } = rig();
  watch.mark("club", place(1, 2, 200));
  expect(await hear(place(1, 5, 500))).toEqual([]);
  expect(await answer({})).toEqual(["head 5"]);
  expect(await hear(place(2, 4, 800))).toEqual([]);
  expect(await answer(resetTo(0))).toEqual([]);
  expect(await answer({})).toEqual(["reset 2", "head 4"]);
});

test("a head goes back only after a reset, which keeps up with a reader who marks each post", async () => {
  const { watch, hear, answer } = rig();
  await hear(place(1, 10, 500));
  expect(await hear(place(2, 4, 900))).toEqual([]);
  watch.mark("club", place(2, 3, 800));
  expect(await answer(resetTo(2))).toEqual([]);
  watch.mark("club", place(2, 4, 900));
  expect(await answer({})).toEqual(["reset 4", "head 4"]);
});

test("a reader who marks faster than the home answers gets its head", async () => {
  const { watch, hear, answer } = rig();
  watch.mark("club", place(1, 6, 600));
  expect(await hear(place(1, 5, 500))).toEqual([]);
  watch.mark("club", place(1, 7, 700));
  expect(await answer({})).toEqual(["head 5"]);
  expect(await answer(resetTo(6))).toEqual(["reset 6", "head 5"]);
});

test("a new watch whose request waits silences no running one, and gets no head that is older than itself", async () => {
  const { watches, pass, hear } = rig();
  await hear(place(1, 5, 500));
  const newcomers: WatchEvent[] = [];
  watches.start("club", (event) => newcomers.push(event), {});
  await pass();
  expect(await hear(place(1, 6, 600))).toEqual(["head 6"]);
  expect(await hear(place(1, 6, 600), { stalled: [0] })).toEqual(["stalled"]);
  expect(newcomers.map(describe)).toEqual(["stalled"]);
});

test("each head of an epoch has the ends that came with its first", async () => {
  const { watch, watches, pass, hear } = rig();
  const ends: (string | undefined)[] = [];
  await hear(place(1, 4, 400), { ends: { 0: "AAABovks-TC8-Q" } });
  watches.start("club", (event) => event.kind === "head" && ends.push(event.head.ends), {});
  await pass();
  watch.close();
  await hear(place(1, 5, 500), { serial: 2n });
  expect(ends).toEqual(["AAABovks-TC8-Q"]);
});

test("a marker that was confirmed ahead of its head is reset once it is lost", async () => {
  const { watch, hear, answer } = rig();
  watch.mark("club", place(1, 3, 300));
  expect(await hear(place(1, 2, 200))).toEqual([]);
  expect(await answer({})).toEqual(["head 2"]);
  expect(await hear(place(1, 3, 900), { pastGap: [0] })).toEqual([]);
  expect(await answer(resetTo(2))).toEqual(["reset 2", "head 3"]);
});

test("a lost marker is checked although the clocks went back", async () => {
  const { watch, pass, hear, answer } = rig();
  await hear(place(1, 7, 700));
  await hear(place(1, 3, 250), { pastGap: [0] });
  expect(await answer(resetTo(2))).toEqual(["reset 2", "head 3"]);
  watch.mark("club", place(1, 7, 700));
  await pass();
  expect(await answer(resetTo(2))).toEqual(["reset 2", "head 3"]);
});

test.each([
  ["ahead of the head", place(1, 5, 300)],
  ["behind it", place(1, 9, 900)],
])("a watch from after the clocks went back checks a lost marker that is %s", async (_, head) => {
  const { watch, hear, answer } = rig();
  await hear(place(1, 3, 250));
  watch.mark("club", place(1, 7, 700));
  expect(await hear(head)).toEqual([]);
  expect(await answer(resetTo(2))).toEqual(["reset 2", `head ${head.posts}`]);
});

test("a marker ahead of its head is checked again after the clocks went back", async () => {
  const { watch, hear, answer } = rig();
  watch.mark("club", place(1, 7, 700));
  await hear(place(1, 5, 500));
  expect(await answer({})).toEqual(["head 5"]);
  expect(await hear(place(1, 6, 520), { pastGap: [0] })).toEqual([]);
  expect(await answer(resetTo(5))).toEqual(["reset 5", "head 6"]);
});

test("a marker at the place of a running subscription costs no read", async () => {
  const { watch, hear } = rig(() => true);
  await hear(place(1, 3, 300));
  watch.mark("club", place(1, 4, 400));
  expect(await hear(place(1, 5, 500))).toEqual(["head 5"]);
});
