"""The cluster grows by `node --join`, and folders from before that come back.

  three    nodes 0-2 were drained and removed, and come back on old disks. No packet is dropped, and the real nodes run throughout
  one      the cluster was founded on node 0 alone and now has three replicas of everything. ONE current member gets an old disk,
           and is the first to start after a power cut
"""
from placement import *
mode = (sys.argv + ["one"])[1]
old = [0] if mode == "one" else [0, 1, 2]
new = [1, 2] if mode == "one" else [3, 4, 5]
c = Machines()
description = c.description(1, old)
c.found(description, *old)
def start_old():
    for n in old: c.node(n, *description, "--id", n)
start_old(); need(c.answer(*old) and insist(0, "SET", "k", "old") == "OK", "the first start")
c.kill(*old); c.back_up("old", *old); start_old(); need(c.answer(*old), "the restart")
for n in new: c.join(n); need(c.answer(n), "the join")
c.contact = new[0]
if mode == "three":
    for verb in ("DRAIN", "REMOVE"): need(all(change(3, verb, n)["result"] == "done" for n in old), verb)
need(c.wait(60, lambda s: all(n["state"] == "up" for n in s["nodes"]) and s["directory_state"] == "healthy" and len(s["directory_replicas"]) == 3
            and s["shards"][0]["state"] == "healthy" and len(s["shards"][0]["replicas"]) == 3), "three healthy replicas")
need(insist(new[0], "SET", "k", "new") == "OK", "the second write")
if mode == "one": c.kill(*old, *new)
c.go_back("old", *old); start_old(); c.answer(*old, limit=30)
read, written = insist(0, "GET", "k", limit=15), insist(0, "SET", "j", 1, limit=1)
say("through node 0: GET k ->", read, "; SET j 1 ->", written)
if mode == "one":
    for n in new: c.join(n)
    need(c.answer(*new), "the start of the others"); c.wait(30)
k, j = insist(new[0], "MGET", "k", "j")
dead = [n for n in (old + new if mode == "one" else new) if not c.alive(n)]
finish(int(read == "old" or (written == "OK" and j is None) or k != "new"), "node 0 read %r and answered a write with %r; the cluster has k=%r, j=%r; dead nodes: %s" % (read, written, k, j, dead))
