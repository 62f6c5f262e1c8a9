"""A throw-away cluster and a RESP client. The runner sets PROJECT and WORK, and gives each script namespaces of its own."""
import atexit, collections, hmac, json, os, random, shutil, signal, socket, subprocess, sys, tempfile, threading, time

PROJECT, PORT, T0 = os.path.abspath(os.environ["PROJECT"]), 7550, time.monotonic()
now = lambda: time.monotonic() - T0
sh = lambda line: subprocess.run(line, shell=True, check=True)

# Every node and verb of a script has one secret, which plain clients do not have.
SECRET, secret_file = os.urandom(32).hex().encode(), tempfile.NamedTemporaryFile(prefix="secret")
secret_file.write(SECRET); secret_file.flush()
os.environ["PIECEWISE_SECRET_FILE"] = secret_file.name


def say(*words): print("%6.1f" % now(), *words, flush=True)


def slot(key):
    if "{" in key and "}" in key: key = key[key.index("{") + 1:key.index("}")]
    import binascii
    return binascii.crc_hqx(key.encode(), 0) % 16384


def encode(*words):
    words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


class Client:
    """call() gives the reply as text (errors start with '-'), or '!down' (never sent) or '!lost' (no reply)."""
    def __init__(self, node, timeout=7): self.node, self.timeout, self.s = node, timeout, None

    def call(self, *words): return self.many([words])[0]

    def many(self, commands):
        try:
            if not self.s:
                self.s = socket.create_connection(("127.0.0.1", PORT + self.node), self.timeout)
                self.f = self.s.makefile("rb")
        except OSError:
            return ["!down"] * len(commands)
        try:
            self.s.sendall(b"".join(encode(*c) for c in commands))
            return [self.read() for _ in commands]
        except OSError:
            self.f.close(); self.s.close(); self.s = None
            return ["!lost"] * len(commands)

    def read(self):
        line = self.f.readline()
        if not line.endswith(b"\r\n"): raise OSError("closed")
        kind, rest = line[:1], line[1:-2].decode()
        if kind == b"$": return None if rest == "-1" else self.f.read(int(rest) + 2)[:-2].decode("latin1")
        if kind == b"*": return None if rest == "-1" else [self.read() for _ in range(int(rest))]
        return "-" + rest if kind == b"-" else rest


class Operator(Client):
    """A client that may change the cluster."""
    def many(self, commands):
        return super().many([["AUTH", "operator", hmac.new(SECRET, b"operator", "sha256").hexdigest()], *commands])[1:]


def unsure(reply): return isinstance(reply, str) and reply.startswith(("!", "-REFUSED", "-TRYAGAIN", "-INDOUBT"))


class Cluster:
    def __init__(self, nodes, shards, *flags, env=None):
        self.n, self.undo = nodes, []
        self.root = tempfile.mkdtemp(prefix="repro", dir=os.environ.get("WORK"))
        self.dir = self.root + "/c"
        atexit.register(self.close)
        assert self.verb("up", "--nodes", nodes, "--shards", shards, "--port", PORT, *flags, env=env).returncode == 0
        say("up:", nodes, "nodes,", shards, "shards", *flags)

    def begin(self, verb, *args, env=None):
        return subprocess.Popen([PROJECT + "/piecewise", verb, "--dir", self.dir, *map(str, args)], text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE, env={**os.environ, **(env or {})})

    def verb(self, verb, *args, env=None):
        p = self.begin(verb, *args, env=env)
        p.out, p.err = p.communicate()
        if p.returncode: say(verb, *args, "exited with", p.returncode, (p.out + p.err).strip()[-300:].replace(self.root, ""))
        return p

    def status(self): return json.loads(self.verb("status", "--json").out)

    def brief(self, s=None):
        s = s or self.status()
        return "nodes %s; shards %s; in_doubt %s; directory %s" % (
            " ".join(n["state"] for n in s["nodes"]), dict(collections.Counter(x["state"] for x in s["shards"])), s["in_doubt"], s["directory_leader"])

    def wait(self, limit=120, good=None):
        good = good or (lambda s: all(n["state"] == "up" for n in s["nodes"]) and all(x["state"] == "healthy" for x in s["shards"]))
        began = now()
        while not good(s := self.status()) and now() - began < limit: time.sleep(1)
        say("reached" if good(s) else "NOT reached", "after %.0f s:" % (now() - began), self.brief(s))
        return good(s)

    def data(self, node): return "%s/node-%d" % (self.dir, node)
    def pid(self, node): return int(open(self.data(node) + ".pid").read())
    def start(self, node, *flags, env=None): return self.verb("start", node, *flags, env=env)
    def log(self, node, lines=5): return "".join("        | " + l[:220].replace(self.root, "").rstrip() + "\n" for l in open(self.data(node) + ".log").readlines()[-lines:])
    def report(self, node): return json.loads(Client(node).call("PIECEWISE", "NODE"))

    def alive(self, node):
        try: return self.dir in open("/proc/%d/cmdline" % self.pid(node)).read()
        except OSError: return False

    def kill(self, *nodes):
        pids = [self.pid(n) for n in nodes if self.alive(n)]
        for pid in pids: os.kill(pid, 9)
        for pid in pids:
            for _ in range(1000):
                try:
                    if len(os.listdir("/proc/%d/task" % pid)) == 1 and "State:\tZ" in open("/proc/%d/status" % pid).read(): break
                except OSError: break
                time.sleep(.01)

    def rss(self, node):
        return next(int(l.split()[1]) >> 10 for l in open("/proc/%d/status" % self.pid(node)) if l.startswith("VmRSS")) if self.alive(node) else None

    def disk(self, node): return int(subprocess.run(["du", "-sm", self.data(node)], capture_output=True, text=True).stdout.split()[0])

    def remount(self, node, *mount):
        """Restarts a node with its folder on a file system of its own."""
        self.kill(node)
        os.rename(self.data(node), self.root + "/old"); os.mkdir(self.data(node))
        subprocess.run(["mount", *mount, self.data(node)], check=True)
        assert os.path.ismount(self.data(node))
        sh("cp -a %s/old/. %s && rm -rf %s/old" % (self.root, self.data(node), self.root))
        self.start(node); self.wait()

    def close(self):
        for step in self.undo: step()
        self.kill(*range(self.n))
        for node in range(self.n):
            if os.path.ismount(self.data(node)): subprocess.run(["umount", self.data(node)])
            if os.environ.get("KEEP_LOGS") and os.path.exists(self.data(node) + ".log"):
                os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True); shutil.copy(self.data(node) + ".log", os.environ["KEEP_LOGS"])
        shutil.rmtree(self.root)


def shard_of(status, key): return next(x for x in status["shards"] if any(a <= slot(key) <= b for a, b in x["slots"]))


def key_on(status, shard, prefix="k"): return next(k for i in range(10**6) if shard_of(status, k := prefix + str(i))["id"] == shard)
