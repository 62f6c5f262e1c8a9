"""A shard has been out for seconds when a node starts and is sent a write to it and to a healthy shard. The healthy shard's key must stay free."""
from faults import *
c = Nodes(6, 2, "--no-balance", "--repair-after=3600")
# Shard 0 is on the even nodes. After a move, a new coordinator would look for the leader first.
need(insist(0, "MSET", "a", "1", "b", "1") == "OK" and c.wait(60), "the first write")
c.kill(1, 3, 5); time.sleep(8)
c.kill(4); c.spawn(4); need(c.answer(4) and insist(4, "SET", "b", "2") == "OK", "the restart")
Client(4).call("TXN", "{b}t", "SET", "b", "3", "SET", "a", "3")
free = until(lambda: Client(0).call("GET", "b") == "2", 10, 1)
finish(int(not free), "the key on the healthy shard", "can be read" if free else "is locked")
