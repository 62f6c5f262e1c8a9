"""Node 0 dies and is replaced. Later all three current replicas are lost. The operator starts "every node that can be started"."""
from placement import *
c = Nodes(7, 1, "--no-balance", "--repair-after", 4)
need(change(4, "MOVE", -1, 4, 5, 6)["result"] == "done" and insist(0, "SET", "k", 1) == "OK" and c.wait(), "the start")
time.sleep(1); c.kill(0)
need(c.wait(60, lambda s: s["shards"][0]["replicas"] == [1, 2, 3] and s["shards"][0]["state"] == "healthy"), "the repair")
c.erase(1, 2, 3); time.sleep(6)
c.spawn(0); need(c.answer(0), "the start of node 0"); time.sleep(5)
erased = ask(0, "NODE")["marks"].get("replica erased", 0)
say("node 0 has erased", erased, "replica, while", c.brief())
need(c.recover("--lost", "1,2,3").returncode == 0, "recover")
reply = insist(4, "GET", "k")
finish(int(reply != "1"), "k was on the intact disk of node 0; after recover it is", repr(reply))
