import "./no-addons.js";
import type { ClientRequestArgs } from "node:http";
import { connect, isIP, type Socket } from "node:net";
import { connect as secure } from "node:tls";
import { WebSocket } from "ws";
import { addressesOf } from "../connection/lookup.js";
import { raceAddresses } from "./race.js";

async function dial(host: string, port: number, tls: boolean, signal: AbortSignal): Promise<Socket> {
  const family = isIP(host);
  const addresses = family ? [{ address: host, family }] : await addressesOf(host);
  const socket = await raceAddresses(addresses, (address) => connect(port, address), signal);
  return tls ? secure({ socket, host, servername: family ? "" : host }) : socket;
}

export class NodeSocket extends WebSocket {
  constructor(url: string) {
    const closed = new AbortController();
    const options: ClientRequestArgs = {
      createConnection({ host, port }, done) {
        const fail = done as (error: Error) => void;
        dial(host ?? "", Number(port), url.startsWith("wss:"), closed.signal).then(
          (socket) => done(null, socket),
          fail,
        );
        return undefined;
      },
    };
    super(url, options);
    this.once("close", () => closed.abort());
  }
}
