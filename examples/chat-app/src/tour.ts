// Three users try every feature, and this prints what their screens would show. It needs a new network.
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Post, ShardlineError } from "@shardline/client";
import { Account } from "./account.js";
import { conversationOf, findConversations, sendDirect } from "./direct.js";
import { Room, threadOf } from "./room.js";
import { Sidebar } from "./sidebar.js";
import { Typing } from "./typing.js";
import { textOf, type View } from "./view.js";

const BACKEND = `http://127.0.0.1:${process.env.PORT ?? 8000}`;
const CHESS = "club/chess/main";

const saved = async (post: Promise<Post>) => (await post).saved;
const reason = (error: unknown) => (error instanceof ShardlineError ? error.code : String(error));
const outcome = (attempt: Promise<unknown>) => attempt.then(() => "allowed", reason);

/** An app would redraw. The tour waits until the screen says what it should, and prints that. */
async function see(label: string, screen: () => unknown, expected: string): Promise<void> {
  const deadline = Date.now() + 20_000;
  while (String(await screen()) !== expected) {
    if (Date.now() > deadline) throw new Error(`${label}: ${await screen()}, instead of ${expected}`);
    await sleep(20);
  }
  console.log(`${label}: ${await screen()}`);
}

async function openDevice(user: string) {
  const account = new Account(BACKEND, user, `${user}-password`);
  const client = await Client.open(await account.clientOptions());
  const errors = new Set<string>();
  const view: View = { redraw() {}, showError: (error) => errors.add(reason(error)) };
  const sidebar = new Sidebar(client, user, view);
  await sidebar.open([CHESS]);
  const inbox = findConversations(client, user, (channel) => sidebar.add([channel]), view.showError);
  await inbox.ready;
  const [room, typing] = [new Room(client, user, CHESS, view), new Typing(client, CHESS, view)];
  return { account, client, errors, inbox, sidebar, room, typing };
}

function preview({ previews }: Sidebar, channel: string): string | undefined {
  const newest = previews.of(channel);
  return newest && `${newest.user} wrote "${newest.text}"`;
}

const devices = await Promise.all([openDevice("ada"), openDevice("bob"), openDevice("bob"), openDevice("eve")]);
const [ada, bob, bobsPhone, eve] = devices;
if ((await ada.client.history(CHESS, { limit: 0 })).head.seq > 0) {
  throw new Error("The tour needs a new network. Stop the network and the backend, delete .shardline, and start both.");
}
console.log("A wrong password:", await outcome(new Account(BACKEND, "ada", "guess").call("/grant", { identity: "" })));

// Messages, and scrolling back.
const first = await saved(ada.client.send(CHESS, "Who plays on Fridya?"));
await saved(eve.room.react(first.id, "👍"));
await Promise.all(Array.from({ length: 59 }, (_, i) => saved(ada.client.send(CHESS, `Puzzle ${i + 1}`))));
await bob.room.open();
await see("Messages on Bob's screen", () => bob.room.timeline.messages.length, "50");
await bob.room.scrollBack();
await see("After scrolling back", () => bob.room.timeline.messages.length, "60");

// The sidebar.
await see("Unread on Bob's laptop and phone", () => [bob, bobsPhone].map((one) => one.sidebar.unread(CHESS)), "60,60");
bob.sidebar.markRead(bob.room.timeline);
await see("Unread on the phone once the laptop has read them", () => bobsPhone.sidebar.unread(CHESS), "0");

// Reactions, edits, the topic, pins and deletions.
const [question, puzzle] = bob.room.timeline.messages;
if (!question || !puzzle) throw new Error("Bob has lost his messages");
await saved(bob.room.react(question.id, "👍"));
await saved(ada.room.edit(question.id, "Who plays on Friday?"));
await saved(eve.room.edit(question.id, "I resign"));
await saved(ada.room.setTopic("Spring tournament"));
await saved(ada.room.pin(question));
await see("Thumbs up", () => JSON.stringify(bob.room.reaction(question.id, "👍")), '{"count":2,"own":true}');
await see("The edited message", () => bob.room.text(question), "Who plays on Friday?");
await see("The topic", () => bob.room.topic, "Spring tournament");
await see("Pinned", async () => (await bob.room.pinned()).map((one) => bob.room.text(one)), "Who plays on Friday?");
await saved(bob.room.notes.unreact(question.id, "👍"));
await saved(ada.room.unpin(question.id));
await see(
  "Thumbs up without Bob's",
  () => JSON.stringify(bob.room.reaction(question.id, "👍")),
  '{"count":1,"own":false}',
);
await see("Pins left", async () => (await bob.room.pinned()).length, "0");
console.log("Eve sets the topic:", await outcome(saved(eve.room.setTopic("Checkers"))));
await saved(ada.client.delete(CHESS, puzzle.id));
await see("Messages after a deletion", () => bob.room.timeline.messages.length, "59");
await saved(ada.client.send(CHESS, "Bring a clock"));
await see("The phone's preview", () => preview(bobsPhone.sidebar, CHESS), 'ada wrote "Bring a clock"');
await see("Unread after all that and one post", () => bobsPhone.sidebar.unread(CHESS), "1");

// A thread.
await saved(eve.client.send(threadOf(question), "I do"));
bob.sidebar.add([threadOf(question)]);
await see("Replies", () => bob.sidebar.heads.get(threadOf(question))?.posts, "1");

// Typing and presence.
const keyboard = setInterval(() => ada.typing.keyPressed(), 100);
await see("Typing", () => bob.typing.users, "ada");
clearInterval(keyboard);
await see("Users online", () => bob.sidebar.online(CHESS), "3");

// A direct message.
await saved(sendDirect(eve.client, "eve", "bob", "Lunch?"));
await see("Bob's new conversation", () => preview(bob.sidebar, conversationOf("bob", "eve")), 'eve wrote "Lunch?"');

// Blocking, muting and kicking.
await eve.room.open();
console.log("Eve blocks the backend's peer:", await outcome(eve.account.call("/block", { user: "peer-0" })));
await bob.account.call("/block", { user: "eve" });
console.log("Blocked, Eve writes to Bob:", await outcome(saved(sendDirect(eve.client, "eve", "bob", "Dinner?"))));
const lunch = (await bob.client.history(conversationOf("bob", "eve"))).messages.map(threadOf).join();
console.log("Blocked, Eve replies in a thread:", await outcome(saved(eve.client.send(lunch, "Dinner?"))));
console.log("Eve kicks Bob:", await outcome(eve.account.call("/kick", { user: "bob", club: "chess" })));
await ada.account.call("/mute", { user: "eve", club: "chess" });
console.log("Muted, Eve posts:", await outcome(saved(eve.client.send(CHESS, "Hello?"))));
console.log("Muted, Eve reads:", await outcome(eve.client.history(CHESS)));
console.log("Errors on her screen:", eve.errors.size);
await ada.account.call("/kick", { user: "eve", club: "chess" });
await see("Kicked, Eve's screen says", () => [...eve.errors], "denied");
console.log("Kicked, Eve reads the thread:", await outcome(eve.client.history(threadOf(question))));
console.log("Eve posts in another club:", await outcome(saved(eve.client.send("club/garden/main", "Hello"))));

// Posts that the backend checks.
const offer = { text: "A chess clock for sale", key: crypto.randomUUID() };
await bob.account.call("/market", offer);
await bob.account.call("/market", offer);
console.log("A link:", await outcome(bob.account.call("/market", { text: "https://example.com", key: "link" })));
console.log("Bob posts past the backend:", await outcome(saved(bob.client.send("market", "Unchecked"))));
for (const { user, payload } of (await ada.client.history("market")).messages) {
  console.log(`In the market: ${user} wrote "${textOf(payload)}"`);
}

for (const { inbox, room, sidebar, typing, client } of devices) {
  for (const part of [inbox, room, sidebar, typing]) part.close();
  await client.close();
}
