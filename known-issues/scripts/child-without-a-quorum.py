"""A split begins while node 2 is briefly away, so the parent is on nodes 0, 1, 2 and the child on 0, 1 and a fourth node.

  after    just after the hand-over the fourth node dies and node 1 restarts. The parent keeps its quorum
  before   the same, during the copy. Then node 2 dies, and the parent needs a repair
  lost     just after the hand-over the child's three nodes are lost. The parent's replica on node 2 has every row
"""
from faults import *
how = mode("after")
c = Nodes(6, 1, "--no-balance", "--repair-after", 12, "--link-delay", 60000, "--suspect-after", 1000)
if how == "lost": move(c, -1, 4, 5, 2)
upper, lower = fill(0, tag_in(8192, 16383), 3000, 1000, 1000), fill(0, tag_in(0, 8191), 10, 10)
pause(c, 2); time.sleep(6)
threading.Thread(target=ask, args=(0, "CHANGE", 1, "SPLIT", 0), daemon=True).start()
child = until(lambda: hosts(0).get(1), 5)
resume(c, 2)
need(child and 2 not in child, "a child that avoids node 2")
fourth = max(child)
need(until(lambda: marked("began a copy", 0), 20, .05), "the copy begins")
if how == "before": time.sleep(2)
else:
    need(until(lambda: marked("gave slots up", 0), 60, .005), "the hand-over")
    time.sleep(.1 if how == "lost" else 0)
need(not marked("finished a split", 0), "the split is unfinished")
if how == "lost":
    c.erase(*child)
    codes = [c.recover("--lost", ",".join(map(str, child)), timeout="40s").returncode for _ in range(2)]
    reply = insist(2, "GET", upper[0], limit=6)
    c.show(c.verb("status"))
    if unsure(reply): finish(1, "recover exited with %s; shard 0 is %s; a key of its upper half gets %r" % (codes, shard(c)["state"], reply))
    lost = missing(2, upper + lower)
    finish(int(lost > 0), "recover exited with %s, and %d acknowledged keys are gone" % (codes, lost))
c.kill(fourth, 1); c.spawn(1)
need(until(lambda: c.status()["nodes"][1]["state"] != "down" and log_groups(1)[0]["trusted"], 60), "node 1 counts for the parent again")
if how == "before": c.kill(2)
time.sleep(45)
reply, seen = insist(0, "GET", upper[0], limit=6), c.status()
c.show(c.verb("status"))
parent = seen["shards"][0]
told = any(x["state"] == "unavailable" or x.get("diagnosis") for x in seen["shards"])
say("hosts", hosts(0), "; a lower key:", insist(0, "GET", lower[0], limit=6))
if how == "before":
    finish(int(2 in parent["replicas"]), "45 s after node 2 died (repair after 12 s) shard 0 is %s on %s" % (parent["state"], parent["replicas"]))
code = c.recover("--lost", fourth).returncode
lost = missing(0, upper + lower)
finish(int(unsure(reply) and not told or lost > 0), "45 s after the faults an upper key got %r, while status had the shards %s, %s a diagnosis; recover exited with %d and %d keys were gone"
       % (reply[:30], [x["state"] for x in seen["shards"]], "with" if told else "without", code, lost))
