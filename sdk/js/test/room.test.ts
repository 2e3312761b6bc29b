import { expect, test } from "vitest";
import { Room } from "../../../web/src/room.js";
import type { Client, Message } from "../src/index.js";

const stretch = (chain: string, first: number, last: number) =>
  Array.from({ length: last - first + 1 }, (_, i) => ({ id: `${chain}${first + i}`, seq: first + i }) as Message);

test("messages that the page showed ahead of its cursor give way when a force has undone them", () => {
  const room = new Room("club", 0, { identity: "me" } as Client, () => {});
  room.merge(stretch("a", 1, 5));
  // The subscription had come only as far as 2, so it has no reset to tell of.
  room.take({ kind: "messages", messages: [...stretch("a", 3, 3), ...stretch("b", 4, 4)] });
  expect(room.messages.map(({ id }) => id)).toEqual(["a1", "a2", "a3", "b4"]);
});
