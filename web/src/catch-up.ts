import type { Progress } from "@shardline/client";
import { count, find } from "./dom.js";
import type { Room } from "./room.js";

const CAUGHT_UP_SHOWN_MS = 4000;

/** The bar over the open room. The client's progress counts deletions and closed rooms too, so the room gives the number. */
export class CatchUpBar {
  private deliveredBefore?: number;
  private hiding?: ReturnType<typeof setTimeout>;

  show({ done, total }: Progress, { deliveredPosts }: Room): void {
    this.deliveredBefore ??= deliveredPosts;
    const posts = deliveredPosts - this.deliveredBefore;
    if (done === total) this.deliveredBefore = undefined;
    if (posts === 0) return;
    find("#catch-up").hidden = total === 0;
    find("#catch-up span").textContent = `${done < total ? "Catching up:" : "Caught up on"} ${count(posts, "message")}`;
    Object.assign(find<HTMLProgressElement>("#catch-up progress"), { max: total || 1, value: done });
    clearTimeout(this.hiding);
    if (done === total)
      this.hiding = setTimeout(() => Object.assign(find("#catch-up"), { hidden: true }), CAUGHT_UP_SHOWN_MS);
  }

  /** Another room is open. */
  clear(): void {
    find("#catch-up").hidden = true;
    this.deliveredBefore = undefined;
  }
}
