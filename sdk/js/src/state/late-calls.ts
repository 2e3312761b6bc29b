// A tab that was paused in mid-call brings its write late, when other tabs may have made later ones.
import type { Write } from "./order-rows.js";

/** One tab's late writes come in their order, so each leaves most of the room to those behind it. */
const STEP = 1 / 256;

/**
 * A number just before those of an entry's writes that were called after a time, or undefined if there are none.
 * A call that seems yet to come was made before the clock was set back.
 */
export function numberBefore(writes: Write[], time: number): number | undefined {
  const newestFirst = writes.sort((a, b) => b.number - a.number);
  const isLater = ({ calledAt = 0 }: Write) => calledAt > time && calledAt <= Date.now();
  const earlier = newestFirst.find((write) => !isLater(write));
  const next = newestFirst[(earlier ? newestFirst.indexOf(earlier) : newestFirst.length) - 1];
  if (!next) return undefined;
  const after = Math.max(Math.ceil(next.number) - 1, earlier?.number ?? 0);
  return after + (next.number - after) * (Number.isInteger(after) ? 1 / 2 : STEP);
}
