import type { Link } from "../connection/link.js";
import { ShardlineError } from "../errors.js";
import { MAX_CHANNELS } from "../limits.js";
import { cursorFrame } from "../protocol/cursor.js";
import { Backoff } from "../util/backoff.js";
import type { Reads } from "./reads.js";
import type { Interest } from "./watch.js";

/** How long a head is held back before its channel counts as stalled. */
const STALL_MS = 2000;

/** Asks the homes about the places that watched heads have put in doubt, with one read at a time. */
export class TrailChecks {
  /** Since when each has been in doubt. */
  private readonly waiting = new Map<Interest, number>();
  private readonly backoff = new Backoff();
  private reading = false;

  constructor(private readonly reads: Pick<Reads, "start" | "hasRoom">) {}

  add(interest: Interest, now: number): void {
    if (!this.waiting.has(interest)) this.waiting.set(interest, now);
  }

  tick(now: number, primary: Link): void {
    for (const [interest, since] of this.waiting) {
      if (!interest.channel.interests.has(interest)) this.waiting.delete(interest);
      else if (now - since > STALL_MS && !interest.checkStall) this.stall(interest);
    }
    const free = !this.reading && now >= this.backoff.notBefore && this.reads.hasRoom(true);
    if (this.waiting.size > 0 && free) this.ask(primary);
  }

  private stall(interest: Interest): void {
    const detail = "the channel's shard has yet to say whether it has lost messages";
    interest.checkStall = new ShardlineError("unavailable", detail);
    interest.watcher.notify(interest);
  }

  private finish(interest: Interest): void {
    this.waiting.delete(interest);
    interest.checkStall = undefined;
    if (interest.channel.interests.has(interest)) interest.watcher.notify(interest);
  }

  private ask(primary: Link): void {
    const checks = [...this.waiting.keys()].slice(0, MAX_CHANNELS).flatMap((interest) => {
      const { head, name } = interest.channel;
      const place = head && interest.trail.doubt(head);
      const earlier = place && interest.trail.leadingTo(place, name);
      if (place) return [{ interest, head, place, query: { channel: name, after: cursorFrame(place), earlier } }];
      this.finish(interest);
      return [];
    });
    if (checks.length === 0) return;
    this.reading = true;
    let unanswered = checks.length;
    this.reads.start(primary, {
      queries: checks.map(({ query }) => ({ ...query, limit: 0n, countsPosts: true })),
      urgent: true,
      spans: (spans) => {
        for (const [i, { interest, head, place }] of checks.entries()) {
          const span = spans[i];
          if (!span || span.problem || !interest.trail.isSettledBy(place, head, span)) continue;
          unanswered--;
          interest.trail.settle(place, head, span);
          this.finish(interest);
        }
      },
      page: () => undefined,
      end: (error) => {
        this.reading = false;
        if (unanswered > 0) this.backoff.fail(performance.now(), error?.retryAfterMs);
        else this.backoff.reset();
      },
    });
  }
}
