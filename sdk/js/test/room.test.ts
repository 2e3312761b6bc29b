import { expect, test } from "vitest";
import { ReadMarker } from "../../../examples/chat-app/src/marker.js";
import { Room } from "../../../web/src/room.js";
import type { Client, Message, Post } from "../src/index.js";

const stretch = (chain: string, first: number, last: number) =>
  Array.from({ length: last - first + 1 }, (_, i) => ({ id: `${chain}${first + i}`, seq: first + i }) as Message);

const roomOf = (marker: ReadMarker, calls: object = {}) =>
  new Room("club", marker, { identity: "me", on() {}, ...calls } as unknown as Client, "ada", () => {});

test("messages that the page showed ahead of its cursor give way when a force has undone them", () => {
  const room = roomOf(new ReadMarker());
  room.merge(stretch("a", 1, 5));
  // The subscription had come only as far as 2, so it has no reset to tell of.
  room.take({ kind: "messages", messages: [...stretch("a", 3, 3), ...stretch("b", 4, 4)] });
  expect(room.messages.map(({ id }) => id)).toEqual(["a1", "a2", "a3", "b4"]);
});

test("a post is shown whatever its first state is", () => {
  const room = roomOf(new ReadMarker());
  room.track({ key: "k", state: "waiting" } as Post);
  expect([...room.posts.keys()]).toEqual(["k"]);
});

test("a reset to before all that is loaded brings back the messages that survived", async () => {
  const survivors = stretch("a", 1, 30);
  const history = async () => ({ messages: survivors, more: false });
  const room = roomOf(new ReadMarker(), { status: { state: "connected" }, history });
  room.merge(stretch("a", 41, 90));
  room.take({ kind: "reset", cursor: { seq: 30, epoch: 1, time: 1 } });
  expect([room.head, room.hasEarlier]).toEqual([30, true]);
  await room.loadEarlier();
  expect([room.messages, room.hasEarlier]).toEqual([survivors, false]);
});

test("a saved post from before the newest screenful does not stay below it", async () => {
  const room = roomOf(new ReadMarker());
  const post = { key: "k", state: "sending", saved: Promise.resolve({ seq: 1, savedBy: ["a", "b"] }) };
  room.track(post as unknown as Post);
  room.track({ ...post, state: "saved" } as unknown as Post);
  await post.saved;
  expect(room.posts.size).toBe(1);
  room.merge(stretch("a", 12, 61));
  expect(room.posts.size).toBe(0);
});

test("the seqs of kinds that the client skips make no gap in what is shown", async () => {
  const history = async () => ({ messages: stretch("a", 1, 2), more: false });
  const room = roomOf(new ReadMarker(), { status: { state: "connected" }, history });
  room.take({ kind: "messages", messages: stretch("a", 5, 6) });
  room.take({ kind: "messages", messages: stretch("a", 9, 9) });
  await room.loadEarlier();
  expect(room.messages.map(({ seq }) => seq)).toEqual([1, 2, 5, 6, 9]);
});

test("an unread count is exact whether the watch or the open room is ahead, and after a force", () => {
  const room = roomOf(new ReadMarker(0, 0));
  const unreadAt = (seq: number, posts: number) => {
    room.marker.takeHead({ channel: "club", epoch: 0, seq, posts });
    return room.marker.unread;
  };
  const read = (messages: Message[]) => {
    room.merge(messages);
    room.marker.pass(room);
  };
  expect(unreadAt(100, 90)).toBe(90);
  read([...stretch("a", 51, 102), { id: "a103", seq: 103, deletes: "a51" } as Message]);
  expect([unreadAt(101, 91), unreadAt(103, 92), unreadAt(107, 95)]).toEqual([0, 0, 3]);
  read(stretch("a", 104, 104));
  expect([room.marker.unread, unreadAt(80, 75), unreadAt(81, 76)]).toEqual([2, 0, 1]);
});

test("a marker that was set before any head came learns its count from a head at its place", () => {
  const room = roomOf(new ReadMarker(0, 0));
  room.merge(stretch("a", 51, 100));
  room.marker.pass(room);
  for (const seq of [100, 102]) room.marker.takeHead({ channel: "club", epoch: 0, seq, posts: 90 });
  expect(room.marker.unread).toBe(0);
});
