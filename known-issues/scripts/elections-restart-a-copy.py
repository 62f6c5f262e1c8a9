"""Whichever node leads the only shard is paused for one second in every six, while the shard is split with 120 MB to copy over links of 5 ms.
The control is the same split once the pauses have ended."""
from faults import *
c = Nodes(3, 1, "--no-balance", "--link-delay", 5000)
need(c.wait(60), "a healthy cluster")
fill(2, tag_in(8192, 16383), 120000, 1000, 1000)
def is_split(node): return (ask(node, "CHANGE", 1, "SPLIT", 0) or {}).get("result") == "done"
def copies(): return [marked("began a copy", node) for node in range(3)]
began, seen, done = now(), copies(), is_split(2)
while not done and now() - began < 60:
    time.sleep(5)
    before, seen = seen, copies()
    for node in range(3):
        if seen[node] > before[node]: pause(c, node); time.sleep(1); resume(c, node)
    done = is_split(2)
stalled, calm = not done, round(now() - began)
while not done and now() - began < calm + 90: time.sleep(.5); done = is_split(2)
need(done, "the control, a split without pauses")
finish(int(stalled), "the pauses ended at %d s, after %d copies were begun, and the split ended at %d s" % (calm, sum(seen), now() - began))
