"""A cluster grew from one node. All are stopped, the founder loses its disk, and it is given --found again and started first."""
import shutil
from placement import *
c = Machines()
description = c.description(1, [0])
c.found(description, 0); c.node(0, *description, "--id", 0)
need(c.answer(0) and insist(0, "SET", "k", "saved") == "OK", "the first start")
for n in (1, 2): c.join(n); need(c.answer(n), "the join")
need(c.wait(60, lambda s: s["shards"][0]["state"] == "healthy" and len(s["shards"][0]["replicas"]) == 3), "three healthy replicas")
c.kill(0, 1, 2); shutil.rmtree(c.data(0))
c.found(description, 0); c.node(0, *description, "--id", 0)
serves = c.answer(0, limit=30)
read = insist(0, "GET", "k", limit=15) if serves else "nothing"
finish(int(read is None), "node 0 read %r for a key that was saved" % (read,))
