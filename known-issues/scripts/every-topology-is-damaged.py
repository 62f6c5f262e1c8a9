"""Four nodes each get one flipped bit in their own copy of the topology. No replica of any shard, or of the directory, is harmed."""
from placement import *
c = Nodes(4, 1, "--no-balance")
need(insist(0, "SET", "k", 1) == "OK" and c.wait(), "the start")
c.kill(*range(4))
for node in range(4):
    with open(c.data(node) + "/log/%016x.log" % 0, "r+b") as file:
        file.seek(4096 + 30); byte = file.read(1); file.seek(4096 + 30); file.write(bytes([byte[0] ^ 1]))
c.spawn(*range(4)); need(c.answer(*range(4)), "the restart")
need(all("replicas: placement desk/" in open(c.data(node) + ".log").read() for node in range(4)), "the damage is found")
reply = insist(0, "GET", "k", limit=20)
finish(int(reply != "1"), "with every replica intact, a read gets", repr(reply[:9]))
