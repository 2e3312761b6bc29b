import type { Incoming, Outgoing } from "../protocol/frames.js";
import { STEM_BYTES } from "../protocol/salts.js";

/** What a bridge keeps once it has said so, and for how long. */
const KEPT_PAYLOADS = 4;
const LEAST_KEPT_BYTES = 8 << 10;
const KEEP_MS = 30_000;

/**
 * An attempt may be saved only soon after it was made, and a large one can take a narrow link longer than that.
 * So a bridge keeps the payloads that were slow to come, and a repeat leaves its payload out. It does no IO.
 */
export class Payloads {
  /** The last large ones that were written, oldest first, each with the last attempt that has left it out. */
  private readonly written = new Map<string, bigint | undefined>();
  private keptUntil = -Infinity;

  /** Returns the frame to send in place of one. */
  shorten(frame: Outgoing, now: number): Outgoing {
    if (frame.case !== "send") return frame;
    const { content, attempt } = frame.value;
    if (!content?.payload || content.payload.length < LEAST_KEPT_BYTES) return frame;
    // A salt's stem is a hash of the payload.
    const name = JSON.stringify([
      content.channel,
      content.user,
      content.key,
      content.salt?.slice(0, STEM_BYTES).join(),
    ]);
    if (now < this.keptUntil && this.written.has(name)) {
      this.written.set(name, attempt);
      const short = { ...frame.value, samePayload: true, content: { ...content, payload: new Uint8Array() } };
      return { case: "send", value: short as typeof frame.value };
    }
    this.written.delete(name);
    const [oldest = name] = this.written.set(name, undefined).keys();
    if (this.written.size > KEPT_PAYLOADS) this.written.delete(oldest);
    return frame;
  }

  /** Takes the bridge's words about what it keeps. */
  note(frame: Incoming, now: number): void {
    if (frame.case === "progress" && frame.value.keeps) this.keptUntil = now + KEEP_MS;
    if (frame.case !== "ack" || !frame.value.payloadGone) return;
    for (const [name, attempt] of this.written) if (attempt === frame.value.attempt) this.written.delete(name);
  }
}
