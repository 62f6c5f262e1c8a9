"""A node that holds nothing dies, a move to it is asked for at once, and the shard's three nodes restart. The shard must serve again.

Arguments: [control]      (the control asks for no move)
"""
from faults import *
c = Nodes(4, 1, "--no-balance")
for group in (0, -1): move(c, group, 0, 1, 2)
need(insist(0, "SET", "k", "v") == "OK" and c.wait(60), "the first write"); time.sleep(2)
c.kill(3)
if mode("bug") != "control": need(change(0, "MOVE", 0, 0, 1, 3, limit=3)["result"] == "pending", "the move")
c.kill(0, 1, 2); c.spawn(0, 1, 2); need(c.answer(0, 1, 2), "the restart")
served = until(lambda: Client(0).call("GET", "k") == "v", 60, 1)
finish(int(not served), "all three replicas are up and intact, and", "serve" if served else "did not serve for 60 s")
