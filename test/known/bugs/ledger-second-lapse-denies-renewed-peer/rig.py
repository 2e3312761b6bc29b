"""Three bridges and some peers on loopback, at ephemeral ports. Every node is the checkout's own program."""
import json, os, shutil, socket, subprocess as sp, sys, tempfile, time, traceback, urllib.request, urllib.error

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
sh = lambda *argv: sp.run(["timeout", "90", *map(str, argv)], check=True, capture_output=True, text=True).stdout.strip()


def port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{s.getsockname()[1]}"


class Net:
    def __init__(self, root):
        self.root, self.bin, self.running, self.names = root, f"{root}/shardline", {}, ["b0", "b1", "b2"]
        sp.run(["go", "build", "-o", self.bin, "./cmd/shardline"], check=True)

    def create(self, shards):
        self.address, self.admin = {b: port() for b in self.names}, {b: port() for b in self.names}
        with open(f"{self.root}/hosts", "w") as hosts:
            for b in self.names:
                os.makedirs(f"{self.root}/{b}")
                print(b, self.address[b], sh(self.bin, "key", f"{self.root}/{b}/key.pem"), f"zone={b}", file=hosts)
        self.key = self.cli("network", "create", f"{self.root}/hosts", "--shards", shards, "--shard-peers", 500, "--dial-range", "127.0.0.0/8").splitlines()[0].split()[-1]
        for b in self.names:
            self.start(b)
        self.cli("network", "check", "--wait", "1m")

    def cli(self, *argv):
        return sh(self.bin, *argv, "--dir", f"{self.root}/net")

    def spawn(self, name, *argv):
        self.running[name] = sp.Popen([self.bin, *argv], stdout=sp.DEVNULL, stderr=open(f"{self.root}/{name}.log", "a"))

    def start(self, b):
        d = f"{self.root}/{b}"
        shutil.copy(f"{self.root}/net/network.map", d)
        self.spawn(b, "bridge", "--key", f"{d}/key.pem", "--map", f"{d}/network.map", "--dir", f"{d}/data", "--admin", self.admin[b])

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
            self.running.pop(name).wait()

    def peer(self, user):
        d = f"{self.root}/{user}"
        os.makedirs(d)
        open(f"{d}/grant", "w").write(self.cli("grant", user, "--identity", sh(self.bin, "key", f"{d}/identity.pem"), "--read", "*", "--post", "*", "--tail"))
        self.spawn(user, "peer", "--network", self.key, "--bridge", ",".join(self.address.values()), "--dir", d, "--grant", f"{d}/grant")
        for _ in range(300):
            if os.path.exists(f"{d}/api.json"):
                return d
            time.sleep(0.1)
        raise TimeoutError(user)

    def send(self, peer, channel, text):
        return json.loads(sh(self.bin, "send", channel, text, "--json", "--peer", peer))

    def get(self, peer, path, timeout=20):
        api = json.load(open(f"{peer}/api.json"))
        return OPENER.open(urllib.request.Request(api["api"] + path, headers={"Authorization": "Bearer " + api["token"]}), timeout=timeout)

    def history(self, peer, query):
        return [json.loads(line) for line in self.get(peer, f"/v1/messages?{query}")]

    def events(self, peer, query):
        """Yields (kind, data) until the stream has been silent for 3 s."""
        try:
            for line in self.get(peer, f"/v1/events?{query}", 3):
                name, _, value = line.decode().strip().partition(": ")
                if name == "event":
                    kind = value
                elif name == "data":
                    yield kind, json.loads(value)
        except TimeoutError:
            pass


def main(test):
    with tempfile.TemporaryDirectory() as root:
        net = None
        try:
            wrong = test(net := Net(root), "--control" in sys.argv)
            print(f"BUG: {wrong}" if wrong else "HOLDS")
            code = 1 if wrong else 0
        except Exception as error:
            traceback.print_exc()
            print(getattr(error, "stderr", ""), "COULD NOT RUN")
            code = 2
        finally:
            net and net.kill(*list(net.running))
    sys.exit(code)
