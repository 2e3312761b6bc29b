import type { MessageInitShape } from "@bufbuild/protobuf";
import { ShardlineError } from "../errors.js";
import type { StatePage, StateQuerySchema } from "../gen/wire_pb.js";
import { checkCount, checkKind, checkName } from "../limits.js";
import { formatId } from "../protocol/id.js";
import { parseAbout } from "./write.js";

const MAX_ABOUT = 200;

/** Chooses among a channel's entries. */
export interface StateFilter {
  /** Keeps the names that begin with it. */
  prefix?: string;
  /** Keeps only this user's entries. Counts are still of everyone's. */
  user?: string;
  /** In place of `user`, keeps only the channel's own entries. */
  shared?: boolean;
  /** Gives a count for each name. The only entries are then `user`'s, and those whose names begin with `expand`. */
  count?: boolean;
  expand?: string;
  /** Gives only the entry of each message's author, wherever the filter would give everyone's. */
  author?: boolean;
}

export interface StateQuery extends StateFilter {
  /** The IDs of up to 200 messages. If it is unset, a read gives the entries about no message. */
  about?: string | readonly string[];
}

export interface StateEntry {
  readonly name: string;
  /** Empty in a shared entry. */
  readonly user: string;
  readonly about?: string;
  readonly value: Uint8Array;
  /** Among changes: the entry no longer has a value. */
  readonly cleared?: true;
}

/** How many entries have a name. */
export interface StateCount {
  readonly name: string;
  readonly about?: string;
  readonly count: number;
}

/** What a read has found, or what has changed since the last. */
export interface ChannelState {
  readonly entries: StateEntry[];
  readonly counts: StateCount[];
  /** Where `followState` goes on. It can be stored, and used on any device. */
  readonly cursor: string;
}

export type QueryFrame = MessageInitShape<typeof StateQuerySchema> & { channel: string };

export function frameOf(
  channel: string,
  { prefix = "", user, shared = false, count = false, expand, author = false, about = [] }: StateQuery,
): QueryFrame {
  checkName("channel name", channel);
  if (prefix !== "") checkName("prefix", prefix);
  if (user !== undefined) checkName("user name", user);
  if (expand !== undefined) checkName("prefix to expand", expand);
  checkKind("`count`", typeof count === "boolean", "true or false");
  checkKind("`shared`", typeof shared === "boolean", "true or false");
  if (shared && user) throw new ShardlineError("invalid", "a query takes `user` or `shared`, not both");
  if (expand && !count) throw new ShardlineError("invalid", "only a query for counts can expand some of them");
  checkKind("`author`", typeof author === "boolean", "true or false");
  if (author && count && !expand) throw new ShardlineError("invalid", "with `count`, `author` needs `expand`");
  if (author && !count && (shared || user))
    throw new ShardlineError("invalid", "without `count`, a query takes only one of `author`, `user` and `shared`");
  const messages = [about].flat();
  checkCount("the number of messages", messages.length, MAX_ABOUT);
  return { channel, prefix, user, shared, count, expand, author, about: messages.map(parseAbout) };
}

export function stateOf(page: StatePage): ChannelState {
  const subject = (about: Uint8Array) => (about.length > 0 ? { about: formatId(about) } : {});
  return {
    entries: page.entries.map(({ name, user, about, value, cleared }) => ({
      name,
      user,
      value,
      ...subject(about),
      ...(cleared && { cleared }),
    })),
    counts: page.counts.map(({ name, about, count }) => ({ name, count: Number(count), ...subject(about) })),
    cursor: formatId(page.cursor),
  };
}
