"""An export waits 30 s for a shard. One that is back after 10 s, and loses nothing meanwhile, must not fail it."""
from net import *

net = Network(shards=4, bridges=6, peers=1)
peer = net.peers[0]
rooms = [net.channel(shard, "room") for shard in range(4)]
net.cli("network", "set", "--retention", "10s", "--yes")
for room in rooms:
    peer.post(room, "old")
wait_for(lambda: not any(peer.history(room)[0] for room in rooms), 90, "nothing expired")
time.sleep(12)
# From here on nothing can expire.
net.cli("network", "set", "--retention", "24h", "--yes")
time.sleep(2)
due = {peer.post(room, "new")["id"] for room in rooms}
seats = [node for node in net.bridges if node["name"] in re.findall(r"bridge-\d+", net.cli("status", "--channel", rooms[0]))]
down = seats[:1] if CONTROL else seats[:2]
for node in down:
    net.kill(node)
export = spawn([net.bin, "export", "--dir", net.dir], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
time.sleep(10)
for node in down:
    net.start(node)
out, err = export.communicate(timeout=60)
lines = [json.loads(line) for line in out.splitlines()]
print(f"status {export.returncode}, {len(due & {line.get('id') for line in lines})} of {len(due)} messages; standard error:\n{err}")
assert due == {m["id"] for room in rooms for m in peer.history(room)[0]}
assert export.returncode == 0 or "retention" in err, "it failed for another reason"
verdict(export.returncode != 0, f"nothing expired while the export ran, and it ended with status {export.returncode}")
