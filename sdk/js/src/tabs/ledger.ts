import { base64url } from "jose";
import type { Writer } from "../device/writer.js";
import { type ErrorCode, ifSound } from "../errors.js";
import { sha256 } from "../protocol/sha256.js";
import { getSpare, under } from "../storage/storage.js";
import { fromUtf8, utf8 } from "../util/bytes.js";

const PREFIX = "tabs/";

/** Why a call that was made before a time must no longer enter the outbox. */
export interface Bar {
  readonly at: number;
  readonly code: ErrorCode;
  readonly maybeSaved: boolean;
}

export const keyOf = (subject: unknown[]) =>
  PREFIX + base64url.encode(sha256(utf8(JSON.stringify(subject))).subarray(0, 16));

/** What hosts leave in the storage for a tab that was paused in mid-call. It holds only digests of names. */
export class Ledger {
  constructor(private readonly writer: Writer) {}

  /** It shares no write, since a full disk would then refuse the removals there. */
  note(subject: unknown[], bar: Bar): Promise<void> {
    return this.writer.writeAlone([{ put: keyOf(subject), value: utf8(JSON.stringify(bar)) }]).catch(() => {});
  }

  async find(subject: unknown[]): Promise<Bar | undefined> {
    await this.writer.idle();
    const stored = await getSpare(this.writer.storage, keyOf(subject));
    return stored && ifSound(() => JSON.parse(fromUtf8(stored)));
  }

  /** For when no tab is left from before. */
  clear(): void {
    void this.writer.write([{ clear: under(PREFIX) }]);
  }
}
