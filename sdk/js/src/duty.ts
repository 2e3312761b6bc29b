/** How long a call in the background may keep the links up, so that an outage does not keep a phone awake. */
const ERRAND_MS = 15_000;

/** What the app has asked of the links. It does no IO. */
export class Duty {
  offline = false;
  background = false;
  private calledAt = -Infinity;

  /** The app has asked for something that needs a bridge. */
  called(now: number): void {
    this.calledAt = now;
  }

  /** `busy`: a post or a request has no answer yet. */
  wantsLinks(now: number, busy: boolean): boolean {
    return !this.offline && (!this.background || (busy && now - this.calledAt < ERRAND_MS));
  }
}
