"""Four nodes are founded from flags. A node that only coordinates is then added to the description of all, and they are restarted.
Nothing refuses that. Then one node dies, and should be replaced. With `control` the description stays as it was."""
from placement import *
c = Machines()
founded = c.description(2, range(4))
c.found(founded, *range(4))
def start(description, nodes):
    for n in nodes: c.node(n, *description, "--id", n, "--repair-after", 5)
    return c.answer(*nodes, limit=45)
need(start(founded, range(4)) and c.wait() and insist(0, "SET", "k", 1) == "OK", "the first start")
c.kill(*range(4))
if not (start(founded, range(4)) if "control" in sys.argv else start(c.description(2, range(4), [4]), range(5))):
    need(not all(map(c.alive, range(5))), "the second start")
    finish(0, "the changed description is refused")
c.wait(30)
c.kill(2); time.sleep(10)
repaired = c.wait(45, lambda s: all(x["state"] == "healthy" for x in s["shards"]))
split = change(0, "SPLIT", 0, limit=15)
say("epochs by node:", {n: ask(n, "NODE")["epoch"] for n in (0, 1, 3)})
finish(int(not repaired or split["result"] != "done"), "the dead node was %sreplaced; a split is %s" % ("" if repaired else "never ", split["result"]))
