import type { Review } from "../access/appeal.js";
import type { ShardlineError } from "../errors.js";
import type { Ack } from "../gen/wire_pb.js";
import type { Behind } from "./lane.js";

/** The terms on which the home may save an attempt. */
export interface Terms {
  attempt: bigint;
  epoch: number;
  expiresMs: bigint;
  inDoubt: boolean;
  /** The leader may keep it for a moment, so that it shares an entry of the log. */
  patient?: boolean;
  /** The home's time after which a queue on its way is to refuse it, or 0. */
  dueMs: bigint;
  behind?: Behind;
  /** With these the home keeps the attempts of the user's earlier runs from landing behind this run's posts. */
  boot: bigint;
  ageMs: bigint;
  madeMs: bigint;
  /** The last time that the home has told in an answer, which proves that this run has outlasted it, or 0. */
  aliveMs: bigint;
}

/** What a sender needs to know of the bridges at one moment. It only compares links. */
export interface Moment<L> {
  now: number;
  networkMs: number;
  rttMs: number;
  primary?: L;
  standby?: L;
  /** All that is unsettled writes state. Every client writes read markers, so they cannot have a post's haste. */
  writesOnly?: boolean;
  /** A queue that is known to stand between the client and its homes. */
  queueMs?: number;
  /** Until when a large frame counts as still on its way to a bridge. */
  uploadingUntil: number;
  /** The bytes that may still be written to a link, where a home's own pace bounds `paced` of those that wait. */
  roomOn(link: L, paced: number): number;
  /** How long further bytes would take to cross a link that has lately been slow, and else 0. */
  crossingMs(link: L, bytes: number): number;
}

/** What a sender has decided. None of these may call the sender, which is in the middle of a step. */
export interface Decisions<T, L> {
  /** Sends one attempt, and returns what its problems are to pass through. */
  attempt(post: T, terms: Terms, link: L): Review;
  saved(post: T, ack: Ack): void;
  waiting(post: T, error: ShardlineError): void;
  /** Later posts of its channel wait until the sender is told that it is `removed`. */
  failed(post: T, error: ShardlineError, maybeSaved: boolean): void;
}
