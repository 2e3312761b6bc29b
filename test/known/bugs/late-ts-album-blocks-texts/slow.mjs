import { execSync } from "node:child_process";
import { WebSocket } from "ws";
/** Limits what reaches and leaves 127.0.0.2, in this network namespace. */
export function shape(down, up) {
  execSync(`set -e; ip link set lo mtu 1500 gso_max_segs 1 gso_max_size 1500; tc qdisc add dev lo root handle 1: htb
` + [[2, "dst", down], [3, "src", up]].map(([n, way, kbit]) => `tc class add dev lo parent 1: classid 1:${n} htb rate ${kbit}kbit quantum 1500
tc qdisc add dev lo parent 1:${n} bfifo limit 30000
tc filter add dev lo parent 1: protocol ip u32 match ip ${way} 127.0.0.2 flowid 1:${n}`).join("\n"));
}
export class SlowSocket extends WebSocket {
  constructor(url) { super(url, { localAddress: "127.0.0.2" }); }
}
