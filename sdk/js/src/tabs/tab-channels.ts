import { asError, closedError, ShardlineError } from "../errors.js";
import { checkName } from "../limits.js";
import type { Message } from "../protocol/chain.js";
import type { Handler, SubscribeOptions, Subscription } from "../reading/subscription.js";
import { Deferred } from "../util/deferred.js";
import { type PlacedEvent, type Position, placeAfter } from "./messages.js";
import { pack } from "./pack.js";
import type { Remote, RemoteStream } from "./remote.js";
import { Stall } from "./stall.js";

interface Channel {
  /** Just after all that this tab has been given. Other tabs move the stored cursor, and not this. */
  position?: Position;
  subscription?: Subscription;
  /** The last call of `stored`, and the last call of a handler. */
  recalling?: Promise<unknown>;
  handling?: Promise<unknown>;
}

/** A tab's subscriptions, and its own place in each channel. */
export class TabChannels {
  private readonly channels = new Map<string, Channel>();

  constructor(private readonly remote: Remote) {}

  subscribe(name: string, handler: Handler, given: SubscribeOptions = {}): Subscription {
    const channel = this.channel(name);
    if (channel.subscription) throw new ShardlineError("invalid", `${JSON.stringify(name)} is already subscribed`);
    const [options, ready] = [pack(given) as SubscribeOptions, new Deferred<void>()];
    let stream: RemoteStream | undefined;
    let hosts = 0;
    const stall = new Stall();
    const close = () => {
      if (channel.subscription === subscription) channel.subscription = undefined;
      ready.reject(new Error("the subscription was closed"));
      stream?.close();
    };
    // The tab ends it itself, since the host may have changed while the handler ran.
    const fail = (error: Error) => {
      if (channel.subscription !== subscription) return;
      ready.reject(error);
      close();
      Promise.resolve({ kind: "ended", error } as const)
        .then(handler)
        .catch(() => {});
    };
    const take = async (event: PlacedEvent, host: number) => {
      await channel.handling;
      // The next host was given the place before this event.
      if (channel.subscription !== subscription || host !== hosts) throw closedError();
      if (event.kind === "placed") {
        if (!channel.position?.place) channel.position = event.position;
        return;
      }
      if (event.kind === "ended") ready.reject(event.error);
      if (event.kind === "ended") close();
      const place = placeAfter(event);
      if (place) options.after = undefined;
      await handle(channel, place && { place }, () => handler(event), fail);
    };
    const args = () => {
      const host = ++hosts;
      const pass = (event: PlacedEvent) => stall.pass(event, { kind: "resumed" }, (each) => take(each, host));
      return [name, pass, options, channel.position];
    };
    const subscription = { ready: ready.promise, close };
    channel.subscription = subscription;
    void Promise.resolve(channel.recalling).then(() => {
      if (channel.subscription !== subscription) return;
      if (options.after) channel.position = undefined;
      stream = this.remote.open("subscribe", args);
      stream.ready.then(ready.resolve, ready.reject);
    });
    return subscription;
  }

  async stored(name: string, limit?: number): Promise<Message[]> {
    const channel = this.channel(name);
    const wasSubscribed = channel.subscription !== undefined;
    const recalled = this.remote
      .call<{ messages: Message[]; position?: Position }>("stored", name, limit)
      .then(({ messages, position }) => {
        if (!wasSubscribed) channel.position = position;
        return messages;
      });
    channel.recalling = Promise.allSettled([channel.recalling, recalled]).then(() => {});
    return recalled;
  }

  async forget(name: string): Promise<void> {
    this.channel(name).subscription?.close();
    this.channels.delete(name);
    await this.remote.call("forget", name);
  }

  close(): void {
    for (const { subscription } of this.channels.values()) subscription?.close();
  }

  private channel(name: string): Channel {
    checkName("channel name", name);
    const channel = this.channels.get(name) ?? {};
    this.channels.set(name, channel);
    return channel;
  }
}

/** An event counts as given from when its handler begins, unless that fails. */
async function handle(
  channel: Channel,
  reached: Position | undefined,
  handler: () => unknown,
  fail: (error: Error) => void,
): Promise<void> {
  const [before, done] = [channel.position, new Deferred<void>()];
  [channel.position, channel.handling] = [reached ?? before, done.promise];
  try {
    await handler();
  } catch (error) {
    if (channel.position === reached) channel.position = before;
    fail(asError(error));
    throw error;
  } finally {
    done.resolve();
  }
}
