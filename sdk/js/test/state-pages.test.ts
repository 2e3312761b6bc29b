import { create } from "@bufbuild/protobuf";
import { expect, test, vi } from "vitest";
import type { Appeal } from "../src/access/appeal.js";
import { type StatePage, StatePageSchema } from "../src/gen/wire_pb.js";
import { formatId } from "../src/protocol/id.js";
import { StateReader } from "../src/state/reader.js";

const cursorAt = (stamp: number, seq: number) => Uint8Array.of(0, 0, 0, 0, 0, 0, 0, stamp, 0, 0, 0, 0, 0, 0, 0, seq);

function readerOf(...pages: Partial<Pick<StatePage, "cursor" | "more" | "lost" | "cursorsMaySpan">>[]) {
  const reader = new StateReader(() => ({}) as Appeal, vi.fn());
  const ask = vi.spyOn(reader.requests, "ask");
  for (const page of pages) ask.mockResolvedValueOnce(create(StatePageSchema, page));
  return { reader, ask };
}

test("each page of state names the one before, and the cursor spans them all", async () => {
  const [first, second, third] = [cursorAt(10, 1), cursorAt(20, 2), cursorAt(30, 3)];
  const last = { cursor: third, cursorsMaySpan: true };
  const { reader, ask } = readerOf({ cursor: first, more: true }, { cursor: second, more: true }, last);
  expect((await reader.read("club", {})).cursor).toBe(formatId(cursorAt(30, 1)));
  expect(ask.mock.calls.map(([, frame]) => frame.since)).toEqual([undefined, first, second]);
});

test("the cursor is the first page's while a seat may not know one that spans", async () => {
  const { reader } = readerOf({ cursor: cursorAt(10, 1), more: true }, { cursor: cursorAt(20, 2) });
  expect((await reader.read("club", {})).cursor).toBe(formatId(cursorAt(10, 1)));
});

test("a read of state fails if the shard has lost what an earlier page had", async () => {
  const { reader } = readerOf({ cursor: cursorAt(10, 1), more: true }, { lost: true });
  await expect(reader.read("club", {})).rejects.toMatchObject({ code: "unavailable" });
});

/** Returns the kinds of a follower's events until it has asked for more pages than there are, or has ended. */
async function follow({ reader, ask }: ReturnType<typeof readerOf>, after: Uint8Array, prefix = ""): Promise<string[]> {
  const kinds: string[] = [];
  await new Promise<void>((resolve) => {
    ask.mockImplementation(() => {
      resolve();
      return new Promise(() => {});
    });
    reader.follow("club", { after: formatId(after), prefix }, ({ kind }) => {
      kinds.push(kind);
      if (kind !== "changes") resolve();
    });
  });
  return kinds;
}

test.each([10, 30])(
  "a follower from an older cursor is reset once if a later read is lost (stamp %i)",
  async (stamp) => {
    const [older, lost, now] = [cursorAt(10, 1), cursorAt(20, 2), cursorAt(stamp, stamp / 10)];
    const rig = readerOf({ cursor: lost }, { cursor: now }, { lost: true }, { cursor: now });
    await rig.reader.read("club", {});
    expect(await follow(rig, older)).toEqual(["reset"]);
    expect(await follow(rig, older)).toEqual(["changes"]);
    expect(rig.ask.mock.calls.map(([, frame]) => frame.after)).toEqual([undefined, older, lost, older, now]);
  },
);

test("one follower's reset leaves a lost read for the channel's other followers", async () => {
  const [older, lost] = [cursorAt(10, 1), cursorAt(20, 2)];
  const reset = [{ cursor: older }, { lost: true }];
  const rig = readerOf({ cursor: lost }, ...reset, ...reset, { cursor: older });
  await rig.reader.read("club", { prefix: "m/" });
  for (const prefix of ["topic", "m/"]) expect(await follow(rig, older, prefix)).toEqual(["reset"]);
  expect(await follow(rig, older, "m/")).toEqual(["changes"]);
});

test("a follower asks about a later read until it has reached it", async () => {
  const [older, read, past] = [cursorAt(10, 1), cursorAt(20, 2), cursorAt(30, 3)];
  const rig = readerOf(...[read, older, read, past, past, past].map((cursor) => ({ cursor })));
  await rig.reader.read("club", {});
  expect(await follow(rig, older)).toEqual(["changes"]);
  expect(rig.ask.mock.calls.map(([, frame]) => frame.after)).toEqual([undefined, older, read, older, read, past, past]);
});

test("a follower whose first page has just what a later read had asks nothing more", async () => {
  const [older, read] = [cursorAt(10, 1), cursorAt(20, 2)];
  const rig = readerOf({ cursor: read }, { cursor: read });
  await rig.reader.read("club", {});
  expect(await follow(rig, older)).toEqual(["changes"]);
  expect(rig.ask.mock.calls.map(([, frame]) => frame.prefix)).toEqual(["", "", ""]);
});

test("a follower asks about all later reads at once, and withdraws those requests when it is closed", async () => {
  const reads = [2, 3, 4].map((seq) => cursorAt(10 * seq, seq));
  const { reader, ask } = readerOf(...[...reads, cursorAt(50, 5)].map((cursor) => ({ cursor })));
  for (const _ of reads) await reader.read("club", {});
  const follower = reader.follow("club", { after: formatId(cursorAt(10, 1)) }, () => {});
  await new Promise((resolve) => setImmediate(resolve));
  const checks = ask.mock.results.slice(reads.length + 1).map(({ value }) => value);
  expect(ask.mock.calls.slice(reads.length + 1).map(([, frame]) => frame.after)).toEqual(reads);
  follower.close();
  for (const check of checks) await expect(check).rejects.toMatchObject({ code: "closed" });
});
