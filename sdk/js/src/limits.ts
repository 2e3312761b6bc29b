import { ShardlineError } from "./errors.js";
import { fromUtf8, utf8 } from "./util/bytes.js";

export const PROTOCOL_VERSION = 4;
export const MAX_NAME_BYTES = 128;
export const MAX_PAYLOAD_BYTES = 128 << 10;
export const MAX_FRAME_BYTES = 2 << 20;
export const MAX_CHANNELS = 2000;
export const SALT_BYTES = 16;

/** For callers without a type checker, whose mistake would otherwise be a wrong answer or an obscure error. */
export function checkKind(what: string, fits: boolean, kind: string): void {
  if (!fits) throw new ShardlineError("invalid", `${what} must be ${kind}`);
}

/** Copies a payload or a value. */
export function toBytes(what: string, content: Uint8Array | string): Uint8Array {
  const isBytes = typeof content !== "string" && content?.[Symbol.toStringTag] === "Uint8Array";
  checkKind(what, typeof content === "string" || isBytes, "a string or a Uint8Array");
  return typeof content === "string" ? utf8(content) : new Uint8Array(content);
}

/** Checks a channel name or a send key; `what` says which. */
export function checkName(what: string, name: string): void {
  checkKind(`the ${what}`, typeof name === "string", "a string");
  const size = utf8(name).length;
  if (size === 0 || size > MAX_NAME_BYTES) {
    throw new ShardlineError("invalid", `the ${what} has ${size} bytes, and needs 1 to ${MAX_NAME_BYTES}`);
  }
  if (fromUtf8(utf8(name)) !== name) throw new ShardlineError("invalid", `the ${what} holds half a surrogate pair`);
}

export function checkCount(what: string, count: number, max = Number.MAX_SAFE_INTEGER): void {
  if (!Number.isInteger(count) || count < 0 || count > max) {
    throw new ShardlineError("invalid", `${what} is ${count}, and must be a whole number from 0 to ${max}`);
  }
}
