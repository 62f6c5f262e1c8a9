"""Nodes 0-2 go back in place to Monday, and work on. Node 3, to which the shard had been moved on Tuesday, is off until then, and starts on its disk of Tuesday.
With the argument `cure`, it is then emptied and `recover` is run."""
from placement import *
c = Nodes(4, 1, "--no-balance")
def resume(*nodes): c.spawn(*nodes); need(c.answer(*nodes), "the restart")
need(insist(0, "SET", "k", "Monday") == "OK", "a write")
c.kill(0, 1, 2, 3); c.back_up("monday", 0, 1, 2); resume(0, 1, 2, 3); need(c.wait(), "a healthy cluster")
need(change(0, "MOVE", 0, 3, 0, 1)["result"] == "done" and insist(0, "SET", "k", "Tuesday") == "OK" and c.wait(), "the move")
c.kill(3); c.go_back("monday", 0, 1, 2); resume(0, 1, 2)
need(insist(0, "SET", "k", "Wednesday") == "OK", "a write after the restore")
resume(3); time.sleep(8)
if "cure" in sys.argv:
    c.recover(); c.erase(3); resume(3); need(c.recover().returncode == 0, "recover")
seen = insist(0, "GET", "k", limit=10)
finish(int(seen != "Wednesday"), "Wednesday's write is read as %r;" % seen, c.brief())
