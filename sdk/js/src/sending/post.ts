import { base64url } from "jose";
import type { Appeal } from "../access/appeal.js";
import type { ShardlineError } from "../errors.js";
import { formatId } from "../protocol/id.js";
import { sha256 } from "../protocol/sha256.js";
import type { Draft } from "../protocol/statements.js";
import { decodeWrite, type StateWrite, sendKeyOf } from "../state/write.js";
import { Deferred } from "../util/deferred.js";
import { handleFor } from "../util/handle.js";
import type { KeptDraft } from "./drafts.js";

/** The network's word that a post is on two bridges' disks. It is also the cursor just after the post. */
export interface Receipt {
  readonly channel: string;
  readonly id: string;
  readonly seq: number;
  readonly epoch: number;
  readonly time: number;
  readonly ends?: string;
  readonly savedBy: readonly string[];
}

/** "queued" until the first attempt; "waiting" once it is refused or held back, until the next. */
export type PostState = "queued" | "sending" | "waiting" | "saved" | "failed";

/** "cancelled": it will never be saved. "maybe-saved": it is not sent again, but an earlier attempt may get through. */
export type Cancellation = "cancelled" | "maybe-saved" | "saved";

export interface SendOptions {
  /** The send key, which is otherwise random. */
  key?: string;
  /** The user to post as. The grant needs `act_for`. */
  as?: string;
}

/** When a tab made a call, by the device's clock. */
export interface TabCall {
  readonly calledAt: number;
  /** That was before its tab had reached this host. */
  readonly late: boolean;
  /** An earlier host may have carried it out. */
  readonly repeated: boolean;
}

/** A call's options as a host passes them on. */
export type Hosted<Options> = Options & { readonly tabCall?: TabCall };

export interface Post {
  readonly channel: string;
  /** The send key, which the saved message also carries. */
  readonly key: string;
  readonly payload: Uint8Array;
  /** Set if it is no post, but the deletion of the message with this ID. */
  readonly deletes?: string;
  /** Set if it is no post, but a write to the channel's state. Its payload and receipt are then of no message. */
  readonly writes?: StateWrite;
  /** The user that it is sent as, if that is not the client's own. */
  readonly as?: string;
  readonly state: PostState;
  /** Why it waits or has failed. */
  readonly error?: ShardlineError;
  /** Set if it failed after an attempt whose answer was lost, so that it may be in the channel even so. */
  readonly maybeSaved: boolean;
  /** Rejects if the post fails, or if the client closes first. */
  readonly saved: Promise<Receipt>;
}

const ENTRY = Symbol("entry");
const FIELDS = [
  "channel",
  "key",
  "payload",
  "deletes",
  "writes",
  "as",
  "state",
  "error",
  "maybeSaved",
  "saved",
  ENTRY,
] as const;

/** A post as the outbox keeps it. */
export class Entry implements Post, Draft {
  /** What the application is given. */
  readonly post: Post = handleFor<Entry>(this, FIELDS);
  readonly [ENTRY] = (): Entry => this;
  readonly outcome = new Deferred<Receipt>();
  readonly saved = this.outcome.promise;
  readonly name: string;
  readonly channel: string;
  readonly key: string;
  salt: Uint8Array;
  readonly payload: Uint8Array;
  readonly deletion?: boolean;
  readonly deletes?: string;
  readonly keyed?: boolean;
  readonly writes?: StateWrite;
  readonly as?: string;
  readonly sendKey?: string;
  unsent?: boolean;
  state: PostState = "queued";
  error?: ShardlineError;
  maybeSaved = false;
  /** Where else the storage has the same post. */
  readonly copies: string[] = [];
  receipt?: Receipt;
  signature?: Uint8Array;
  /** Set while the signature is for an earlier salt. */
  signsAnew = false;
  /** Resolves when the entry is on disk and with the sender. */
  admitted = Promise.resolve();

  constructor(
    readonly storedAs: string,
    draft: KeptDraft,
    readonly appeal: Appeal,
  ) {
    ({ channel: this.channel, key: this.key, salt: this.salt, payload: this.payload, deletion: this.deletion } = draft);
    this.as = draft.as;
    this.name = nameOf(draft);
    if (draft.deletion) this.deletes = formatId(draft.payload);
    this.keyed = draft.keyed;
    this.unsent = draft.unsent;
    if (!draft.keyed) return;
    this.writes = decodeWrite(draft.key, draft.payload);
    this.sendKey = sendKeyOf(draft.key, draft.sendKey);
    Object.defineProperty(this.post, "key", { get: () => this.sendKey });
  }
}

/** Rivals for one key are both queued, since only the home knows which of them the key names. */
export const nameOf = ({ channel, key, payload, deletion, keyed, as }: Omit<Draft, "salt">) =>
  JSON.stringify([channel, key, !!deletion, !!keyed, as, base64url.encode(sha256(payload))]);

/** The entry behind a post, or behind a proxy or copy of one. Serializing a post loses the way to it. */
export const entryBehind = (post: Post): Entry | undefined => (post as Partial<Entry>)[ENTRY]?.();

/** Compares contents. JSON turns a payload into an object with the same indexes. */
export function isSamePost({ channel, key, sendKey = key, deletes, writes, as, payload }: Entry, post: Post): boolean {
  if (post.channel !== channel || post.deletes !== deletes || post.as !== as) return false;
  const sameEntry = post.writes?.about === writes?.about && post.writes?.shared === writes?.shared;
  if (post.key !== key && !(post.key === sendKey && sameEntry)) return false;
  if (!post.payload) return false;
  return post.payload[payload.length] === undefined && payload.every((byte, i) => post.payload[i] === byte);
}
