"""A cluster grew from one node. All are stopped, the founder loses its disk, and it is given --found again while the witness's share is not mounted."""
import shutil
from machines import Machines
from placement import PORT, finish, insist, need

c = Machines([0])
need(insist(0, "SET", "k", "saved") == "OK", "the write")
for node in (1, 2):
    c.node(node, "--join", "127.0.0.1:%d" % PORT, "--as", c.addresses(node))
    need(c.answer(node), "the join")
need(c.wait(60, lambda s: s["shards"][0]["state"] == "healthy" and len(s["shards"][0]["replicas"]) == 3), "three healthy replicas")
c.kill(0, 1, 2); shutil.rmtree(c.data(0)); c.unmount()
if not c.found(0, c.share + "/books"): finish(0, "the second --found was refused")
c.run(0)
read = insist(0, "GET", "k", limit=15)
finish(int(read is None), "node 0 read %r for a key that was saved" % (read,))
