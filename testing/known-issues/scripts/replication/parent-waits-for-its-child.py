"""A shard on nodes 0, 1 and 2 is split while node 2 is away, so its child is on 0, 1 and 3. In mid-copy node 3 dies, and so does node 1,
which the parent demotes. Nodes 0 and 2 then restart. They are the parent's only voters, it has all its slots, and it must serve.

Arguments: [control]      (the control asks for no split)
"""
from faults import *
c = Nodes(4, 1, "--no-balance", "--repair-after", 3600)
def demotions(): return sum(marks(node).get("member demoted", 0) for node in (0, 2))
def children(): return ask(0, "CHART")["children"]
for group in (0, -1): move(c, group, 0, 1, 2)
need(insist(0, "SET", "b", "v") == "OK" and c.wait(60), "the first write")
for key in range(400): need(insist(0, "SET", "{a}%d" % key, "x" * 250_000) == "OK", "a copy that takes seconds")
pause(c, 2); time.sleep(7)
if mode("bug") != "control":
    change(0, "SPLIT", 0, limit=0)
    need(until(children, 30, .01) and sorted(children()[0]["replicas"]) == [0, 1, 3], "a child on nodes 0, 1 and 3")
c.kill(1, 3); resume(c, 2)
need(until(lambda: demotions() >= 2, 60) and insist(0, "SET", "b", "v") == "OK", "a parent that serves without node 1")
c.kill(0, 2); c.spawn(0, 2); need(c.answer(0, 2), "the restart")
served = until(lambda: Client(0).call("GET", "b") == "v", 30, 1)
finish(int(not served), "both voters of the parent are up and intact, and", "serve" if served else "did not serve for 30 s")
