import type { Link } from "../connection/link.js";
import type { Follower } from "./follower.js";

/** `join` stands for the channel's last join at the primary, so that one which has begun afresh is asked for again. */
export interface Borrower {
  follower: Follower;
  join: unknown;
}

/** The channels that the standby pushes, since the primary has no news of their homes. They stay joined at the primary. */
export class Loan {
  private lender?: Link;
  private readonly joins = new Map<string, unknown>();

  lenderOf(channel: string): Link | undefined {
    return this.joins.has(channel) ? this.lender : undefined;
  }

  /** Has a link push some channels. Each stays until `needed` says no, since another tab may read it too. */
  cover(lender: Link | undefined, borrowers: Borrower[], needed: (channel: string) => boolean): void {
    if (lender !== this.lender) this.joins.clear();
    this.lender = lender;
    const channels = [...this.joins.keys()].filter((channel) => !needed(channel));
    for (const channel of channels) this.joins.delete(channel);
    if (channels.length > 0) lender?.send({ case: "leave", value: { channels } });
    const added = borrowers.filter(({ follower, join }) => this.joins.get(follower.channel) !== join);
    for (const { follower, join } of added) this.joins.set(follower.channel, join);
    const wants = added.map(({ follower }) => follower.want(true));
    if (wants.length > 0) lender?.send({ case: "join", value: { wants } });
  }
}
