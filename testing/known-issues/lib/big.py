"""What the scripts here add to cluster.py for clusters of dozens of small nodes."""
from cluster import *
import resource

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms128m -Xmx384m -Xmn48m -XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages")
os.environ.setdefault("PIECEWISE_JAVA_OPTIONS", "-Xmx1g -XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
os.environ.setdefault("GLIBC_TUNABLES", "glibc.malloc.hugetlb=0")


def end(code, line):
    print(line, flush=True)
    sys.exit(code)


class BigCluster(Cluster):
    """Each node takes about 240 MB. `gone` has the nodes that are meant to be down."""
    def __init__(self, nodes, shards, *flags):
        self.gone = set()
        try: super().__init__(nodes, shards, "--threads", 1, *flags)
        except AssertionError: end(2, "could not tell: up failed")
        proc = "/proc/%d/" % self.pid(0)
        self.command = open(proc + "cmdline").read().split("\0")[:-1]
        self.environment = dict(x.split("=", 1) for x in open(proc + "environ").read().split("\0") if x)

    def spawn(self, *nodes):
        """Starts nodes with the command line of `up`, side by side: `start` takes one at a time."""
        for node in nodes:
            words = [self.data(node) if w == self.data(0) else w for w in self.command]
            words[words.index("--id") + 1] = str(node)
            with open(self.data(node) + ".log", "a") as log, open(self.data(node) + ".pid", "w") as pid:
                print(subprocess.Popen(words, env=self.environment, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=log,
                                       stderr=log, start_new_session=True).pid, file=pid)

    def brief(self, s=None):
        s, tally = s or self.status(), lambda items: dict(collections.Counter(x["state"] for x in items))
        return "nodes %s; shards %s; directory %s" % (tally(s["nodes"]), tally(s["shards"]), s["directory_state"])

    def well(self, s):
        return (all(n["state"] == "up" or n["id"] in self.gone for n in s["nodes"])
                and all(x["state"] == "healthy" for x in s["shards"]) and s["directory_state"] == "healthy")

    def cut(self, side, others=None):
        hosts = lambda ids: "{" + ",".join("127.0.%d.%d" % (1 + i // 250, 1 + i % 250) for i in ids) + "}"
        a, b = hosts(side), hosts(others or [i for i in range(self.n) if i not in side])
        sh("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; "
           "add rule ip t c ip saddr %s ip daddr %s drop; add rule ip t c ip saddr %s ip daddr %s drop'" % (a, b, b, a))

    def mend(self): sh("nft delete table ip t")
