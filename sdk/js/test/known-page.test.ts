// The open cases of the chat page and the example app. Each has a control, so that it fails only for its bug.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { ReadMarker } from "../../../examples/chat-app/src/marker.js";
import { RoamingMarkers } from "../../../examples/chat-app/src/roaming-markers.js";
import { Unsent } from "../../../examples/chat-app/src/unsent.js";
import type { Client, Post } from "../src/index.js";

let page: EventTarget;

/** Starts a browser in which no other tab lives, and whose localStorage has some items. */
function startBrowser(items: Record<string, string> = {}): void {
  const localStorage = Object.create({
    getItem: (key: string) => localStorage[key] ?? null,
    setItem: (key: string, text: string) => void Object.assign(localStorage, { [key]: text }),
    removeItem: (key: string) => void delete localStorage[key],
  });
  page = new EventTarget();
  vi.stubGlobal("localStorage", Object.assign(localStorage, items));
  vi.stubGlobal("window", globalThis);
  vi.stubGlobal("addEventListener", page.addEventListener.bind(page));
  vi.stubGlobal("navigator", { locks: { request: async (...args: (() => unknown)[]) => args.at(-1)?.() } });
}

beforeEach(() => {
  vi.useFakeTimers();
  startBrowser();
});
afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

/** Returns what the next visit shows as not sent, of a post that was saved. */
async function unsentAfter(end: "close" | "kill"): Promise<string[]> {
  let hear = (_: Partial<Post>) => {};
  const on = (_: string, listener: typeof hear) => {
    hear = listener;
  };
  const client = { outbox: [], on } as unknown as Client;
  const { key } = new Unsent(client, "laptop", () => {}).add({ channel: "club", key: "k", text: "hello" });
  // A browser writes its localStorage some seconds late.
  const onDisk = { ...localStorage };
  hear({ key, state: "saved" });
  startBrowser(end === "kill" ? onDisk : { ...localStorage });
  const next = new Unsent(client, "laptop", () => {});
  await vi.advanceTimersByTimeAsync(60_000);
  return next.failed.map(({ text }) => text);
}

test("a saved post does not show as unsent after its browser is closed", async () => {
  expect(await unsentAfter("close")).toEqual([]);
});

// A known issue: see journal/bugs/page-calls-saved-posts-unsent.md.
test.fails("a saved post does not show as unsent after its browser is killed", async () => {
  expect(await unsentAfter("kill")).toEqual([]);
});

/** Returns the seq that the other devices get, of a tab that closes just after it has shown some posts one by one. */
async function sharedAfter(posts: number): Promise<number> {
  let shared = 0;
  const client = {
    status: { state: "connected" },
    on: () => () => {},
    state: async () => ({ entries: [], counts: [], cursor: "cursor" }),
    followState: () => ({ close() {} }),
    setState: async (_: string, __: string, value: string) => {
      shared = Number.parseInt(value, 10);
      return { saved: Promise.resolve() };
    },
  } as unknown as Client;
  const markers = new RoamingMarkers(client, "markers", { user: "ada" }, { redraw() {}, showError() {} });
  await markers.entries.read();
  for (let seq = 1; seq <= posts; seq++) markers.share("club", new ReadMarker(seq, seq, { epoch: 0, time: seq }));
  page.dispatchEvent(new Event("pagehide"));
  return shared;
}

test("what a tab shows just before it closes is read on the other devices", async () => {
  expect(await sharedAfter(10)).toBe(10);
});

// A known issue: see journal/bugs/page-own-posts-unread-elsewhere.md.
test.fails("what a tab shows just before it closes is read on the other devices, in a busy channel", async () => {
  expect(await sharedAfter(11)).toBe(11);
});
