import { forget, recall } from "../../examples/chat-app/src/memory.js";
import type { Unsent } from "../../examples/chat-app/src/unsent.js";

/** A failed post as 0.11.0 and earlier kept it, in one list. */
interface Refusal {
  readonly channel: string;
  readonly key: string;
  readonly text: string;
  readonly maybeSaved: boolean;
  readonly reason?: string;
}

const parse = (text: string): Refusal[] =>
  JSON.parse(text).filter((one?: Refusal) => [one?.channel, one?.key, one?.text].every((s) => typeof s === "string"));

export function takeOverRefused(unsent: Unsent, device: string): void {
  const added = (recall(`refused ${device}`, parse) ?? []).map(({ channel, key, text, maybeSaved, reason }) =>
    unsent.add({ channel, key, text, failure: { maybeSaved, error: reason ? { message: reason } : undefined } }),
  );
  if (added.every((text) => unsent.isStored(text))) forget(`refused ${device}`);
}
