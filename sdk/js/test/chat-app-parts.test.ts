import type { Client, Message } from "@shardline/client";
import { expect, onTestFinished, test, vi } from "vitest";
import { findConversations, sendDirect } from "../../../examples/chat-app/src/direct.js";
import { Room } from "../../../examples/chat-app/src/room.js";
import { Sidebar } from "../../../examples/chat-app/src/sidebar.js";
import { Typing } from "../../../examples/chat-app/src/typing.js";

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
type Kind = "subscribe" | "followState" | "watch" | "listen" | "post" | "status";
type Handler = (event: object) => void;

/** A user's client, on a network that has these messages and entries. */
function clientOf(user: string, { messages = [] as Message[], entries = [] as Entry[], expiredThrough = 0 }) {
  const newSet = () => new Set<Handler>();
  const handlers = {
    subscribe: newSet(),
    followState: newSet(),
    watch: newSet(),
    listen: newSet(),
    post: newSet(),
    status: newSet(),
  };
  const watched: string[] = [];
  const opener = (kind: Kind) => (_: unknown, handler: Handler) => {
    handlers[kind].add(handler);
    return {
      close: () => handlers[kind].delete(handler),
      add: (channels: string[]) => watched.push(...channels),
      mark() {},
    };
  };
  const client = {
    subscribe: opener("subscribe"),
    followState: opener("followState"),
    watch: opener("watch"),
    listen: opener("listen"),
    on: (name: Kind, handler: Handler) => opener(name)(name, handler).close,
    watched,
    tell(kind: Kind, event: { kind?: string; [field: string]: unknown }) {
      const told = [...handlers[kind]];
      if (event.kind === "ended" && kind !== "watch") handlers[kind].clear();
      for (const handler of told) handler(event);
    },
    status: { state: "connected" },
    outbox: [],
    send: vi.fn(),
    setState: async (channel: string, name: string, value: string) =>
      entries.push({ channel, name, user, value: bytes(value) }),
    async history(_: string, { before, limit = 50 }: { before?: { seq: number } | string; limit?: number }) {
      const end = typeof before === "string" ? messages.find(({ id }) => id === before) : before;
      const earlier = messages.filter(({ seq }) => !end || seq < end.seq);
      return {
        messages: earlier.slice(-limit),
        more: earlier.length > limit,
        expiredThrough,
        head: { seq: messages.length },
      };
    },
    async state(channel: string, { prefix, about }: { prefix: string; about?: string[] }) {
      expect(about?.length ?? 0).toBeLessThanOrEqual(200);
      const isAsked = (entry: Entry) => (about ? about.includes(entry.about ?? "") : !entry.about);
      const asked = entries.filter((one) => one.channel === channel && one.name.startsWith(prefix) && isAsked(one));
      return { entries: asked, counts: [], cursor: "cursor" };
    },
  };
  return client as unknown as Client & Pick<typeof client, "tell" | "watched">;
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
  sidebar.markRead(room.timeline);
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

test("a stranger with a long name hides no conversation", async () => {
  const notice = (user: string) => ({ channel: "inbox/bob", name: "to/bob", user, value: bytes("") });
  const found: string[] = [];
  const client = clientOf("bob", { entries: [notice("x".repeat(122)), notice("ada")] });
  await findConversations(client, "bob", (channel) => found.push(channel)).ready;
  expect(found).toEqual(["dm/ada/bob"]);
});

test("a room whose newest records are all deletions shows the posts before them", async () => {
  const posts = Array.from({ length: 63 }, (_, i) => post(i + 1));
  const deletions = posts.slice(3).map(({ id }, i) => ({ ...post(64 + i), deletes: id }));
  const room = new Room(clientOf("bob", { messages: [...posts, ...deletions] }), "bob", "club", view);
  await room.open();
  expect(room.timeline.messages.map(({ seq }) => seq)).toEqual([1, 2, 3]);
});

test("a room shows no text that was edited away while it reads again after a reset", async () => {
  const client = clientOf("bob", { messages: [post(1)], entries: [edit(1)] });
  const room = new Room(client, "bob", "club", view);
  await room.open();
  client.tell("followState", { kind: "reset" });
  expect(room.text(post(1))).toBe("new");
});

test("a room, its typing and the sidebar go on after a denial that has passed", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const entries: Entry[] = [];
  const client = clientOf("bob", { messages: [post(1)], entries });
  const patient = { redraw() {}, showError() {} };
  const [room, typing] = [new Room(client, "bob", "club", patient), new Typing(client, "club", patient)];
  await Promise.all([room.open(), new Sidebar(client, "bob", patient).open(["club"])]);
  for (const kind of ["subscribe", "followState", "watch", "listen"] as const) {
    client.tell(kind, { kind: "ended", channel: "club", error: new Error("denied") });
  }
  entries.push(edit(1));
  await vi.advanceTimersByTimeAsync(5000);
  client.tell("subscribe", { kind: "messages", messages: [post(2)] });
  client.tell("listen", { kind: "signal", user: "ada", payload: bytes("typing"), lifetimeMs: 6000 });
  expect(room.timeline.messages.map((one) => room.text(one))).toEqual(["new", "old"]);
  expect([typing.users, client.watched]).toEqual([["ada"], ["club", "club"]]);
});

test("a user's own post is unread on none of her devices, and its preview has its edit", async () => {
  const entries: Entry[] = [edit(2)];
  const head = { channel: "club", id: "id-2", seq: 2, epoch: 0, posts: 2, preview: post(2) };
  const openDevice = async () => {
    const client = clientOf("ada", { messages: [post(1), { ...post(2), time: 7 }], entries });
    const sidebar = new Sidebar(client, "ada", view);
    onTestFinished(() => sidebar.close());
    await sidebar.open(["club"]);
    client.tell("watch", { kind: "head", channel: "club", head });
    return { client, sidebar };
  };
  const phone = await openDevice();
  phone.client.tell("post", { channel: "club", state: "saved", saved: Promise.resolve({ seq: 2, epoch: 0, time: 7 }) });
  await settled();
  const laptop = await openDevice();
  expect(laptop.sidebar.previews.of("club")).toEqual({ user: "ada" });
  await settled();
  expect([phone, laptop].map(({ sidebar }) => sidebar.unread("club"))).toEqual([1, 1]);
  expect(laptop.sidebar.previews.of("club")).toEqual({ user: "ada", text: "new" });
});

test("a room reads the edits of the messages that come again after a force", async () => {
  const messages = Array.from({ length: 80 }, (_, i) => post(i + 1));
  const client = clientOf("bob", { messages, entries: [edit(1), edit(80)] });
  const room = new Room(client, "bob", "club", view);
  await room.open();
  client.tell("subscribe", { kind: "reset", cursor: { seq: 0 } });
  client.tell("followState", { kind: "reset" });
  await settled();
  client.tell("subscribe", { kind: "messages", messages });
  await settled();
  expect([post(1), post(2), post(80)].map((one) => room.text(one))).toEqual(["new", "old", "new"]);
});

test("a catch-up shows no first text ahead of its edit, and later messages need no read", async () => {
  const [messages, entries] = [[post(1)], [] as Entry[]];
  const client = clientOf("bob", { messages, entries });
  const room = new Room(client, "bob", "club", view);
  await room.open();
  client.tell("status", { state: "connecting" });
  messages.push(post(2));
  entries.push(edit(2));
  client.tell("subscribe", { kind: "messages", messages: [post(2)] });
  expect(room.text(post(2))).toBeUndefined();
  await settled();
  client.tell("subscribe", { kind: "messages", messages: [post(3)] });
  expect(room.timeline.messages.map((one) => room.text(one))).toEqual(["old", "new", "old"]);
});
