"""What the scripts about placement add to cluster.py."""
import os, sys, traceback
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms192m -Xmx512m -Xmn48m -XX:TieredStopAtLevel=1")
os.environ.setdefault("PIECEWISE_JAVA_OPTIONS", "-Xms192m -Xmx512m -Xmn48m -XX:TieredStopAtLevel=1")
from cluster import *


def finish(code, *words):
    print({0: "PASS:", 1: "BUG:"}.get(code, "CANNOT TELL:"), *words, flush=True)
    sys.exit(code)


def crashed(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print("CANNOT TELL: the script failed:", repr(error), flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = crashed


def need(condition, what):
    if not condition: finish(2, "set-up failed:", what)


def until(condition, limit, pause=.2):
    began = now()
    while not (result := condition()) and now() - began < limit: time.sleep(pause)
    return result


def insist(node, *words, limit=30):
    """The first definite reply, or else the last one."""
    began = now()
    while unsure(reply := Client(node).call(*words)) and now() - began < limit: time.sleep(.2)
    return reply


def missing(node, keys):
    """How many of the keys are absent."""
    pages = [insist(node, "MGET", *keys[i:i + 500]) for i in range(0, len(keys), 500)]
    need(all(isinstance(page, list) for page in pages), "reading the keys back")
    return sum(page.count(None) for page in pages)


def ask(node, *words):
    reply = Operator(node, 3).call("PIECEWISE", *words)
    return json.loads(reply) if reply.startswith("{") else None


def change(node, *words, limit=60, id=None):
    """What the verbs split, move and drain send, without the start of a JVM."""
    id, began = id or random.getrandbits(62), now()
    while ((ruling := ask(node, "CHANGE", id, *words)) or {"result": "pending"})["result"] == "pending" and now() - began < limit: time.sleep(.05)
    return ruling or {"result": "pending"}


def cut(these, those):
    """Drops all packets between two sets of nodes. Clients still reach every node."""
    a, b = ("{ %s }" % ", ".join("127.0.1.%d" % (n + 1) for n in nodes) for nodes in (these, those))
    sh("nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; "
       "add rule inet t c ip saddr %s ip daddr %s drop; add rule inet t c ip saddr %s ip daddr %s drop'" % (a, b, b, a))


def heal(): sh("nft 'add table inet t; delete table inet t'")


class Nodes(Cluster):
    def back_up(self, name, *nodes):
        """The nodes must be stopped."""
        for node in nodes: sh("cp -a %s %s/%s-%d" % (self.data(node), self.root, name, node))

    def go_back(self, name, *nodes):
        """In place, as from a snapshot of the disk: the marker that would show a copy stays as it is."""
        self.kill(*nodes)
        for node in nodes:
            sh("find %s -mindepth 1 -maxdepth 1 ! -name 'place-*' -exec rm -r {} +" % self.data(node))
            sh("find %s/%s-%d -mindepth 1 -maxdepth 1 ! -name 'place-*' -exec cp -a -t %s {} +" % (self.root, name, node, self.data(node)))

    def erase(self, *nodes):
        self.kill(*nodes)
        for node in nodes: shutil.rmtree(self.data(node))

    def spawn(self, *nodes):
        """Starts nodes of the local cluster side by side, and does not wait for them."""
        for node in nodes: self.node(node, "--config", self.dir + "/cluster.json", "--id", node)

    def node(self, node, *flags):
        p = subprocess.Popen([PROJECT + "/piecewise", "node", "--data", self.data(node), *map(str, flags)], stdin=subprocess.DEVNULL,
                             stdout=open(self.data(node) + ".log", "a"), stderr=subprocess.STDOUT)
        open(self.data(node) + ".pid", "w").write("%d\n" % p.pid)
        self.n = max(self.n, node + 1)
        return p

    def alive(self, node):
        try: return self.dir in open("/proc/%d/cmdline" % self.pid(node)).read()
        except (OSError, ValueError): return False

    def answer(self, *nodes, limit=60): return until(lambda: all(ask(n, "NODE") for n in nodes), limit)

    def show(self, p): print("".join("        > " + l[:240].replace(self.root, "") + "\n" for l in (p.out + p.err).splitlines()[:14]), end="", flush=True)

    def recover(self, *flags, timeout="90s"):
        p = self.verb("recover", *flags, "--accept-data-loss", "--timeout", timeout)
        self.show(p)
        return p


class Machines(Nodes):
    """Nodes that are run as on several machines: from a description, with --found and --join."""
    def __init__(self):
        self.n, self.undo, self.contact = 0, [], 0
        self.root = tempfile.mkdtemp(prefix="repro", dir=os.environ.get("WORK"))
        self.dir = self.root + "/c"
        os.mkdir(self.dir)
        atexit.register(self.close)

    @staticmethod
    def addresses(node): return "127.0.0.1:%d,127.0.1.%d:%d" % (PORT + node, node + 1, PORT + 500)

    def description(self, shards, members, coordinators=()):
        return ["--cluster", "books", "--shards", shards] + [w for n in members for w in ("--member", self.addresses(n))] + [
            w for n in coordinators for w in ("--coordinator", self.addresses(n))]

    def found(self, description, *nodes):
        need(not any(p.wait() for p in [self.node(n, *description, "--id", n, "--found", "--witness", self.dir + "/witness") for n in nodes]), "--found")

    def join(self, node, *flags): return self.node(node, "--join", "127.0.0.1:%d" % (PORT + self.contact), "--as", self.addresses(node), *flags)

    def begin(self, verb, *args, env=None):
        return subprocess.Popen([PROJECT + "/piecewise", verb, "--connect", "127.0.0.1:%d" % (PORT + self.contact), *map(str, args)], text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE, env={**os.environ, **(env or {})})
