// How a post leaves its lane. Whatever it fails for, it takes one exit: its attempts end, its owner
// removes it from the storage, and only then do later posts go on.
import type { ShardlineError } from "../errors.js";
import { Code, type Problem } from "../gen/wire_pb.js";
import { fromProblem } from "../protocol/problem.js";
import type { Draft } from "../protocol/statements.js";
import type { Decisions } from "./decisions.js";
import { type Attempt, BARRIER_MS, inDoubt, type Lane, type Slot, settled } from "./lane.js";

/** What an ending needs of the sender. */
export interface Exit<T extends Draft> {
  readonly out: Pick<Decisions<T, unknown>, "saved" | "failed">;
  close(made: Attempt<T>, maybeSaved: boolean): void;
}

const maybeSaved = ({ lost, inheritsDoubt }: Slot<Draft>) => lost || inheritsDoubt;

/** When the last attempt lapses that could save a post, or one before it that has failed and that it may repeat. */
function lapsesMs(slot: Slot<Draft>): number {
  const { slots, barrier } = slot.lane;
  const lost = slots.slice(0, slots.indexOf(slot) + 1).filter((other) => other.lost && (other === slot || other.exit));
  return Math.max(Number(barrier?.lapsesMs ?? -Infinity), ...[...lost, ...slot.open].map(({ expiresMs }) => expiresMs));
}

/** Whether a problem that the home had at a time of its own ends a post. It closes the attempts that this rules out. */
export function conclude<T extends Draft>(exit: Exit<T>, slot: Slot<T>, problem: Problem, timeMs: number): boolean {
  if (fromProblem(problem).transient) return false;
  if (problem.code === Code.KEY_REUSED && !slot.inheritsDoubt) {
    // Retention can free the key for any attempt that has not lapsed.
    const leftMs = lapsesMs(slot) - timeMs;
    if (leftMs >= 0 && leftMs < BARRIER_MS) return false;
    if (leftMs < 0) {
      for (const made of slot.open) exit.close(made, false);
      slot.lost = false;
    }
  }
  // A denial does not hold for other attempts. So a post in doubt goes on until it is first, and can bar the lane.
  return problem.code !== Code.DENIED || !inDoubt(slot) || slot === slot.lane.slots.find((other) => !other.exit);
}

/** The post keeps its place until its owner says that it is removed. */
export function fail<T extends Draft>(exit: Exit<T>, slot: Slot<T>, error: ShardlineError): void {
  for (const made of slot.open) exit.close(made, true);
  [slot.exit, slot.error, slot.held] = ["removing", error, undefined];
  exit.out.failed(slot.post, error, maybeSaved(slot));
}

/** Acts on the outcomes that no earlier post holds back. */
export function endSettled<T extends Draft>(exit: Exit<T>, lane: Lane<T>, now: number): void {
  for (let at = 0, slot = lane.slots[0]; slot && settled(slot); slot = lane.slots[at]) {
    const { post, ack, error } = slot;
    if (ack) {
      for (const made of slot.open) exit.close(made, true);
      lane.drop(at);
      lane.most += lane.step;
      exit.out.saved(post, ack);
    } else if (slot.exit === "removed" && at === 0) {
      lane.drop(at);
      // A deletion that comes late overtakes nothing, but one that is cancelled is promised its order.
      if (maybeSaved(slot) && (!post.deletion || error?.code === "cancelled")) lane.bar(slot, now);
    } else {
      if (error && !slot.exit) fail(exit, slot, error);
      at++;
    }
  }
}
