"""B337 with a dated id. `recover` lists the id, and the shard forgets it after the retention time. Then its leader restarts, and a
reader that is following must go on (P107). Control: the id has no date, so it is never forgotten."""
from feeds import *

c = Nodes(5, 2, "--no-balance", "--retention", 30)
move(c, 0, 0, 1, 2); move(c, 1, 3, 4, 2)
s = c.status(); a, b = key_on(s, 0), key_on(s, 1)
def pay(id): need(insist(0, "TXN", id, "ADD", a, -1, "ADD", b, 1) == "COMMITTED", id)
pay("warm"); c.kill(2); pay("{%s}warm" % a)
lost = "{%s}lost" % b if CONTROL else dated("{%s}lost" % b, 20)
pay(lost); c.kill(3, 4)
for node in 3, 4: shutil.rmtree(c.data(node))
c.spawn(2, 3, 4); need(c.answer(2, 3, 4), "the restart")
p = c.verb("recover", "--accept-data-loss")
need(p.returncode == 0 and "UNCERTAIN" in p.out and c.wait(60), "recover")
reader = Follower(c, "--after", turn_on(c)); pay("first")
need(until(lambda: reader.lines, 20), "the feed after recover")
until(lambda: "UNCERTAIN" not in insist(0, "TXN.STATUS", lost), 60, 1)
say("the id:", insist(0, "TXN.STATUS", lost))
need(reader.p.poll() is None, "the reader lives so far")
leader = shard(c, 1)["leader"]
c.kill(leader); time.sleep(2); c.spawn(leader); need(c.answer(leader), "the restart")
pay("second"); say("the id:", insist(0, "TXN.STATUS", lost))
until(lambda: len(reader.lines) == 2 or reader.p.poll(), 20); time.sleep(.3)
if any("expired" in line for line in reader.errors): finish(1, "one node's restart, long after recover, has expired a following reader's cursor")
need(len(reader.lines) == 2, "the feed: %s" % reader.errors)
finish(0, "the cursor is good")
