"""Shard 1, itself made by a split, is being split when its three nodes are lost. With `control` the splitting shard is a founding one."""
from faults import *
parent = 0 if mode("") == "control" else 1
c = Nodes(6, 1, "--no-balance", "--link-delay", 20000, "--suspect-after", 1000)
move(c, -1, 3, 4, 5)
if parent: need(change(3, "SPLIT", 0)["result"] == "done", "the first split")
key = fill(0, tag_in(12288, 16383), 10000, 1000, 1000)[0]
before = marked("began a copy", 0, 1, 2), marked("gave slots up", 0, 1, 2)
threading.Thread(target=ask, args=(3, "CHANGE", 1, "SPLIT", parent), daemon=True).start()
need(until(lambda: marked("began a copy", 0, 1, 2) > before[0], 20), "the copy begins")
need(marked("gave slots up", 0, 1, 2) == before[1], "the copy is unfinished")
c.erase(0, 1, 2)
codes = [c.recover("--lost", "0,1,2", timeout="40s").returncode for _ in range(2)]
reply = insist(3, "SET", key, 1, limit=6)
c.show(c.verb("status"))
finish(int(reply != "OK"), "recover exited with %s, and a write to the shard's slots gets %r" % (codes, reply))
