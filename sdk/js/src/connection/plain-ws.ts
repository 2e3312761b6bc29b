// `ws` takes any module named `bufferutil` for its optional addon, and a server bundler can put an empty one in its
// place. Every send then throws. The only switch is in the environment, and must be set before `ws` loads.
import "./no-bufferutil.js";
import { WebSocket } from "ws";
import { restoreEnvironment } from "./no-bufferutil.js";

restoreEnvironment();

export { WebSocket };
