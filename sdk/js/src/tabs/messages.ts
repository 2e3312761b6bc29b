// What the tabs that share a client say to each other. One of them, the host, has the real client.
// Every tab, the host too, uses it through a session, which has a BroadcastChannel and a Web Lock of its own name.
import type { Anchor } from "../device/archive.js";
import type { Status } from "../options.js";
import { copyCursor, type Place } from "../protocol/cursor.js";
import type { ChannelEvent } from "../reading/subscription.js";
import type { Post, TabCall } from "../sending/post.js";

/** On the channel that all the tabs share. */
export type Notice = { hello: string } | { hosting: true };

/**
 * A session's messages are numbered from 1 in each direction, since Chromium drops those that reach a page while its
 * debugger has paused it. Whoever misses one takes no more, and the host makes way, so that all is repeated in order.
 * They also name their host's term, since the next host or a deposed one may have answered the same hello.
 */
export type Numbered<Message> = Message & { number: number; term?: string };

/** A tab that still runs 0.9.0 names none. */
export const isOfTerm = (message: { term?: string }, term: string) => (message.term ?? term) === term;

export type Timing = TabCall;

export type ToHost =
  /** With `handlerAt`, the index of the argument that takes events, it opens a stream and is answered with its `ready`. */
  | { kind: "call"; id: number; method: string; args: unknown[]; handlerAt?: number; timing?: Timing }
  /** Calls a method of a stream. */
  | { kind: "tell"; id: number; method: string; args: unknown[] }
  | { kind: "handled"; event: number; error?: Error };

export interface Welcome {
  kind: "welcome";
  /** The lock that is held for as long as this host serves. */
  term: string;
  owner: string;
  identity: string;
  status: Status;
  outbox: Post[];
  grant?: string;
}

export type ToTab =
  | Welcome
  /** `refused` is set for a stream that was never opened, and so has no last event. */
  | { kind: "answer"; id: number; value?: unknown; error?: Error; refused?: boolean }
  | { kind: "event"; id: number; event: number; value: unknown }
  | { kind: "emit"; name: string; value: unknown };

/** Where a reader stands in a channel. With neither field it has yet to begin. */
export interface Position {
  readonly place?: Place;
  readonly anchor?: Anchor;
}

/** The host tells a subscription's start, so that the tab can go on from there with the next host. */
export type PlacedEvent = ChannelEvent | { readonly kind: "placed"; readonly position: Position };

export function placeAfter(event: PlacedEvent): Place | undefined {
  const last = event.kind === "messages" ? event.messages.at(-1) : "cursor" in event ? event.cursor : undefined;
  return last && copyCursor(last);
}
