export type ErrorCode =
  | "invalid"
  | "too_large"
  | "denied"
  | "key_reused"
  | "key_deleted"
  | "superseded"
  | "incompatible"
  | "overloaded"
  | "unavailable"
  | "outbox_full"
  | "cancelled"
  | "diverged"
  | "damaged"
  | "locked"
  | "closed";

export class ShardlineError extends Error {
  override readonly name = "ShardlineError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    /** The bridge's hint, or 0. */
    readonly retryAfterMs = 0,
    /** With `key_deleted`: the deleted message that the send key names. */
    readonly id?: string,
  ) {
    super(message);
  }

  /** Whether the same request may succeed later. */
  get transient(): boolean {
    return this.code === "overloaded" || this.code === "unavailable";
  }
}

export function asError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}

export const damagedError = (what: string) => new ShardlineError("damaged", `the storage is damaged at ${what}`);

export const isDamage = (error: unknown) => error instanceof ShardlineError && error.code === "damaged";

/** What a decoder makes of stored bytes, or undefined if they are damaged. */
export function ifSound<T>(decode: () => T): T | undefined {
  try {
    return decode();
  } catch {
    return undefined;
  }
}

export const closedError = () => new ShardlineError("closed", "the client is closed");

/** For a post that the storage has turned down, and may hold all the same. The next client would then send it. */
export function maybeSavedError(cause: Error & { code?: string }, key: string): Error {
  const error = new Error(`${cause.message}; the post may yet be sent, so repeat it only with its key`, { cause });
  return Object.assign(error, { code: cause.code, maybeSaved: true, key });
}
