"""A coordinator is paused with one shard's yes in hand, while all three disks of that shard go back in place. A write that is confirmed must not be lost.

Arguments: [control]      (the control restarts the three nodes on their own disks)
"""
from faults import *
first, second, coordinator = [0, 1, 2], [3, 4, 5], 6
c = Nodes(7, 2, "--no-balance")
move(c, 0, *first); move(c, 1, *second); move(c, -1, *second)
a, b = (key_on(c.status(), shard) for shard in (0, 1))
need(insist(3, "MSET", a, "old", b, "old") == "OK" and insist(3, "MGET", a, b) == ["old", "old"], "the first write")
time.sleep(2)
c.kill(*first); c.back_up("old", *first); c.spawn(*first); need(c.wait(), "the restart")
need(insist(coordinator, "SET", "{%s}warm" % a, 1) == "OK" and insist(coordinator, "SET", "{%s}warm" % b, 1) == "OK", "the coordinator's routes")
cut([coordinator], second)
# The first shard must not ask the second, not even through a socket that outlives its process.
sh("nft 'add table inet r; add chain inet r c { type filter hook input priority 0; }; "
   "add rule inet r c ip saddr 127.0.1.1-127.0.1.3 ip daddr 127.0.1.4-127.0.1.6 meta l4proto tcp reject with tcp reset'")
replies = []
threading.Thread(target=lambda: replies.append(Client(coordinator, 90).call("MSET", a, "new", b, "new")), daemon=True).start()
need(until(lambda: any(it["in_doubt"] for node in first for it in ask(node, "NODE")["replicas"]), 3, .02), "the first shard's vote")
time.sleep(.2)
pause(c, coordinator); c.kill(*first)
if mode("bug") != "control": c.go_back("old", *first)
sh("nft delete table inet r")
c.spawn(*first); insist(3, "GET", a)
resume(c, coordinator); heal(); time.sleep(8)
read = insist(3, "MGET", a, b, limit=20)
need(isinstance(read, list) and read[0] == read[1], "all of the write or none of it, but the keys hold %s" % (read,))
finish(int(replies == ["OK"] and read[0] != "new"), "the write was answered", replies, "and the two keys hold", read)
