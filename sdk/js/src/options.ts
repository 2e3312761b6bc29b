import { checkPath } from "./connection/cleartext.js";
import { IN_FIREFOX, probing } from "./connection/firefox.js";
import type { SocketClass } from "./connection/link.js";
import { ShardlineError } from "./errors.js";
import { checkCount, checkKind, checkName } from "./limits.js";
import { PublicKey } from "./protocol/public-key.js";
import { MemoryStorage } from "./storage/memory.js";
import type { Storage } from "./storage/storage.js";

export interface Options {
  /** The network's public key. */
  network: string;
  /** The ws:// or wss:// URLs of one or more bridges, from which to fetch the map. */
  bridges: readonly string[];
  /** Allows ws:// beyond loopback, where anyone on the path could cut messages out of an answer. */
  trustedNetwork?: boolean;
  /** Gets a grant for this device's identity key. It is called again halfway through each grant's life. */
  grant: (identity: string) => string | Promise<string>;
  /** The user that the grants name. With it, a storage of another user is refused at once, also offline. */
  user?: string;
  /** Holds the identity, the outbox and the cursors. The client closes it. By default nothing outlasts the client. */
  storage?: Storage;
  /** How many of each subscribed channel's newest messages the storage keeps: 1,000 by default, or Infinity. */
  keep?: number;
  /** The user's channels, smallest first. They decide which shard a new device joins. */
  channels?: readonly string[];
  /** The class to connect with. The default is the global one, and under Node that of the `ws` package. */
  WebSocket?: SocketClass;
}

/** "stale": the link is up, but the bridge is silent or has no news of some channel's home. */
export type State = "connecting" | "connected" | "stale" | "background" | "offline" | "closed";

export interface Status {
  readonly state: State;
  readonly user?: string;
  readonly shard?: number;
  readonly bridge?: string;
  readonly standby?: string;
  /** While connecting: why the last try failed. Once closed: why the client closed itself, if it did. */
  readonly error?: Error;
  /** Why a bridge has turned down a grant, or this device's key, within the last minute. Or that posts are unclaimed. */
  readonly warning?: string;
  /** How many unsent posts of an unknown author await `claim` or `dropUnclaimed`, if any. */
  readonly unclaimed?: number;
}

export type Settings = Required<Omit<Options, "network" | "user">> & { network: PublicKey; user?: string };

export const defaults: Pick<Options, "WebSocket"> =
  IN_FIREFOX && globalThis.WebSocket ? { WebSocket: probing(WebSocket) } : {};

export function settle(options: Options): Settings {
  const { keep = 1000, channels = [], storage = new MemoryStorage(), trustedNetwork = false } = options;
  const { WebSocket = defaults.WebSocket ?? globalThis.WebSocket } = options;
  checkKind("network", typeof options.network === "string", "the network's public key");
  checkKind("bridges", Array.isArray(options.bridges), "an array of URLs");
  checkKind("trustedNetwork", typeof trustedNetwork === "boolean", "true or false");
  for (const url of options.bridges) if (/^ws:/.test(url)) checkPath(url, trustedNetwork);
  checkKind("channels", Array.isArray(channels), "an array of names");
  checkKind("grant", typeof options.grant === "function", "a function that returns a grant");
  checkKind("storage", !(storage instanceof Promise), "awaited");
  if (options.user !== undefined) checkName("user name", options.user);
  if (keep !== Infinity) checkCount("keep", keep);
  if (!WebSocket) throw new ShardlineError("invalid", 'there is no WebSocket here: pass that of the "ws" package');
  if (!globalThis.crypto?.getRandomValues) {
    throw new ShardlineError(
      "invalid",
      'there is no crypto.getRandomValues here: import "react-native-get-random-values"',
    );
  }
  const { grant, user } = options;
  const network = new PublicKey(options.network);
  const bridges = [...options.bridges];
  return { network, bridges, trustedNetwork, grant, user, keep, channels: [...channels], storage, WebSocket };
}
