"""Node 2 is paused until it has been demoted. Node 1 dies, and node 2 wakes. Nodes 0 and 2 never restarted, and must serve.

Arguments: [control]      (in the control node 2 wakes first, and is promoted)
"""
from faults import *
c = Nodes(3, 1, "--no-balance")
need(insist(0, "SET", "k", "old") == "OK" and c.wait(60), "the first write")
pause(c, 2)
need(until(lambda: sum(marks(node).get("member demoted", 0) for node in (0, 1)) >= 2, 60), "the demotions")
need(insist(0, "SET", "k", "v") == "OK", "a write without node 2")
if mode("bug") == "control": resume(c, 2); need(c.wait(60), "the promotion")
c.kill(1); resume(c, 2)
served = until(lambda: Client(0).call("GET", "k") == "v", 30, 1)
finish(int(not served), "two of three replicas have run throughout, and", "serve" if served else "did not serve for 30 s")
