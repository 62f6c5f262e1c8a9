"""A TXN commits, and its node is cut off. A proxy, or a library with no handshake, resends it there unseen. Its caller must not hear TRYAGAIN."""
from scenes import *

c = Nodes(3, 1)
pay = ["TXN", "payment", "ADD", "alice", -30, "ADD", "bob", 30]
need(insist(0, *pay) == "COMMITTED", "the transfer")
cut([0], [1, 2]); time.sleep(6)
resend = Client(0).call(*pay)
finish(int(resend == "-TRYAGAIN"), "the resend of a committed TXN gets %r" % resend)
