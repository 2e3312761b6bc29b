import type { Progress } from "@shardline/client";
import { count, find } from "./dom.js";

const CAUGHT_UP_SHOWN_MS = 4000;

/** The client's progress counts deletions too, so it only fills the bar. The words count the posts that have come. */
export class CatchUpBar {
  private postsBefore?: number;
  private hide?: ReturnType<typeof setTimeout>;

  /** `posts` counts all that the page's subscriptions have delivered. */
  show({ done, total }: Progress, posts: number): void {
    this.postsBefore ??= posts;
    const [bar, come] = [find("#catch-up"), posts - this.postsBefore];
    bar.hidden = done === total && come <= 0;
    find("#catch-up span").textContent = done < total ? "Catching up…" : `Caught up on ${count(come, "message")}`;
    Object.assign(find<HTMLProgressElement>("#catch-up progress"), { max: total || 1, value: done });
    clearTimeout(this.hide);
    if (done < total) return;
    this.postsBefore = undefined;
    this.hide = setTimeout(() => Object.assign(bar, { hidden: true }), CAUGHT_UP_SHOWN_MS);
  }
}
