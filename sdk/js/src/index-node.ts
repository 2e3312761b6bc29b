// The package's entry under Node. Node 20 has no WebSocket, and a later one's cannot be dropped:
// behind a frozen bridge it keeps the process alive after `close`.
import { NodeSocket } from "./connection/node-socket.js";
import { defaults } from "./options.js";

defaults.WebSocket = NodeSocket;

export * from "./index.js";
