"""A TXN commits, and its node is then cut off. The copy that a client resends there must not be told that nothing happened."""
from scenes import *

c = Nodes(3, 1)
pay = ["TXN", "payment", "ADD", "alice", -30, "ADD", "bob", 30]
need(insist(0, *pay) == "COMMITTED", "the transfer")
cut([0], [1, 2]); time.sleep(6)
resend = Client(0).call(*pay)
finish(int(resend == "-TRYAGAIN"), "the resend of a committed TXN gets %r" % resend)
