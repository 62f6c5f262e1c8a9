"""A node dies. The disk of the spare that gets its replica becomes nearly full during the copy. Another spare has room, and the repair must go there.

Arguments: [control]      (in the control that disk is nearly full already when the node dies)
"""
from volumes import *

c = Volumes(5, 1, 900, "--repair-after", 5, "--no-balance")
members = shard(c)["replicas"]
need(0 in members, "a replica on node 0")
spares, dead = [node for node in range(5) if node not in members], max(members)
for i in range(200): need(insist(0, "SET", "doc:%d" % i, os.urandom(1_000_000)) == "OK", "a value")


def fill(node): sh("fallocate -l %dM '%s/table/stray'" % (c.free()[node] - 45, c.data(node)))


if CONTROL: fill(spares[0]); time.sleep(3)
before = c.free(); c.kill(dead)
if not CONTROL:
    need(growing := until(lambda: [node for node in spares if c.free()[node] < before[node] - 8], 60, .02), "the start of the copy")
    # The short pause only lets the node see it at once.
    pause(c, growing[0]); fill(growing[0]); time.sleep(.3); resume(c, growing[0])
repaired = until(lambda: dead not in shard(c)["replicas"], 60, 2)
say(c.brief(), "; free MiB", c.free())
if repaired: finish(0, "the shard was repaired")
finish(1, "after 60 s the shard still has two replicas, though one of nodes %s has room" % spares)
