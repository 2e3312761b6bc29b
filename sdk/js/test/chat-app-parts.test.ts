import type { Client, Message } from "@shardline/client";
import { expect, test, vi } from "vitest";
import { findConversations, sendDirect } from "../../../examples/chat-app/src/direct.js";
import { Room } from "../../../examples/chat-app/src/room.js";
import { Sidebar } from "../../../examples/chat-app/src/sidebar.js";

const bytes = (text: string) => new TextEncoder().encode(text);
const view = { redraw() {}, showError: (error: unknown) => expect.unreachable(String(error)) };
const settled = () => new Promise(setImmediate);
const post = (seq: number) => ({ id: `id-${seq}`, seq, epoch: 0, user: "ada", payload: bytes("old") }) as Message;
const edit = (seq: number) => ({
  channel: "club",
  name: "m/edit",
  about: `id-${seq}`,
  user: "ada",
  value: bytes("new"),
});

type Entry = { channel: string; name: string; about?: string; user?: string; value: Uint8Array };
type Kind = "subscribe" | "followState" | "watch";
type Handler = (event: object) => void;

/** A user's client, on a network that has these messages and entries. */
function clientOf(user: string, { messages = [] as Message[], entries = [] as Entry[], expiredThrough = 0 }) {
  const handlers = { subscribe: new Set<Handler>(), followState: new Set<Handler>(), watch: new Set<Handler>() };
  const opener = (kind: Kind) => (_: unknown, handler: Handler) => {
    handlers[kind].add(handler);
    return { close: () => handlers[kind].delete(handler), add() {}, mark() {} };
  };
  const client = {
    subscribe: opener("subscribe"),
    followState: opener("followState"),
    watch: opener("watch"),
    tell: (kind: Kind, event: object) => [...handlers[kind]].map((handler) => handler(event)),
    on: () => () => {},
    outbox: [],
    send: vi.fn(),
    setState: async (channel: string, name: string, value: string) =>
      entries.push({ channel, name, user, value: bytes(value) }),
    async history(_: string, { before, limit = 50 }: { before?: { seq: number }; limit?: number }) {
      const page = messages.filter(({ seq }) => !before || seq < before.seq).slice(-limit);
      return { messages: page, expiredThrough, head: { seq: messages.length } };
    },
    async state(channel: string, { prefix, about }: { prefix: string; about?: string[] }) {
      expect(about?.length ?? 0).toBeLessThanOrEqual(200);
      const isAsked = (entry: Entry) => (about ? about.includes(entry.about ?? "") : !entry.about);
      const asked = entries.filter((one) => one.channel === channel && one.name.startsWith(prefix) && isAsked(one));
      return { entries: asked, counts: [], cursor: "cursor" };
    },
  };
  return client as unknown as Client & Pick<typeof client, "tell">;
}

test("after a reset of state, a room reads the edits of its pins and of all that it was delivered", async () => {
  const messages = Array.from({ length: 400 }, (_, i) => post(i + 1));
  const pin = { channel: "club", name: "header/pin/id-1", value: bytes("1") };
  const saved = messages.slice(0, 60);
  const client = clientOf("bob", { messages: saved, entries: [pin, edit(1), edit(400)] });
  const room = new Room(client, "bob", "club", view);
  await room.open();
  expect((await room.pinned()).map((one) => room.text(one))).toEqual(["new"]);

  client.tell("subscribe", { kind: "messages", messages: messages.slice(60) });
  saved.push(...messages.slice(60));
  client.tell("followState", { kind: "reset" });
  await settled();
  expect([post(1), post(399), post(400)].map((one) => room.text(one))).toEqual(["new", "old", "new"]);
});

test.each([
  [3, 0],
  [4, 4],
])("with 3 posts expired and a head at %i, an empty room leaves %i unread", async (seq, unread) => {
  const client = clientOf("bob", { expiredThrough: 3 });
  const [sidebar, room] = [new Sidebar(client, "bob", view), new Room(client, "bob", "club", view)];
  await Promise.all([sidebar.open(["club"]), room.open()]);
  client.tell("watch", { kind: "head", channel: "club", head: { seq, epoch: 0, posts: seq } });
  await sidebar.markRead(room.timeline);
  expect(sidebar.unread("club")).toBe(unread);
});

test("both users find a conversation when all messages have expired, and a stranger can name only herself", async () => {
  const entries = [{ channel: "inbox/bob", name: "to/someone", user: "eve", value: bytes("") }];
  await sendDirect(clientOf("ada", { entries }), "ada", "bob", "Lunch?");
  const foundBy = async (user: string) => {
    const found: string[] = [];
    await findConversations(clientOf(user, { entries }), user, (channel) => found.push(channel)).ready;
    return found;
  };
  expect([await foundBy("ada"), await foundBy("bob")]).toEqual([["dm/ada/bob"], ["dm/bob/eve", "dm/ada/bob"]]);
});
