/** How long an outbox that saves nothing keeps the links up in the background, so that an outage keeps no phone awake. */
const ERRAND_MS = 15_000;

/** What the app has asked of the links. It does no IO. */
export class Duty {
  offline = false;
  background = false;
  private renewedAt = -Infinity;

  /** The app has asked for something that needs a bridge, or a post has been saved. */
  renew(now: number): void {
    this.renewedAt = now;
  }

  /** A read that makes no progress ends by itself, and a post never does. */
  wantsLinks(now: number, { reading, posting }: { reading: boolean; posting: boolean }): boolean {
    return !this.offline && (!this.background || reading || (posting && now - this.renewedAt < ERRAND_MS));
  }
}
