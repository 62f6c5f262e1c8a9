"""`TXN id DEL stream ADDMIN bal -1 0` on an empty balance names op 0, but op 1 once that balance has been contended.
`control`: without the contention."""
import os, sys
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m -Xmx768m")
from cluster import *
c = Cluster(3, 4); c.wait(); k = Client(0); new = lambda: uuid.uuid4().hex
assert k.call("TXN", new(), "XADD", "lines", "", "x") == "COMMITTED"
probe = lambda: collections.Counter(k.call("TXN", new(), "DEL", "lines", "ADDMIN", "bal", -10**6, 0) for _ in range(20))
before = probe(); after = collections.Counter()
for _ in range(20):
    if "control" not in sys.argv:
        k.call("SET", "bal", 5); k.many([["TXN", new(), "ADDMIN", "bal", -1, 0, "ADD", "to%d" % n, 1] for n in range(40)])
    after += probe()
say("before:", dict(before), "after:", dict(after))
if set(after) != {"DECLINED 0"}: print("BUG: the decline names an op behind the first false one"); sys.exit(1)
print("ok")
