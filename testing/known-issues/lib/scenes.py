"""What the scripts about replication share: snapshots of disks, cuts, hanging system calls, and filler."""
import ctypes, sys
sys.dont_write_bytecode = True
from faults import *

# JVMs in different pid namespaces would share files in /tmp, and warn of that on standard output.
for options in ("PIECEWISE_NODE_OPTIONS", "PIECEWISE_JAVA_OPTIONS"): os.environ[options] += " -XX:-UsePerfData"
CONTROL = "control" in sys.argv
NEW_NETWORK_AND_MOUNTS = 0x40020000


def restart(c, *nodes):
    c.kill(*nodes); c.spawn(*nodes)
    need(c.answer(*nodes), "the restart of nodes %s" % (nodes,))


def explain(c):
    """Prints what status says of the groups that do not serve."""
    s = c.status()
    say(c.brief(s))
    for x in [x for x in s["shards"] if x["state"] == "unavailable"][:3]: say("shard", x["id"], x["replicas"], x.get("diagnosis"))
    if s.get("directory_state") == "unavailable": say("directory", s.get("directory_diagnosis"))


def cut(these, those):
    """Drops all packets between two sets of nodes. Clients still reach every node."""
    a, b = ("{ %s }" % ", ".join("127.0.1.%d" % (n + 1) for n in nodes) for nodes in (these, those))
    sh("nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; "
       "add rule inet t c ip saddr %s ip daddr %s drop; add rule inet t c ip saddr %s ip daddr %s drop'" % (a, b, b, a))


def freeze(c, *nodes):
    for n in nodes: pause(c, n)
    def stopped(n):
        tasks = "/proc/%d/task/" % c.pid(n)
        try: return all(open(tasks + t + "/stat").read().rsplit(")", 1)[1].split()[0] in "TZ" for t in os.listdir(tasks))
        except OSError: return False
    need(until(lambda: all(map(stopped, nodes)), 20, .002), "the pause")


def clone(folder, to):
    """What a snapshot of the whole disk keeps: every byte, and the inodes of the empty marker files."""
    def copy(a, b): os.link(a, b) if os.path.basename(a).startswith("place-") else shutil.copy2(a, b)
    shutil.copytree(folder, to, copy_function=copy)


def snapshot(c, *nodes):
    """Snapshots the disks of running nodes, all at one moment."""
    freeze(c, *nodes)
    for n in nodes:
        shutil.rmtree(c.data(n) + ".snapshot", ignore_errors=True); clone(c.data(n), c.data(n) + ".snapshot")
    for n in nodes: resume(c, n)


def go_back(c, *nodes):
    for n in nodes:
        shutil.rmtree(c.data(n)); os.rename(c.data(n) + ".snapshot", c.data(n))


def elsewhere(scene, folders):
    """Runs a scene at another site, which has a network of its own, and these folders at these paths. Returns whether the scene did."""
    if not (child := os.fork()):
        try:
            assert ctypes.CDLL(None).unshare(NEW_NETWORK_AND_MOUNTS) == 0
            sh("ip link set lo up && mount --make-rprivate /")
            for path, folder in folders.items(): sh("mount --bind %s %s" % (folder, path))
            os._exit(0 if scene() else 1)
        finally: os._exit(2)
    return os.waitpid(child, 0)[1] == 0
