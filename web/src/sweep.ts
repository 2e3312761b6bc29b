import type { ChannelEvent, Head, Subscription } from "@shardline/client";

const RETRY_MS = 10_000;

const deletionsUpTo = ({ seq, posts }: Head) => seq - posts;

/** Catches a closed room up whenever its channel has had a deletion, since only that takes the text off the device. */
export class Sweep {
  /** How many deletions the channel had had when the device was last known to have them all. */
  private deletions = 0;
  private subscription?: Subscription;
  private retry?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly subscribe: (afterEach: (event: ChannelEvent) => void) => Subscription,
    private readonly changed: () => void,
  ) {}

  get running(): boolean {
    return this.subscription !== undefined;
  }

  /** Takes the channel's head, and the last seq that the device has stored. */
  runIfDue(head: Head, storedThrough: number): void {
    if (head.seq <= storedThrough) this.deletions = deletionsUpTo(head);
    if (this.running || this.deletions === deletionsUpTo(head)) return;
    const finish = () => {
      this.stop();
      this.changed();
    };
    this.subscription = this.subscribe(({ kind }) => {
      if (kind === "ended") this.retry = setTimeout(finish, RETRY_MS);
      if (kind !== "caught-up") return;
      this.deletions = deletionsUpTo(head);
      finish();
    });
  }

  stop(): void {
    clearTimeout(this.retry);
    this.subscription?.close();
    this.subscription = undefined;
  }
}
