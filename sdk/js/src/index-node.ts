// The package's entry under Node. Node 20 has no WebSocket, and a later one's cannot be dropped:
// behind a frozen bridge it keeps the process alive after `close`.
import { WebSocket } from "ws";
import { sharedLookup } from "./connection/lookup.js";
import { defaults } from "./options.js";

defaults.WebSocket = class extends WebSocket {
  constructor(url: string) {
    super(url, { lookup: sharedLookup });
  }
};

export * from "./index.js";
