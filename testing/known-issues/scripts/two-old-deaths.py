"""Two of six machines died earlier, and their replicas were made elsewhere. Then three nodes restart together on intact disks.

Arguments: [control]      (the control loses one machine, not two)
"""
from big import *

c = BigCluster(6, 6, "--repair-after", 8)
if not c.wait(60, c.well): end(2, "could not tell: the new cluster did not become healthy")
for node in [3] if sys.argv[1:] else [3, 5]:
    say("node", node, "dies for good")
    c.gone.add(node); c.kill(node)
    if not c.wait(90, lambda s: c.well(s) and all(node not in x["replicas"] for x in s["shards"])): end(2, "could not tell: no repair")
s = c.status()
shard = next(x for x in s["shards"] if x["replicas"] == s["directory_replicas"])
key = key_on(s, shard["id"])
if Client(4).call("SET", key, "saved") != "OK": end(2, "could not tell: the write failed")
say("nodes", shard["replicas"], "restart together; they hold the directory and shard", shard["id"])
c.kill(*shard["replicas"]); c.spawn(*shard["replicas"])
if c.wait(60, c.well) and Client(4).call("GET", key) == "saved": end(0, "ok: the cluster healed by itself")
s = c.status()
if not all(c.alive(node) for node in shard["replicas"]): end(2, "could not tell: a node did not start")
say("GET:", Client(4).call("GET", key)); say(s.get("directory_diagnosis"))
c.verb("drain", 3, "--timeout", "10s")
end(1, "BUG: with every replica running on an intact disk, the directory is %s and %d shards are unavailable after 60 s"
    % (s["directory_state"], sum(x["state"] == "unavailable" for x in s["shards"])))
