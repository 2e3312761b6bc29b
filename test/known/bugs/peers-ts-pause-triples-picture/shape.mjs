// Gives the processes of group 700+n the address 127.0.0.n towards the bridges, and limits its link, in this network namespace.
import { execSync } from "node:child_process";
let ready;
export function shape(n, downKbit, upKbit) {
  ready ??= execSync(`ip link set lo mtu 1500 gso_max_segs 1 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb &&
    nft add table ip slow && nft add chain ip slow out '{ type nat hook postrouting priority 100; }' &&
    nft add chain ip slow back '{ type filter hook postrouting priority 200; }'`);
  execSync(`set -e; nft add rule ip slow out meta skgid ${700 + n} tcp dport 22000-22499 snat to 127.0.0.${n}
nft add rule ip slow back ct direction reply ct reply ip daddr 127.0.0.${n} meta priority set 1:${2 * n}\n` +
    [[2 * n, "dst", downKbit], [2 * n + 1, "src", upKbit]].map(([c, way, kbit]) => `tc class add dev lo parent 1: classid 1:${c} htb rate ${kbit}kbit quantum 1500
tc qdisc add dev lo parent 1:${c} bfifo limit ${process.env.QUEUE ?? 30000}
tc filter add dev lo parent 1: protocol ip u32 match ip ${way} 127.0.0.${n} flowid 1:${c}`).join("\n"));
  return 700 + n;
}
