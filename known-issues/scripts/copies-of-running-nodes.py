"""Shard 0 is on nodes 0-2 and shard 1 on nodes 3-5. A transfer commits between the copying of the two sets of folders."""
from placement import *
c = Nodes(6, 2, "--no-balance")
need(change(0, "MOVE", 0, 0, 1, 2)["result"] == change(0, "MOVE", 1, 3, 4, 5)["result"] == "done" and c.wait(), "the moves")
s = c.status(); a, b = key_on(s, 0), key_on(s, 1)
def copy(nodes):
    time.sleep(2)
    for n in nodes: os.kill(c.pid(n), signal.SIGSTOP); c.back_up("live", n); os.kill(c.pid(n), signal.SIGCONT)
need(insist(0, "MSET", a, 100, b, 100) == "OK", "a write"); copy([0, 1, 2])
need(insist(0, "TXN", "t", "ADD", a, -30, "ADD", b, 30) == "COMMITTED", "the transfer"); copy([3, 4, 5])
c.kill(*range(6)); c.go_back("live", *range(6)); c.spawn(*range(6)); c.answer(*range(6), limit=40); c.wait(30)
seen = insist(0, "MGET", a, b, limit=10)
finish(int(isinstance(seen, list) and sum(map(int, seen)) != 200), "two balances that added up to 200 are read as", seen)
