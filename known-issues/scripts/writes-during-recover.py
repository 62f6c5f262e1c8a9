"""Nodes are lost just as a split ends.

  writes  the survivor has the child's last parcel, and not the parent's bequest. A client writes while `recover` runs
  route   the parent and the child are lost just after a coordinator has learned of the split, which `recover` rolls back
"""
from placement import *
mode = (sys.argv + ["writes"])[1]
c = Nodes(3 if mode == "writes" else 6, 1, "--no-balance", "--link-delay", 10000)
upper = next(t for i in range(99) if slot(t := "t%d" % i) >= 8192)
if mode == "route": need(change(3, "MOVE", -1, 3, 4, 5)["result"] == "done" and c.wait(60, lambda s: s["directory_leader"] == 3), "the move")
for i in range(0, 4000, 200): need(insist(0, "MSET", *[w for j in range(i, i + 200) for w in ("{%s}%d" % (upper, j), "f" * 1000)]) == "OK", "the filler")
marked = lambda mark: any(mark in ask(n, "NODE")["marks"] for n in range(3))
ask(0, "CHANGE", 1, "SPLIT", 0) if mode == "route" else threading.Thread(target=ask, args=(0, "CHANGE", 1, "SPLIT", 0)).start()
need(until(lambda: marked("began a copy"), 20, .01), "the copy begins")
cut([0], [2]) if mode == "writes" else cut([3], [0, 1, 2])
need(not marked("gave slots up") and until(lambda: marked("finished a split"), 20, .01), "the split ends behind the cut")
if mode == "writes":
    time.sleep(.1); c.erase(0, 1); heal()
    need(len(ask(2, "CHART")["shards"]) == 1, "node 2 has not heard of the end of the split")
    c.spawn(0, 1); need(c.answer(0, 1), "the restart")
    acked, stop = [], False
    def write():
        client = Client(2, 1)
        while not stop:
            if client.call("SET", key := "{%s}w%f" % (upper, now()), 1) == "OK": acked.append(key)
    threads = [threading.Thread(target=write, daemon=True) for _ in range(8)]
    for t in threads: t.start()
    code = c.recover().returncode
    time.sleep(1); stop = True
    for t in threads: t.join()
    need(code == 0 and acked, "recover")
    lost = missing(2, acked)
    finish(int(lost > 0), "%d of %d writes that were acknowledged after the loss are gone" % (lost, len(acked)))
need(insist(4, "SET", upper, 1) == "OK", "a write to the child")
c.erase(0, 1, 2); heal()
need(c.recover("--lost", "0,1,2").returncode == 0 and c.wait(), "recover")
replies = {n: insist(n, "SET", upper, 2, limit=20) for n in (3, 4, 5)}
finish(int(set(replies.values()) != {"OK"}), "after recover, with all healthy, a write gets by node:", replies)
