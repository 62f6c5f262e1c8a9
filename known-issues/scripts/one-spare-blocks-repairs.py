"""A new node reaches the directory's nodes but no others. Then an unrelated node dies, with sound spares for each shard.

Arguments: [control]      (the control cuts nothing)
"""
from big import *

c = BigCluster(12, 48, "--repair-after", 8)
if not c.wait(60, c.well): end(2, "could not tell: the new cluster did not become healthy")
if not sys.argv[1:]: c.cut([12], range(3, 12))
c.n += 1
if c.verb("add", 1).returncode: end(2, "could not tell: add failed")
time.sleep(15)
s = c.status()
say(c.brief(s), "; moving:", [(x["id"], x["replicas"]) for x in s["shards"] if x["state"] == "moving"])
victim = next(node for node in range(7, 12) if all(node not in x["replicas"] for x in s["shards"] if x["state"] == "moving"))
held = lambda s: [x for x in s["shards"] if victim in x["replicas"]]
say("node", victim, "dies for good; it holds", len(held(s)), "replicas")
c.gone.add(victim); c.kill(victim)
# Two repairs may be aimed at the new node before anyone can know that they will not end.
if c.wait(90, lambda s: len(held(s)) <= 2): end(0, "ok: the dead node's replicas were made elsewhere")
after = c.status()
say(held(after)[0])
if not sys.argv[1:]:
    c.mend(); say("the cut is mended"); c.wait(60, lambda s: not held(s))
end(1, "BUG: %d of %d shards were not repaired in 90 s, with a repair time of 8 s" % (len(held(after)), len(held(s))))
