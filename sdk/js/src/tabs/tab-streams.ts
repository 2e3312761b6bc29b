import { closedError } from "../errors.js";
import { checkCount, checkName, MAX_CHANNELS } from "../limits.js";
import { checkCursor, copyCursor } from "../protocol/cursor.js";
import type { Marker } from "../reading/trail.js";
import type { Watch, WatchEvent, WatchHandler, WatchOptions } from "../reading/watch.js";
import type { FollowStateOptions, StateEvent, StateFollower, StateHandler } from "../state/reader.js";
import { pack } from "./pack.js";
import type { Remote, RemoteStream } from "./remote.js";
import { Stall } from "./stall.js";

/** A handler that throws is reported as any uncaught error is, and its stream goes on. */
const reporting = (handler: (event: never) => unknown) => (event: unknown) =>
  Promise.resolve(event as never)
    .then(handler)
    .catch(reportError);

const readyOrClosed = ({ ready }: RemoteStream) =>
  ready.catch((error) => (error.code === "closed" ? undefined : Promise.reject(error)));

/** For any call that takes a handler and needs no place to go on from: each host gets the same call, until its last event. */
export function openStream(remote: Remote, method: string, args: unknown[]): Pick<RemoteStream, "ready" | "close"> {
  const untilLast = (handler: (event: unknown) => unknown) => (event: { kind: string }) => {
    if (event.kind === "ended" || event.kind === "reset") stream.close();
    return handler(event);
  };
  const copies = args.map((arg) =>
    typeof arg === "function" ? reporting(untilLast(arg as () => unknown)) : pack(arg),
  );
  const tell = copies.find((copy) => typeof copy === "function");
  const stream = remote.open(
    method,
    () => copies,
    (error) => tell?.({ kind: "ended", error }),
  );
  return { ready: readyOrClosed(stream), close: stream.close };
}

/** Each host goes on from the last changes that the tab has had. */
export function followState(
  remote: Remote,
  channel: string,
  handler: StateHandler,
  given: FollowStateOptions,
): StateFollower {
  const options = pack(given) as FollowStateOptions;
  const take = reporting((event: StateEvent) => {
    if (event.kind === "changes") options.after = event.cursor;
    else stream.close();
    return handler(event);
  });
  const stream = remote.open(
    "followState",
    () => [channel, take, options],
    (error) => take({ kind: "ended", error }),
  );
  return { ready: readyOrClosed(stream), close: stream.close };
}

/** Each host gets the watch's channels as they are by then, with the latest marker or head of each. */
export function openWatch(
  remote: Remote,
  channels: string | readonly string[],
  handler: WatchHandler,
  given: WatchOptions = {},
): Watch {
  const [markers, options] = [new Map<string, Marker | undefined>(), pack(given)];
  const stalls = new Map<string, Stall>();
  let closed = false;
  const enter = (more: string | readonly string[]) => {
    const names = [...new Set([more].flat())].filter((name) => !markers.has(name));
    for (const name of names) checkName("channel name", name);
    checkCount("the number of watched channels", markers.size + names.length, MAX_CHANNELS);
    for (const name of names) {
      markers.set(name, undefined);
      stalls.set(name, new Stall());
    }
    return names;
  };
  const drop = (name: string) => {
    markers.delete(name);
    stalls.delete(name);
  };
  const note = (name: string, marker: Marker) => markers.set(name, { ...copyCursor(marker), posts: marker.posts });
  const tell = reporting((event: WatchEvent) => {
    if (!markers.has(event.channel)) return;
    if (event.kind === "head") note(event.channel, event.head);
    if (event.kind === "reset") note(event.channel, event.marker);
    if (event.kind === "ended") drop(event.channel);
    return handler(event);
  });
  const take = (event: WatchEvent) =>
    stalls.get(event.channel)?.pass(event, { kind: "resumed", channel: event.channel }, tell);
  const markAll = () => {
    for (const [name, marker] of markers) if (marker) stream.tell("mark", name, marker);
  };
  enter(channels);
  const args = () => {
    queueMicrotask(markAll);
    return [[...markers.keys()], take, options];
  };
  const endAll = async (error: Error) => {
    closed = true;
    for (const channel of [...markers.keys()]) await tell({ kind: "ended", channel, error });
  };
  const stream = remote.open("watch", args, endAll);
  return {
    ready: readyOrClosed(stream),
    add(more) {
      if (closed) throw closedError();
      stream.tell("add", enter(more));
    },
    remove(fewer) {
      for (const name of [fewer].flat()) drop(name);
      stream.tell("remove", [fewer].flat());
    },
    mark(name, marker) {
      checkCursor(marker);
      checkCount("the marker's posts", marker.posts, marker.seq);
      if (markers.has(name)) note(name, marker);
      stream.tell("mark", name, marker);
    },
    close() {
      closed = true;
      stream.close();
    },
  };
}
