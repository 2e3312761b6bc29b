"""Three real bridges, small posts from three peers, a subscriber, and a check of the record."""
import json, os, re, signal, subprocess as sp, threading, time
from cluster import Net, sh
def bg(f, *a): threading.Thread(target=f, args=a, daemon=True).start()
class Rig:
    def __init__(s, bins, folder, shards=1, avoid=None):
        s.net = n = Net(bins, folder, shards=shards, flags=["--user-byte-rate", "100000000"])
        s.seats = n.shards()[0]
        s.big, s.small = n.peer("big", "big"), [n.peer(f"s{i}", f"s{i}") for i in range(3)]
        if avoid is not None:  # No peer uses that seat's link.
            n.cut("peers", [p for x in (s.big, *s.small) for p in ((x, s.seats[avoid]), (s.seats[avoid], x))])
        for p in (s.big, *s.small): p.up()
        s.events = s.small[0].events("&".join(f"channel=c{i}" for i in range(8)))
        s.sent, s.bigs, s.on, s.t0 = [], [], True, time.time()
        for p in s.small: s.every(.4, lambda i, p=p: s.post(p, f"c{i % 8}", f"{p.name}-{i}", s.sent))
        s.reads = []
        s.every(.5, s.read)
    def read(s, i):
        t = time.time()
        try: s.small[2].history(f"quiet{i % 12}"); a = {"status": 201}
        except Exception as e: a = {"status": 0, "code": "failed"}
        s.reads.append((t - s.t0, time.time() - t, a))
    def post(s, p, c, text, into):
        t = time.time()
        try: a = p.post(c, text)
        except Exception as e: a = {"status": 0, "code": repr(e)}
        into.append((t - s.t0, time.time() - t, a, c))
    def every(s, gap, f):
        def loop():
            i = 0
            while s.on: bg(f, i); i += 1; time.sleep(gap)
        bg(loop)
    def load(s, gap=.05, size=20000): s.every(gap, lambda i: s.post(s.big, f"big{i * 7 % 40}", os.urandom(size // 2).hex(), s.bigs))
    def say(s, *a): print(f"[{time.time() - s.t0:5.1f}]", *a, flush=True)
    def narrow(s, b, way, rate, latency="100ms"):
        """Out: only what b sends to other bridges."""
        if way == "in": sh(*f"tc qdisc replace dev v{b.ip.split('.')[2]} root tbf rate {rate} burst 16k latency {latency}".split())
        else: sh(*b.enter, *f"tc qdisc replace dev e root tbf rate {rate} burst 16k latency {latency}".split())
        s.say("narrow", b.name, way, rate)
    def widen(s, b):
        sp.run(f"tc qdisc del dev v{b.ip.split('.')[2]} root".split(), capture_output=True), sp.run(b.enter + "tc qdisc del dev e root".split(), capture_output=True)
    def leader(s, shard=0):
        best = (0, None)
        for b in s.net.bridges:
            for m in re.finditer(rf'"new leader" bridge=\S+ shard={shard} leader=(\S+) term=(\d+)', open(f"{s.net.run}/logs/{b.name}.log").read()): best = max(best, (int(m[2]), m[1]))
        return s.net.nodes[best[1]]
    def finish(s, logs=True):
        s.on, end = False, time.time() - s.t0
        time.sleep(13)
        from collections import Counter
        for t in range(0, int(end), 5):
            row = f"{t:3} s:"
            for name, r in (("small", s.sent), ("big", s.bigs), ("reads", s.reads)):
                if x := [p for p in r if t <= p[0] < t + 5]:
                    row += f" {name} {len(x)} slowest {max(p[1] for p in x):4.1f} {dict(Counter(p[2].get('code') for p in x if p[2]['status'] != 201)) or ''};"
            print(row)
        if logs:
            from datetime import datetime
            out = []
            for b in s.net.bridges:
                for l in open(f"{s.net.run}/logs/{b.name}.log"):
                    m = re.match(r'time=(\S+) level=(\S+) msg=(.*)', l)
                    if not m: print(b.name, l.strip()); continue
                    t = datetime.fromisoformat(m[1]).timestamp() - s.t0
                    if t > 0 and ("slower" in l or f"leader={b.name}" in l or m[2] == "ERROR" or "cleared" in l): out.append((round(t, 1), m[3]))
            for o in sorted(out, key=lambda o: o[0])[:60]: print(*o)
        for b in s.net.bridges: s.widen(b)
        time.sleep(3)
        try:
            H = {f"c{i}": [m["id"] for m in s.small[1].history(f"c{i}")] for i in range(8)}
            lost = [p for p in s.sent if p[2]["status"] == 201 and p[2]["id"] not in H[p[3]]]
            E = {c: [e["data"]["id"] for e in s.events if isinstance(e.get("data"), dict) and e["data"].get("channel") == c and "id" in e["data"]] for c in H}
            T = [m["text"] for c in H for m in s.small[1].history(c)]
            print("acked", sum(p[2]["status"] == 201 for p in s.sent), "lost", len(lost), "twice", len(T) - len(set(T)), "stream = history", E == H,
                  "refused but saved", len(T) - sum(p[2]["status"] == 201 or p[2].get("code") == "unknown" for p in s.sent) > 0)
        except Exception as e: print("no history", repr(e))
        return [p for p in s.sent if p[2]["status"] != 201]
