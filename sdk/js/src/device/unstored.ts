import type { Records } from "../protocol/chain.js";
import type { Place } from "../protocol/cursor.js";

/** One move of a channel's cursor: over the records that follow `after`, or else a jump. */
export interface Step {
  readonly place: Place;
  over?: { records: Records; readonly after: number };
  /** `stored` has shown it to the application. */
  shown?: boolean;
}

/** Another message may have had its number, or have taken it. */
export const hasMessage = (records: Records, id: string, seq: number) => records.messagesSince(seq - 1)[0]?.id === id;

/**
 * The steps that the application has taken and the storage lacks: their write is under way or has failed, or a
 * closed subscription's handler still has them. `stored` and the next subscription both go on from the last,
 * so the two agree and nothing is repeated. It does no IO.
 */
export class Unstored {
  private readonly steps = new Map<string, Set<Step>>();
  /** The seq of each message, by channel and ID, that was deleted before a step had brought it. */
  private readonly deleted = new Map<string, Map<string, number>>();

  get channels(): string[] {
    return [...this.steps.keys()];
  }

  /** Oldest first. */
  of(channel: string): Step[] {
    return [...(this.steps.get(channel) ?? [])];
  }

  add(channel: string, step: Step): void {
    this.steps.set(channel, (this.steps.get(channel) ?? new Set()).add(step));
    this.eraseIn(channel, step);
  }

  /** Drops a message's payload from the steps so far, and from the one that may yet bring it. */
  erase(channel: string, id: string, seq: number): void {
    this.deleted.set(channel, (this.deleted.get(channel) ?? new Map()).set(id, seq));
    for (const step of this.of(channel)) this.eraseIn(channel, step);
  }

  private eraseIn(channel: string, { over }: Step): void {
    const deleted = this.deleted.get(channel);
    if (!over || !deleted) return;
    for (const [id, seq] of deleted) {
      if (seq > over.records.through) continue;
      if (hasMessage(over.records, id, seq)) over.records = over.records.erase([seq]);
      deleted.delete(id);
    }
    if (deleted.size === 0) this.deleted.delete(channel);
  }

  /** Takes out a step, and those that led to it. */
  removeThrough(channel: string, last: Step): void {
    for (const step of this.steps.get(channel)?.has(last) ? this.of(channel) : []) {
      this.remove(channel, step);
      if (step === last) return;
    }
  }

  remove(channel: string, step: Step): void {
    const steps = this.steps.get(channel);
    if (steps?.delete(step) && steps.size === 0) this.steps.delete(channel);
  }

  clear(channel: string): void {
    this.steps.delete(channel);
  }
}
