#!/usr/bin/env bash
# Plays a trace on 13 hosts of this machine, each a network namespace whose link passes only so many
# packets a second, and cuts the last two off from second 12 to second 30. It needs root, iproute2 and jq.
# Usage: narrow-links.sh LAB SEED PACKETS QUEUE FOLDER
set -euo pipefail
if [[ -z ${NARROW_INSIDE:-} ]]; then
  NARROW_INSIDE=1 exec unshare --net --mount "$0" "$@"
fi
lab=$1 seed=$2 packets=$3 queue=$4 folder=$5
hosts=13 bridge_hosts=3 cut=(11 12)
# A packet is charged this many bytes more than its own, so that a limit on bytes is one on packets.
overhead=20000 packet=20500

mkdir "$folder"
# The cut-off peers post nothing just before the cut, since the cut comes a moment late.
"$lab" trace --peers 4000 --duration 60s --seed "$seed" | jq -cs '
  map(select(.op == "post" and .peer >= 3200 and .at_ms > 10000 and .at_ms < 12200 | not))
  + [{op: "partition", at_ms: 12000, peers: [range(3200; 4000)]}, {op: "heal", at_ms: 30000}]
  | sort_by(.at_ms // -1) | .[]' > "$folder/trace.jsonl"

mkdir -p /run/netns
mount -t tmpfs none /run/netns
for switch in whole island; do ip link add "$switch" up type bridge; done
mac() { printf '02:00:00:00:00:%02x' "$1"; }
for ((i = 0; i < hosts; i++)); do
  ip netns add "h$i"
  ip link add "port$i" mtu 60000 master whole up type veth peer name eth mtu 60000 address "$(mac $i)" netns "h$i"
  ip -n "h$i" address add "10.9.0.$((i + 1))/24" dev eth
  ip -n "h$i" link set eth up
  ip -n "h$i" link set lo up
  # Fixed neighbours keep a cut silent.
  for ((j = 0; j < hosts; j++)); do ip -n "h$i" neighbour add "10.9.0.$((j + 1))" lladdr "$(mac $j)" dev eth; done
done

start=$(($(date +%s) + 24))
for ((i = 0; i < hosts; i++)); do
  ip netns exec "h$i" "$lab" run "$folder/trace.jsonl" --hosts "$(seq -s, -f 10.9.0.%g $hosts)" --bridge-hosts $bridge_hosts \
    --index $i --start $start --secret narrow --dir "$folder" --records "$folder/records" --peers-per-process 40 \
    --external partition > "$folder/h$i.log" 2>&1 &
done

wait_until() {
  local ms=$(((start + $1) * 1000 - $(date +%s%3N)))
  sleep "$((ms > 0 ? ms : 0))e-3"
}
each_way() {
  tc qdisc "$2" dev "port$1" root "${@:3}"
  tc -n "h$1" qdisc "$2" dev eth root "${@:3}"
}

wait_until -1
for ((i = 0; i < hosts; i++)); do
  rate=$((i < bridge_hosts ? packets * 3 / 2 : packets))
  each_way $i add stab overhead $overhead tbf rate "$((rate * packet * 8))bit" burst $((40 * packet)) limit $((queue * packet))
done
wait_until 12
for i in "${cut[@]}"; do ip link set "port$i" master island; done
wait_until 30
for i in "${cut[@]}"; do ip link set "port$i" master whole; done
wait_until 62
for ((i = 0; i < hosts; i++)); do each_way $i delete; done
wait
"$lab" report "$folder/records" --report "$folder/report.json"
