"""While one node's clock is two seconds off, a key that is being credited cannot be written or read in a snapshot, even through the other nodes.

Transfers credit one account at a modest rate. A single client of node 0, whose clock is right, asks for that account again and again.
The control is the same load with every clock right.
"""
from traffic import *
import itertools

c = Cluster(3, 4, "--sync-delay", 5000, "--link-delay", 500)
c.wait() or cannot_tell("the cluster did not become healthy")
status, ids = c.status(), itertools.count()
hot, others = key_on(status, 0, "hot"), [k for i in range(2000) if shard_of(status, k := "o%d" % i)["id"] != 0]
PROBES = {"SET": lambda n: ["SET", hot, 0], "MGET": lambda n: ["MGET", hot, others[0]]}


def phase(label, rates, probes):
    """Returns the share of each probe's requests that were served."""
    pay = lambda n: ["TXN", "t%d" % next(ids), "ADD", hot, 1, "ADD", random.choice(others), -1]
    streams, shares = [Stream(node, rate, pay) for node, rate in rates.items()], {}
    time.sleep(5)
    began = now()
    for name in probes:
        seen = probe(0, PROBES[name], 10)
        shares[name] = served(seen) / len(seen)
        say("%s: %s through node 0: %s" % (label, name, summary(seen)))
    for stream in streams: stream.stop()
    say("%s: the transfers meanwhile: %s" % (label, summary([r for stream in streams for r in stream.replies], began)))
    time.sleep(2)
    return shares


def restart_node_2(offset):
    c.kill(2)
    c.start(2, env=clock_off_by(offset))
    c.wait() or cannot_tell("node 2 did not come back")


phase("warming up", {0: 150, 1: 150, 2: 150}, [])
control = phase("clocks right", {2: 400}, PROBES)
if min(control.values()) < .9: cannot_tell("this machine does not carry the load even with right clocks")
restart_node_2(-2)
behind = phase("node 2 is 2 s behind", {2: 400}, PROBES)
restart_node_2(+2)
ahead = phase("node 2 is 2 s ahead", {1: 400, 2: 50}, ["SET"])
worst = min(*behind.values(), *ahead.values())
shown = lambda shares: ", ".join("%s %.0f%%" % (name, 100 * share) for name, share in shares.items())
print("%s: served with right clocks: %s; with one behind: %s; with one ahead: %s" % ("BUG" if worst < .5 else "OK", shown(control), shown(behind), shown(ahead)))
sys.exit(1 if worst < .5 else 0)
