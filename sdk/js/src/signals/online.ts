import { checkKind } from "../limits.js";
import type { Watch, WatchEvent, WatchHandler } from "../reading/watch.js";
import type { Listener } from "./listener.js";
import type { Listenings } from "./listenings.js";

/** Adds "online" events to a watch. The handler still gets one event at a time. Stalls and denials are left to the heads. */
export function watchOnline(
  listenings: Listenings,
  channels: string | readonly string[],
  handler: WatchHandler,
  start: (handler: WatchHandler) => Watch,
): Watch {
  checkKind("the handler", typeof handler === "function", "a function");
  const counters = new Map<string, Listener>();
  let turn: Promise<unknown> = Promise.resolve();
  const inTurn = (event: WatchEvent) => {
    const handled = turn.then(() => {
      if (!counters.has(event.channel)) return;
      if (event.kind === "ended") stop(event.channel);
      return handler(event);
    });
    turn = handled.catch(() => {});
    return handled;
  };
  const stop = (some: string | readonly string[]) => {
    for (const channel of [some].flat()) {
      counters.get(channel)?.close();
      counters.delete(channel);
    }
  };
  /** Counts the channels, unless the watch turns them down. */
  const count = <T>(more: string | readonly string[], watchThem: () => T): T => {
    const fresh = [...new Set([more].flat())].filter((channel) => !counters.has(channel));
    listenings.checkRoomToCount(fresh);
    const result = watchThem();
    for (const channel of fresh) {
      const counter = listenings.add(
        channel,
        (event) => event.kind === "count" && inTurn({ kind: "online", channel, count: event.count }),
        true,
      );
      counters.set(channel, counter);
    }
    return result;
  };
  const watch = count(channels, () => start(inTurn));
  return {
    ...watch,
    add(more) {
      count(more, () => watch.add(more));
    },
    remove(some) {
      watch.remove(some);
      stop(some);
    },
    close() {
      watch.close();
      stop([...counters.keys()]);
    },
  };
}
