"""Real bridges and peers, each in a network namespace of its own, joined by a router that can cut links."""
import ctypes, http.client, json, os, shutil, signal, socket, subprocess as sp, sys, tempfile, threading, time, traceback, urllib.request

HERE = os.path.dirname(os.path.abspath(__file__))
TOKEN = "0123456789abcdef0123456789abcdef"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def isolate():
    """Starts this program again in new network and pid namespaces, so that nothing outlives it."""
    if not os.environ.get("ISOLATED"):
        os.environ["ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-p", "-f", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def sh(*argv, **more):
    return sp.run([str(a) for a in argv], check=True, capture_output=True, text=True, **more).stdout.strip()


def build(checkout, out, go=None, ts=False):
    """Builds shardline, the Go program in the folder `go`, and the TypeScript client. The checkout is not changed."""
    os.makedirs(out, exist_ok=True)
    sh("go", "build", "-o", f"{out}/shardline", "./cmd/shardline", cwd=checkout)
    if go:
        module = f"{out}/module"
        shutil.copytree(go, module, dirs_exist_ok=True)
        text = open(f"{checkout}/go.mod").read().replace("module github.com/shardline/shardline", "module worker", 1)
        open(f"{module}/go.mod", "w").write(f"{text}\nrequire github.com/shardline/shardline v0.0.0\nreplace github.com/shardline/shardline => {checkout}\n")
        shutil.copy(f"{checkout}/go.sum", module)
        sh("go", "build", "-mod=mod", "-o", f"{out}/worker", ".", cwd=module)
    if ts and not os.path.exists(f"{out}/js/dist"):
        shutil.copytree(f"{checkout}/sdk/js", f"{out}/js", dirs_exist_ok=True, symlinks=True, ignore=lambda d, _: ["node_modules", "dist"] if d.endswith("sdk/js") else [])
        sh("npm", "ci", cwd=f"{out}/js")
        sh("npm", "run", "build", cwd=f"{out}/js")


class Node:
    def __init__(self, net, name):
        self.net, self.name, self.process, self.argv = net, name, None, None
        number = len(net.nodes) + 1
        net.nodes[name], self.ip, self.dir = self, f"10.77.{number}.2", f"{net.run}/{name}"
        self.holder = sp.Popen(["unshare", "-n", "sleep", "7200"])
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        sh("ip", "-b", "-", input=f"link add v{number} type veth peer name e netns {self.holder.pid}\naddr add 10.77.{number}.1/24 dev v{number}\nlink set v{number} up\n")
        sh(*self.enter, "ip", "-b", "-", input=f"link set lo up\naddr add {self.ip}/24 dev e\nlink set e up\nroute add 10.77.0.0/16 via 10.77.{number}.1\n")

    def spawn(self, argv, log=None, **more):
        log = open(f"{self.net.run}/logs/{log or self.name}.log", "a")
        return sp.Popen(self.enter + [str(a) for a in argv], **{"stdout": log, "stderr": log, **more})

    def start(self):
        self.process = self.spawn(self.argv() if callable(self.argv) else self.argv)

    def signal(self, number):
        self.process.send_signal(number)

    def kill(self, number=9):
        process, self.process = self.process, None
        process.send_signal(number)
        process.wait()

    def http(self, method, path, body=None, headers={}, timeout=30):
        """A request to this peer's API, which listens inside its namespace."""
        made = []

        def make():
            with open(f"/proc/{self.holder.pid}/ns/net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            made.append(socket.socket())

        thread = threading.Thread(target=make)
        thread.start(), thread.join()
        connection = http.client.HTTPConnection("127.0.0.1", 22410)
        connection.sock = made[0]
        connection.sock.settimeout(timeout)
        connection.sock.connect(("127.0.0.1", 22410))
        connection.request(method, path, body, {"Authorization": f"Bearer {TOKEN}", "Connection": "close", **headers})
        return connection.getresponse()

    def post(self, channel, text, key=None):
        answer = self.http("POST", f"/v1/messages?channel={channel}", text, {"Idempotency-Key": key} if key else {})
        return {**json.load(answer), "status": answer.status}

    def history(self, channel):
        *messages, end = [json.loads(line) for line in self.http("GET", f"/v1/messages?channel={channel}")]
        assert end.get("end"), end
        return messages

    def events(self, query, headers={}):
        """Returns a list that grows by a dict for each event of the stream."""
        answer, events = self.http("GET", f"/v1/events?{query}", headers=headers, timeout=200), []
        assert answer.status == 200, answer.read()

        def read(event):
            for line in answer:
                name, _, value = line.decode().rstrip("\n").partition(": ")
                if name in ("event", "id", "data"):
                    event[name] = json.loads(value) if name == "data" else value
                elif event:
                    events.append(event)
                    event = {}

        threading.Thread(target=read, args=({},), daemon=True).start()
        return events

    def up(self):
        """Starts a peer, and returns its status once it is connected."""
        self.start()
        for _ in range(1500):
            try:
                if (status := json.load(self.http("GET", "/v1/status"))).get("state") == "connected":
                    return status
            except OSError:
                pass
            time.sleep(0.02)
        raise TimeoutError(f"{self.name} did not connect")

    def admin(self, path):
        try:
            return OPENER.open(f"http://{self.ip}:22401{path}", timeout=1).read().decode()
        except OSError:
            return None

    def ready(self, seconds=60):
        end = time.time() + seconds
        while self.admin("/readyz") is None:
            if time.time() > end:
                return False
            time.sleep(0.1)
        return True


class Net:
    def __init__(self, bins, run, bridges=3, shards=2, flags=()):
        self.bin, self.run, self.nodes, self.cuts, self.lock = f"{bins}/shardline", run, {}, {}, threading.Lock()
        os.makedirs(f"{run}/logs")
        sh("ip", "link", "set", "lo", "up")
        open("/proc/sys/net/ipv4/ip_forward", "w").write("1")  # of this private namespace
        open(f"{run}/token", "w").write(TOKEN)
        self.bridges = [Node(self, f"b{i}") for i in range(bridges)]
        with open(f"{run}/hosts.txt", "w") as hosts:
            for b in self.bridges:
                os.makedirs(b.dir)
                print(b.name, f"{b.ip}:22400", sh(self.bin, "key", f"{b.dir}/key.pem"), f"zone={b.name}", f"web=ws://{b.ip}:22402", file=hosts)
        self.key = self.cli("network", "create", f"{run}/hosts.txt", "--shards", shards, "--dial-range", "10.77.0.0/16", "--shard-peers", 500, *flags).splitlines()[0].split()[-1]
        for b in self.bridges:
            shutil.copy(f"{run}/net/network.map", b.dir)
            b.argv = [self.bin, "bridge", "--key", f"{b.dir}/key.pem", "--map", f"{b.dir}/network.map", "--dir", f"{b.dir}/data", "--admin", f"{b.ip}:22401", "--web", f"{b.ip}:22402"]
            b.start()
        self.cli("network", "check", "--wait", "1m")
        self.addresses = [f"{b.ip}:22400" for b in self.bridges]

    def shards(self):
        """Each shard's seats, as nodes. The first leads while it is fit."""
        rows = [line.replace(",", " ").split() for line in self.cli("network", "show").splitlines()]
        return [[self.nodes[w] for w in row if w in self.nodes] for row in rows if row and row[0].isdigit()]

    def cli(self, *argv):
        return sh(self.bin, *argv, "--dir", f"{self.run}/net")

    def peer(self, name, user, *flags, relay=False):
        """A `shardline peer`, not yet started, with its API at 127.0.0.1:22410 of its own namespace."""
        p = Node(self, name)
        os.makedirs(p.dir)
        open(f"{p.dir}/grant", "w").write(self.cli("grant", user, "--identity", sh(self.bin, "key", f"{p.dir}/identity.pem"), "--read", "*", "--post", "*", "--tail"))
        p.argv = [self.bin, "peer", "--network", self.key, "--bridge", ",".join(self.addresses), "--dir", p.dir, "--grant", f"{p.dir}/grant",
                  "--api", "127.0.0.1:22410", "--token-file", f"{self.run}/token", *flags] + (["--listen", f"{p.ip}:22411"] if relay else [])
        return p

    def cut(self, name, pairs=None, how="drop"):
        """Applies `how` to packets from a to b, for each (a, b). Without pairs, heals the cut of that name."""
        with self.lock:
            self.cuts[name] = [f"ip saddr {a.ip} ip daddr {b.ip} {how}" for a, b in pairs or []]
            rules = "\n".join(r for cut in self.cuts.values() for r in cut)
            sh("nft", "-f", "-", input=f"table ip cuts\ndelete table ip cuts\ntable ip cuts {{\nchain f {{\ntype filter hook forward priority 0;\n{rules}\n}}\n}}\n")

    def close(self):
        for node in self.nodes.values():
            for process in (node.process, node.holder):
                if process:
                    process.kill()


def shard_of(id):
    return int(id.translate(str.maketrans("0123456789ABCDEFGHJKMNPQRSTVWXYZ", "0123456789abcdefghijklmnopqrstuv")), 32) >> 52 & 0xFFF


def find(test, **what):
    """Runs test(bins, folder, control), which returns what is wrong or nothing, and exits 1, 0 or 2."""
    if not os.environ.get("ISOLATED"):
        with tempfile.TemporaryDirectory() as folder:
            try:
                build(os.getcwd(), os.environ.get("BINS", folder), **what)
            except sp.CalledProcessError as error:
                print(error.stderr, "COULD NOT RUN: the build failed")
                sys.exit(2)
            code = sp.run(["timeout", "-s", "KILL", "200", "unshare", "-n", "-p", "-f", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv], env={**os.environ, "ISOLATED": folder}).returncode
        if code not in (0, 10):
            print("COULD NOT RUN")
        sys.exit({0: 0, 10: 1}.get(code, 2))
    folder = os.environ["ISOLATED"]
    try:
        wrong = test(os.environ.get("BINS", folder), f"{folder}/run", "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        os._exit(2)
    print(f"BUG: {wrong}" if wrong else "HOLDS", flush=True)
    os._exit(10 if wrong else 0)
