"""Nodes 0 and 1 of five freeze, and clones of their disks take over and confirm a write, which node 2 has too. The clones are shut down, and the
originals wake while the share is away for 8 s. Then every node reaches every other and the witness. The write must be read, or else the
shard must not answer.

Arguments: [control]      (in the control the share stays)
"""
from leases import *
c = Nodes(5, 1, "--no-balance", "--repair-after", 600); share = c.dir + "/witness"
need(os.path.isdir(share), "the witness's folder")
move(c, 0, 0, 1, 2); move(c, -1, 2, 3, 4)
need(c.wait(60) and insist(0, "SET", "k", "old") == "OK", "the first write"); time.sleep(2)
f = Failover(c, 0, 1)
need(insist(3, "SET", "k", "new", limit=60) == "OK" and c.wait(60), "a write to the clones"); time.sleep(3)
c.kill(*range(5)); c.data = f.folder; f.enter(f.before); c.spawn(2, 3, 4)
need(c.answer(2, 3, 4) and c.wait(60, lambda s: s["directory_leader"] is not None), "the directory"); time.sleep(3)
if not CONTROL: os.rename(share, share + ".away")
f.wake(0); f.wake(1); reads, end = collections.Counter(), now() + 8
while now() < end: reads[Client(3, 2).call("GET", "k")[:30]] += 1; time.sleep(.2)
if not CONTROL: os.rename(share + ".away", share)
say("meanwhile, node 3 read", dict(reads)); time.sleep(5)
read = insist(3, "GET", "k", limit=8); say("with the share back:", read); explain(c)
c.kill(0, 1); c.spawn(0, 1); need(c.answer(0, 1), "the restart of the originals")
if unsure(last := insist(3, "GET", "k", limit=8)): explain(c); c.recover(timeout="30s"); last = insist(3, "GET", "k", limit=10)
finish(int("old" in (*reads, read, last)), "where 'new' had been confirmed, node 3 read 'old' %d times, and in the end reads %r" % (reads["old"], last[:50]))
