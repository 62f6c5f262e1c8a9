"""Nodes 0-2 found a cluster, and are replaced by three nodes that join. They are drained and removed, and later start on disks from
before the joins, cut off from all the real nodes. They must not answer with old data, nor confirm a write."""
from placement import *
old, new = [0, 1, 2], [3, 4, 5]
c = Machines()
description = c.description(1, old)
c.found(description, *old)
def start_old():
    for n in old: c.node(n, *description, "--id", n)
start_old(); need(c.answer(*old) and insist(0, "SET", "k", "old") == "OK", "the first start")
c.kill(*old); c.back_up("old", *old); start_old(); need(c.answer(*old), "the restart")
for n in new: c.join(n); need(c.answer(n), "the join")
c.contact = new[0]
for verb in ("DRAIN", "REMOVE"): need(all(change(3, verb, n)["result"] == "done" for n in old), verb)
need(c.wait(60, lambda s: s["shards"][0]["state"] == "healthy" and sorted(s["shards"][0]["replicas"]) == new), "three healthy replicas")
need(insist(3, "SET", "k", "new") == "OK", "the second write")
c.go_back("old", *old); cut(old, new); start_old(); c.answer(*old, limit=30)
read, written = insist(0, "GET", "k", limit=15), insist(0, "SET", "j", 1, limit=1)
real = insist(3, "MGET", "k", "j")
need(real[0] == "new", "a read through a real node")
finish(int(read == "old" or (written == "OK" and real[1] is None)), "node 0 read %r and answered a write with %r; the cluster has k=%r, j=%r" % (read, written, *real))
