import type { ChannelEvent, Cursor, Head, Subscription } from "@shardline/client";

const RETRY_MS = 10_000;

const deletionsUpTo = ({ seq, posts }: Head) => seq - posts;

/** After a force or a rollback, a new record can have a seq that the device has stored. */
const isWithin = (head: Head, stored: Cursor) =>
  head.seq <= stored.seq && head.epoch <= stored.epoch && (head.time ?? 0) <= (stored.time ?? 0);

/** Catches a closed room up whenever its channel has had a deletion, since only that takes the text off the device. */
export class Sweep {
  /** The channel's head when the device was last known to have all its deletions. */
  private swept?: Head;
  /** Until the next catch-up the stored place may be lost, and later than the head if the clocks went back too. */
  private wasReset = false;
  private subscription?: Subscription;
  private retry?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly subscribe: (afterEach: (event: ChannelEvent) => void) => Subscription,
    private readonly changed: () => void,
  ) {}

  get running(): boolean {
    return this.subscription !== undefined;
  }

  /** Takes the channel's head, and the last place that the device has stored. */
  runIfDue(head: Head, stored: Cursor | undefined): void {
    if (stored && !this.wasReset && isWithin(head, stored)) this.swept = head;
    const known = this.swept?.epoch === head.epoch ? deletionsUpTo(this.swept) : 0;
    if (this.running || known === deletionsUpTo(head)) return;
    const finish = () => {
      this.stop();
      this.changed();
    };
    this.subscription = this.subscribe(({ kind }) => {
      if (kind === "ended") this.retry = setTimeout(finish, RETRY_MS);
      if (kind !== "caught-up") return;
      [this.swept, this.wasReset] = [head, false];
      finish();
    });
  }

  /** Follows a reset, which may have lost deletions that were counted. */
  forget(): void {
    this.stop();
    [this.swept, this.wasReset] = [undefined, true];
  }

  stop(): void {
    clearTimeout(this.retry);
    this.subscription?.close();
    this.subscription = undefined;
  }
}
