// How a write to a channel's state is sent. internal/proto/keyed/write.go has the same layout.
import { base64url } from "jose";
import { ShardlineError } from "../errors.js";
import { checkKind, checkName } from "../limits.js";
import { formatId, parseId, seqAt } from "../protocol/id.js";
import { sha256 } from "../protocol/sha256.js";
import { counted } from "../protocol/statements.js";
import { type Bytes, concat, fromUtf8, utf8, view } from "../util/bytes.js";

const MAX_VALUE_BYTES = 4 << 10;
const HASH_CHARS = 16;
const STAMP_BYTES = 8;

export interface StateOptions {
  /** The send key, which is otherwise random. A repeat with it writes nothing. */
  key?: string;
  /** The user to write as. The grant needs `act_for`. */
  as?: string;
  /** The ID of the message to which the entry belongs. The entry goes when that is deleted or expires. */
  about?: string;
  /** The channel's own entry, which only a moderator can write, in place of the user's. */
  shared?: boolean;
}

/** What a `Post` does to an entry. */
export interface StateWrite {
  readonly name: string;
  readonly about?: string;
  readonly shared: boolean;
  /** Unset if it clears the entry. */
  readonly value?: Uint8Array;
}

const hash = (text: string) => base64url.encode(sha256(utf8(text)).subarray(0, (HASH_CHARS * 3) / 4));

export function parseAbout(about: string): Bytes {
  checkKind("`about`", typeof about === "string", "a message's `id`");
  const id = parseId(about);
  if (seqAt(view(id), 0) === 0) throw new ShardlineError("invalid", `no message has the ID ${about}`);
  return id;
}

export function encodeWrite({ name, about, shared, value }: StateWrite, sendKey: string) {
  checkName("entry's name", name);
  checkName("send key", sendKey);
  checkKind("`shared`", typeof shared === "boolean", "true or false");
  if (name.includes("\0")) throw new ShardlineError("invalid", "the entry's name has a NUL character");
  if (value && value.length > MAX_VALUE_BYTES)
    throw new ShardlineError("too_large", "the value is over the limit of 4 KiB");
  const message = about === undefined ? "" : formatId(parseAbout(about));
  const entry = (shared ? "s" : "u") + message + hash(name);
  // Up to 0.9.0, a write showed its encoded key. One that was stored then still does.
  const key = sendKey.slice(0, -HASH_CHARS) === entry ? sendKey : entry + hash(sendKey);
  return { key, sendKey, payload: concat([value ? 0 : 1], counted(name), value ?? []) };
}

/** The key that repeats a write. */
export const sendKeyOf = (key: string, given = ""): string => (key.endsWith(hash(given)) ? given : key);

/** The part of a write's send key that names its entry. A force can change a message's ID, but for its stamp. */
export function entryOf(key: string): string {
  const about = key.slice(1, -2 * HASH_CHARS);
  const stamp = about && base64url.encode(parseId(about).subarray(0, STAMP_BYTES));
  return key[0] + stamp + key.slice(-2 * HASH_CHARS, -HASH_CHARS);
}

export const isShared = (key: string): boolean => key.startsWith("s");

export function decodeWrite(key: string, payload: Uint8Array): StateWrite {
  const valueAt = 2 + (payload[1] ?? 0);
  return {
    name: fromUtf8(payload.subarray(2, valueAt)),
    about: key.slice(1, -2 * HASH_CHARS) || undefined,
    shared: isShared(key),
    value: payload[0] ? undefined : payload.subarray(valueAt),
  };
}
