"""Two nodes join after a backup, get most of a shard, and freeze. The backup is restored and recovered, and two new nodes get their ids. When the old two wake, they must not go on serving what was given up.

Arguments: [control]      (in the control no new nodes join)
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
if mode("bug") != "control": run(5); run(6)
need(insist(0, "SET", "k", "new") == "OK", "the last write")
resume(c, 3); resume(c, 4); time.sleep(10)
read = insist(3, "GET", "k", limit=15)
finish(int(read == "given up"), "the old node 3 reads", read)
