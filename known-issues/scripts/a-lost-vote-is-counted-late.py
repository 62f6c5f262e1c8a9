"""A coordinator is paused with one shard's yes in hand, while all three disks of that shard go back in place. No client may see half of the write.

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
cut([coordinator] + first, second)
threading.Thread(target=lambda: say("MSET:", Client(coordinator, 90).call("MSET", a, "new", b, "new")), daemon=True).start()
time.sleep(.05)  # Long enough to vote, and too short for the first shard to ask the second.
pause(c, coordinator); c.kill(*first); heal(); cut([coordinator], second)
if mode("bug") != "control": c.go_back("old", *first)
c.spawn(*first); insist(3, "GET", a)
heal(); resume(c, coordinator); time.sleep(8)
read = insist(3, "MGET", a, b, limit=20)
finish(int(isinstance(read, list) and read[0] != read[1]), "the two keys hold", read)
