"""P161: no command is refused for its pipeline's length.

There is no fault. A client with no name and no timer opens with PING, and then loads in bulk. In the control it opens with a read."""
from faults import *

c = Cluster(3, 1, "--sync-delay", 4000)
need(c.wait(60), "a healthy cluster")
need(insist(0, "SET", "warm", 1) == "OK", "a write")
client = Client(0, 60)
client.call(*(["GET", "warm"] if mode("") == "control" else ["PING"]))
refused = sum(map(unsure, client.many([["MSETNX", "k%d" % i, 1] for i in range(1000)])))
finish(1 if refused else 0, "%d of 1,000 writes were refused" % refused)
