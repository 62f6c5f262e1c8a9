"""All nodes lose the share, and run on. Snapshots of their disks from that moment are started at another site, which has the share, and confirm a
write. From then on the originals must not answer with the old value."""
from scenes import *
from machines import Machines
ALL = (0, 1, 2)
c = Machines(ALL)
need(c.wait(60) and insist(0, "SET", "k", "old") == "OK", "the first write")
freeze(c, *ALL); clone(c.dir, c.root + "/clones"); c.unmount()
for node in ALL: resume(c, node)


def clones_write():
    c.spawn(*ALL)
    try: return insist(0, "SET", "k", "new", limit=60) == "OK"
    finally: c.kill(*ALL)


need(elsewhere(clones_write, {c.dir: c.root + "/clones", c.share: c.root + "/away"}), "a write to the clones")
if CONTROL: c.mount(); time.sleep(4)
read = insist(0, "GET", "k", limit=10)
finish(int(read == "old"), "after OK for 'new', an original reads %r" % (read,))
