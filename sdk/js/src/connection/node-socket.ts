import type { LookupAddress } from "node:dns";
import { once } from "node:events";
import type { ClientRequestArgs } from "node:http";
import { connect, isIP, type Socket } from "node:net";
import { connect as connectTls } from "node:tls";
import { Deferred } from "../util/deferred.js";
import { addressesOf } from "./lookup.js";
import { WebSocket } from "./plain-ws.js";

/** How long an address has before the next is tried beside it. */
const STAGGER_MS = 250;

/** Has the two families take turns, since one may be out of reach as a whole. */
function inTurns(addresses: readonly LookupAddress[]): string[] {
  const turn = (of: LookupAddress) => addresses.filter(({ family }) => family === of.family).indexOf(of);
  return [...addresses].sort((a, b) => turn(a) - turn(b)).map(({ address }) => address);
}

/** Node's own choice drops an attempt when it begins the next, so from afar it reaches only a name's last address. */
async function connectToAny(name: string, port: number, signal: AbortSignal): Promise<Socket> {
  const sockets: Socket[] = [];
  const attempts: Promise<Socket>[] = [];
  let first: Socket | undefined;
  const dropOthers = () => {
    for (const socket of sockets) if (socket !== first) socket.destroy();
  };
  signal.addEventListener("abort", dropOthers);
  for (const host of isIP(name) ? [name] : inTurns(await addressesOf(name))) {
    if (first || signal.aborted) break;
    const [socket, settled] = [connect({ host, port }), new Deferred<void>()];
    const attempt = once(socket, "connect").then(() => (first ??= socket));
    sockets.push(socket);
    attempts.push(attempt);
    const goOn = () => settled.resolve();
    Promise.race([attempt, Promise.any(attempts)]).then(goOn, goOn);
    await settled.within(STAGGER_MS);
  }
  return Promise.any(attempts)
    .catch(({ errors }: AggregateError) => Promise.reject(new Error(errors.map(({ message }) => message).join(", "))))
    .finally(dropOthers);
}

/** The WebSocket of the `ws` package, over whichever of a name's addresses answers first. */
export class NodeSocket extends WebSocket {
  constructor(url: string) {
    const closed = new AbortController();
    const createConnection: ClientRequestArgs["createConnection"] = (options, done) => {
      const host = options.host ?? "";
      const servername = isIP(host) ? "" : host;
      connectToAny(host, Number(options.port), closed.signal)
        .then((socket) => (url.startsWith("wss:") ? connectTls({ socket, host, servername }) : socket))
        .then((socket) => done(null, socket), done as (error: Error) => void);
      return undefined;
    };
    super(url, { createConnection });
    this.once("close", () => closed.abort());
  }
}
