import { Kind } from "../gen/wire_pb.js";
import type { Draft } from "../protocol/statements.js";
import type { Terms } from "./decisions.js";

/** The `Send` of one attempt, less its signature. All the terms but the routing are part of its content. */
export function sendOf({ channel, key, salt, payload, deletion }: Draft, terms: Terms) {
  const { attempt, epoch, inDoubt, dueMs, aliveMs, ...logged } = terms;
  const kind = deletion ? Kind.DELETION : Kind.POST;
  return { attempt, epoch, inDoubt, dueMs, aliveMs, content: { kind, channel, key, salt, payload, ...logged } };
}
