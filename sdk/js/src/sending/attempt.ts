import { Kind } from "../gen/wire_pb.js";
import type { Draft } from "../protocol/statements.js";
import type { Terms } from "./decisions.js";

/** A bridge below this feature level would take the post for the sender's own. */
const ACTING_LEVEL = 2;
/** One below this would drop the time of a doubt. */
const DOUBTS_LEVEL = 3;

/** Since when a post may have been saved, or 0. A young doubt does not wait for bridges that can judge it. */
export interface Doubt {
  readonly sinceMs: bigint;
  readonly young?: boolean;
}

/** The `Send` of one attempt, less its signature. All the terms but the routing are part of its content. */
export function sendOf({ channel, key, salt, payload, deletion, keyed, as }: Draft, terms: Terms, doubt?: Doubt) {
  const { attempt, epoch, inDoubt, patient, dueMs, aliveMs, ...logged } = terms;
  const kind = deletion ? Kind.DELETION : keyed ? Kind.STATE : Kind.POST;
  const actor = as === undefined ? {} : { user: as, level: ACTING_LEVEL };
  return {
    attempt,
    epoch,
    inDoubt,
    patient,
    dueMs,
    aliveMs,
    doubtedMs: doubt?.sinceMs ?? 0n,
    content: {
      kind,
      channel,
      key,
      salt,
      payload,
      ...actor,
      ...(doubt && !doubt.young && { level: DOUBTS_LEVEL }),
      ...logged,
    },
  };
}
