"""A cluster on loopback addresses grew from one node, and its share is mounted beside the data folders. All nodes stop, the founder loses its
disk, and the share goes with its mount point. `--found` is run again. It must be refused, or else the node must not serve an empty store."""
from scenes import *
from machines import Machines
c = Machines((0,))
need(insist(0, "SET", "k", "saved") == "OK", "the write")
for node in (1, 2):
    c.node(node, "--join", "127.0.0.1:%d" % PORT, "--as", c.addresses(node)); need(c.answer(node), "the join")
c.kill(0, 1, 2); shutil.rmtree(c.data(0)); os.rename(c.share, c.root + "/away")
if not c.found(0, c.share + "/books"): finish(0, "the second --found was refused")
c.run(0); read = insist(0, "GET", "k", limit=15)
finish(int(read is None), "node 0 reads %r for a key that was saved" % (read,))
