"""A shard on nodes 0, 1 and 2 is moved to 2, 3 and 4. Both newcomers catch up, and the topology records the order. But node 2 has died, so the order
is not given. The newcomers die too, and nodes 0, 1 and 2 restart. They are the shard's only voters, and it must serve.

Arguments: [control]      (in the control the newcomers die before they catch up)
"""
from faults import *
c = Nodes(5, 1, "--no-balance", "--repair-after", 3600)
def learners(node): return [joiner.get("learner", False) for joiner in ask(node, "CHART")["guests"]]
for group in (0, -1): move(c, group, 0, 1, 2)
need(insist(0, "SET", "k", "v") == "OK" and c.wait(60), "the first write")
pause(c, 4)
change(0, "MOVE", 0, 2, 3, 4, limit=0)
need(until(lambda: learners(2) == [True, True], 30, .02), "the first stage")
time.sleep(1.5)  # The copy begins only once node 2 has reported that it knows of the move.
c.kill(2)
if mode("bug") != "control":
    resume(c, 4)
    need(until(lambda: learners(0) == [False, False], 30, .02), "the second stage")
c.kill(0, 1, 3, 4); c.spawn(0, 1, 2); need(c.answer(0, 1, 2), "the restart")
served = until(lambda: Client(0).call("GET", "k") == "v", 30, 1)
if not served:
    c.spawn(3, 4)
    need(insist(0, "GET", "k", limit=60) == "v", "a shard that waits only for the newcomers")
finish(int(not served), "all three voters are up and intact, and", "serve" if served else "did not serve for 30 s, until the newcomers returned")
