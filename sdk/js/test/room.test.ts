import { expect, test } from "vitest";
import { Room } from "../../../web/src/room.js";
import type { Client, Message, Post } from "../src/index.js";

const stretch = (chain: string, first: number, last: number) =>
  Array.from({ length: last - first + 1 }, (_, i) => ({ id: `${chain}${first + i}`, seq: first + i }) as Message);

test("messages that the page showed ahead of its cursor give way when a force has undone them", () => {
  const room = new Room("club", 0, { identity: "me" } as Client, () => {});
  room.merge(stretch("a", 1, 5));
  // The subscription had come only as far as 2, so it has no reset to tell of.
  room.take({ kind: "messages", messages: [...stretch("a", 3, 3), ...stretch("b", 4, 4)] });
  expect(room.messages.map(({ id }) => id)).toEqual(["a1", "a2", "a3", "b4"]);
});

test("a post is shown whatever its first state is", () => {
  const room = new Room("club", 0, { identity: "me" } as Client, () => {});
  room.track({ key: "k", state: "waiting" } as Post);
  expect([...room.posts.keys()]).toEqual(["k"]);
});

test("a reset to before all that is loaded brings back the messages that survived", async () => {
  const survivors = stretch("a", 1, 30);
  const history = async () => ({ messages: survivors, more: false });
  const room = new Room("club", 0, { status: { state: "connected" }, history } as unknown as Client, () => {});
  room.merge(stretch("a", 41, 90));
  room.take({ kind: "reset", cursor: { seq: 30, epoch: 1, time: 1 } });
  expect([room.head, room.hasEarlier]).toEqual([30, true]);
  await room.loadEarlier();
  expect([room.messages, room.hasEarlier]).toEqual([survivors, false]);
});

test("a saved post from before the newest screenful does not stay below it", async () => {
  const room = new Room("club", 0, { identity: "me" } as Client, () => {});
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
  const room = new Room("club", 0, { status: { state: "connected" }, history } as unknown as Client, () => {});
  room.take({ kind: "messages", messages: stretch("a", 5, 6) });
  room.take({ kind: "messages", messages: stretch("a", 9, 9) });
  await room.loadEarlier();
  expect(room.messages.map(({ seq }) => seq)).toEqual([1, 2, 5, 6, 9]);
});
