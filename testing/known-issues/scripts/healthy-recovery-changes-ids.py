"""recover is run on a healthy cluster. The child of the next split must get the id that it would have had.

Arguments: [control]      (the control does not run recover)
"""
from faults import *
c = Nodes(3, 2, "--no-balance")
if mode("bug") != "control": need(c.recover().returncode == 0, "recover")
need(change(0, "SPLIT", 0)["result"] == "done", "the split")
need(until(lambda: len(c.status()["shards"]) == 3, 10), "the child")
child = max(it["id"] for it in c.status()["shards"])
finish(int(child != 2), "the child is shard", child)
