"""A Site in which one bridge is in a network namespace of its own, behind a link whose rate can be capped."""
from site_ import *
import base64
noise = lambda n: base64.b32encode(os.urandom(n)).decode()[:n]
def sh(command): return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


class Far(Site):
    def __init__(self, far, *args, **named):
        self.far, ns = far, subprocess.Popen(["unshare", "-n", "sleep", "3000"])
        PROCS.append(ns)
        time.sleep(0.5)
        self.enter = f"nsenter -t {ns.pid} -n"
        sh(f"ip link add name va type veth peer name vb netns {ns.pid}; ip addr add 10.9.0.1/24 dev va; ip link set va up;"
           f"{self.enter} sh -c 'ip link set lo up; ip addr add 10.9.0.2/24 dev vb; ip link set vb up'")
        super().__init__(*args, **named)

    def host(self, name): return super().host(name).replace("127.0.0.1", "10.9.0.2" if name == self.far else "10.9.0.1")
    def carried(self): return int(sh("tc -s qdisc show dev va").split("Sent ")[1].split()[0])

    def rate(self, rate, queue="100ms"):
        tbf = f"root tbf rate {rate} burst 16k latency {queue}"
        sh(f"tc qdisc replace dev va {tbf}; {self.enter} tc qdisc replace dev vb {tbf}")

    def start(self, name, binary=None):
        if name == self.far:
            wrapper = self.root + "/far.sh"
            open(wrapper, "w").write(f'#!/bin/sh\nexec {self.enter} {binary or self.bin} "$@"\n')
            os.chmod(wrapper, 0o755)
            binary = wrapper
        super().start(name, binary)

    def peer(self, user, grant=()):
        p = Peer(self, user, 21500 + len(self.peers), [n for n in self.names if n != self.far], (), grant)
        p.args = [a.replace("bridge=127.0.0.1", "bridge=10.9.0.1") for a in p.args]
        self.peers.append(p)
        p.start()
        return p
