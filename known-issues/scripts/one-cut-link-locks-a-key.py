"""While one link is cut, a key stays locked for every client, though both shards of its transaction serve and a third node reaches both.

Nodes 0 and 1 lose each other. One transfer is sent to node 0, between a shard that it leads and one that node 1 leads.
The control is a transfer between two other keys of the same shards, through node 2.
"""
from traffic import *
from cluster import sh

c = Cluster(3, 3)
c.wait(good=lambda s: all(x["state"] == "healthy" for x in s["shards"]) and {x["leader"] for x in s["shards"]} == {0, 1, 2}) or cannot_tell("the leaders are not spread")
status = c.status()
here, there = (next(x["id"] for x in status["shards"] if x["leader"] == node) for node in (0, 1))
a, b, other_a, other_b = (key_on(status, shard, prefix) for prefix in ("k", "o") for shard in (here, there))
client = Client(0, 20)
for _ in range(20): client.call("MSET", a, 100, b, 100)
sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
   " add rule inet cut in ip saddr 127.0.1.1 ip daddr 127.0.1.2 drop; add rule inet cut in ip saddr 127.0.1.2 ip daddr 127.0.1.1 drop'")
reply = client.call("TXN", "{%s}t" % a, "ADD", a, -1, "ADD", b, 1)
say("the transfer:", reply)
if reply.startswith("-TRYAGAIN"): cannot_tell("the transfer was refused before it began")

locked = probe(2, lambda n: ["GET", a], 30, pause=.5)
control = probe(2, lambda n: ["TXN", "c%d" % n, "ADD", other_a, -1, "ADD", other_b, 1], 3)
say("GET through node 2:", summary(locked))
say("other transfers between the same shards:", summary(control))
say(c.brief())
sh("nft delete table inet cut")
healed = probe(2, lambda n: ["GET", a], 4)
say("GET once the link is back:", summary(healed))
if not served(control) or not served(healed): cannot_tell("the control failed")
print("%s: %d of %d reads of the key were served in 30 s, while its shard committed other transfers" % ("OK" if served(locked) else "BUG", served(locked), len(locked)))
sys.exit(0 if served(locked) else 1)
