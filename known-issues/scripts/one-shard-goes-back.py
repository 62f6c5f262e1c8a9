"""All three disks of one shard go back in place, while another shard keeps running. No client may see half of a transfer between the two.

Arguments: [control]      (the control restarts the three nodes on their own disks)
"""
from faults import *
first, second = [0, 1, 2], [3, 4, 5]
c = Nodes(6, 2, "--no-balance")
move(c, 0, *first); move(c, 1, *second); move(c, -1, *second)
a, b = (key_on(c.status(), shard) for shard in (0, 1))
need(insist(3, "MSET", a, 100, b, 100) == "OK" and insist(3, "MGET", a, b) == ["100", "100"], "the first write")
time.sleep(2)
c.kill(*first); c.back_up("old", *first); c.spawn(*first); need(c.wait(), "the restart")
need(insist(3, "TXN", "t", "ADD", a, -30, "ADD", b, 30) == "COMMITTED" and insist(3, "MGET", a, b) == ["70", "130"], "the transfer")
c.kill(*first)
if mode("bug") != "control": c.go_back("old", *first)
c.spawn(*first); need(c.answer(*first), "the last start")
read = insist(3, "MGET", a, b, limit=20)
finish(int(isinstance(read, list) and sum(map(int, read)) != 200), "the two balances are", read)
