"""Two nodes join after a backup, get most of a shard, and freeze. The backup is restored and recovered. A write that the two confirm as they wake must not be lost.

Arguments: [control]      (in the control the client writes through a restored node)
"""
from faults import *
c = Machines(); founders = [0, 1, 2]
description = c.description(1, founders); c.found(description, *founders)
def run(*nodes):
    for node in nodes: c.node(node, *description, "--id", node) if node in founders else c.join(node)
    need(c.answer(*nodes), "the start of nodes %s" % (nodes,))
run(*founders); need(insist(0, "SET", "k", "backup") == "OK", "the first write")
c.kill(*founders); c.back_up("b", *founders); run(*founders); run(3); run(4)
move(c, 0, 3, 4, 0)
need(insist(3, "SET", "k", "given up") == "OK", "the second write"); time.sleep(2)
pause(c, 3); pause(c, 4); c.erase(*founders)
for node in founders: sh("cp -a %s/b-%d %s" % (c.root, node, c.data(node)))
run(*founders); need(c.recover().returncode == 0, "recover")
cut([3, 4], founders)  # Without this, the write has to win a race of a second or two.
resume(c, 3); resume(c, 4)
reply = insist(0 if mode("bug") == "control" else 3, "SET", "k", "late", limit=10)
heal(); time.sleep(5)
read = insist(0, "GET", "k")
need(not unsure(read), "the read")
finish(int(reply == "OK" and read != "late"), "the write was answered", reply, "and the key holds", read)
