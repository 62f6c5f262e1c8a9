"""Two machines are paused together, and their nodes are started elsewhere from copies of their folders. Later the first two wake,
cut off from the others. No disk is lost or goes back. Arguments: [control]   (the control replaces only node 0)"""
from verdict import *


def main():
    replaced = [0] if "control" in sys.argv else [0, 1]
    c = Cluster(3, 1, "--no-balance")
    need(c.wait(60, lambda s: s["shards"][0]["state"] == "healthy" and s["shards"][0]["leader"] == 0), "node 0 leading")
    need(Client(0).call("SET", "k", "old") == "OK", "the first write"); time.sleep(2)
    for n in replaced: os.kill(c.pid(n), signal.SIGSTOP)
    config = json.load(open(c.dir + "/cluster.json"))
    for n in replaced:
        shutil.copytree(c.data(n), "%s/copy-%d" % (c.root, n))
        config["nodes"][n].update(client="127.0.0.1:%d" % (PORT + 10 + n), peer="127.0.1.%d:%d" % (11 + n, PORT + 500))
    json.dump(config, open(c.root + "/moved.json", "w"))
    old, rest = "127.0.1.1-127.0.1.%d" % len(replaced), "127.0.1.%d-127.0.1.20" % (len(replaced) + 1)
    sh("nft 'add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c ip saddr %s ip daddr %s drop; add rule inet t c ip saddr %s ip daddr %s drop'" % (old, rest, rest, old))
    options = {"PIECEWISE_JAVA_OPTIONS": os.environ.get("PIECEWISE_NODE_OPTIONS", "")}
    for n in replaced:
        p = subprocess.Popen([PROJECT + "/piecewise", "node", "--config", c.root + "/moved.json", "--id", str(n), "--data", "%s/copy-%d" % (c.root, n)],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**os.environ, **options})
        c.undo.append(lambda p=p: (p.kill(), p.wait()))
    need(insist(Client(10), "SET", "k", "new", seconds=90) == "OK", "a write through the replacements")
    for n in replaced: os.kill(c.pid(n), signal.SIGCONT)
    read, commit = insist(Client(0), "GET", "k", seconds=20), insist(Client(0), "TXN", "t", "IFEQ", "k", "old", "SET", "j", 1, seconds=10)
    other = insist(Client(10), "TXN", "t", "IFEQ", "k", "old", "SET", "j", 1)
    return read == "old" or commit == "COMMITTED", "after SET k new was acknowledged, the woken node 0 read %r, and id t got %r there and %r at its replacement" % (read, commit, other)


judge(main)
