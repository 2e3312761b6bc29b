// The package's entry under Node. Node 20 has no WebSocket, and a later one's cannot be dropped:
// behind a frozen bridge it keeps the process alive after `close`.
import { defaults } from "./options.js";
import { NodeSocket } from "./platform/node-socket.js";

defaults.WebSocket = NodeSocket;

export * from "./index.js";
