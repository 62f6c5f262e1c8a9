"""A cluster has no witness. Nodes 1 and 2 are cut off together, from the operator too, and keep their clients. `recover --lost 1,2` gives them up.
From then on they must confirm no write."""
from scenes import *
from machines import Machines


class Unwitnessed(Machines):
    def found(self, node, witness): return super().found(node, "none")


c = Unwitnessed((0, 1, 2))
need(c.wait(60) and insist(0, "SET", "k", "old") == "OK", "the first write")
cut([0], [1, 2])
sh("nft 'add table inet o; add chain inet o c { type filter hook input priority 0; }; "
   "add rule inet o c tcp dport { %d, %d } reject with tcp reset'" % (PORT + 1, PORT + 2))
time.sleep(5)
need(c.recover("--lost", "1,2").returncode == 0 and insist(0, "SET", "k", "new") == "OK", "recover, and a write after it")
sh("nft delete table inet o")
write = insist(1, "SET", "j", "confirmed", limit=15)
finish(int(write == "OK"), "a node that was given up answers a write with %r" % write)
