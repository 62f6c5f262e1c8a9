"""The cluster is put back to a Monday backup, and works on. Later ONE node's folder is restored from its Tuesday backup,
whose topology has a change that the cluster has given up. All clocks are right.

  one-recovery    Monday's backup of node 0 and `recover`. Tuesday had a split
  two-recoveries  the same, and Tuesday came after an earlier `recover`. Tuesday had a move
  cold-restore    no `recover`: all of Monday's folders, taken and restored while every node is stopped. Tuesday had a move
  control         as two-recoveries, but Tuesday changed only keys
"""
from placement import *
mode = (sys.argv + ["two-recoveries"])[1]
n = 3 if mode == "one-recovery" else 6
everyone = range(n)
c = Nodes(n, 1, "--no-balance")
def resume(): c.spawn(*[node for node in everyone if not c.alive(node)]); need(c.answer(*everyone), "the restart")
def back_to_monday(recover):
    c.erase(*everyone)
    for node in [0] if recover else everyone: sh("cp -a %s/monday-%d %s" % (c.root, node, c.data(node)))
    resume()
    if recover: need(c.recover().returncode == 0, "recover")
    need(c.wait(), "a healthy cluster")
need(insist(0, "SET", "monday", 1) == "OK", "a write")
c.kill(*everyone); c.back_up("monday", *everyone)
if mode in ("two-recoveries", "control"): back_to_monday(True)
else: resume(); need(c.wait(), "a healthy cluster")
if mode == "one-recovery": need(change(0, "SPLIT", 0)["result"] == "done", "the split")
elif mode != "control": need(change(0, "MOVE", 0, 3, 4, 5)["result"] == "done", "the move")
need(insist(0, "SET", "tuesday", 1) == "OK" and c.wait(), "a write")
victim = 0 if mode == "one-recovery" else 5
c.kill(victim); c.back_up("tuesday", victim)
back_to_monday(mode != "cold-restore")
keys = ["wednesday:%d" % i for i in range(40)]
need(all(insist(1, "SET", key, 1) == "OK" for key in keys) and c.wait(), "the later writes")
say("40 keys are acknowledged, and all is healthy. Node %d is restored from Tuesday" % victim)
c.restore("tuesday", victim); c.spawn(victim); c.answer(victim, limit=30); time.sleep(20)
s = c.status()
say(c.brief(s), [(x["id"], x["replicas"], x.get("diagnosis", {}).get("cure")) for x in s["shards"]])
say("replicas erased, by node:", {node: ask(node, "NODE")["marks"].get("replica erased", 0) for node in everyone if c.alive(node)})
def read(node):
    replies = {}
    threads = [threading.Thread(target=lambda key=key: replies.update({key: insist(node, "GET", key, limit=15)})) for key in keys]
    for t in threads: t.start()
    for t in threads: t.join()
    return collections.Counter("right" if v == "1" else "gone" if v is None else "no answer" for v in replies.values())
seen = read(1)
say("through node 1:", dict(seen))
bad = seen["right"] < 40 or any(x["state"] == "recovering" for x in s["nodes"])
if bad and mode != "one-recovery":
    c.recover(); say("after recover:", dict(seen := read(1)))
finish(int(bad), "of 40 keys written after the restore: %s; nodes %s" % (dict(seen), [x["state"] for x in s["nodes"]]))
