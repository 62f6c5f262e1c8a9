"""All nodes lose the share. Clones of nodes 0 and 1 confirm a write with node 2, at a site that has it. Node 2 comes back and tells the originals,
which stop answering. They are restarted, and another witness is named. They must not serve the old value. Control: on empty folders."""
from scenes import *
from machines import Machines
c = Machines(range(6), flags=["--no-balance"])
need(c.wait(90) and c.verb("move", "directory", "--to", "3,4,5").returncode == 0, "the directory's move"); move(c, 0, 0, 1, 2)
need(c.wait(60) and insist(0, "SET", "k", "old") == "OK", "the first write"); time.sleep(3)
c.kill(2); freeze(c, 0, 1); clone(c.dir, c.root + "/clones"); c.unmount()
for node in (0, 1): resume(c, node)


def clones_write():
    c.spawn(0, 1, 2)
    try: return insist(2, "SET", "k", "new", limit=60) == "OK" and not time.sleep(3)
    finally: c.kill(0, 1, 2)


clones = {c.data(node) + end: "%s/clones/node-%d%s" % (c.root, node, end) for node in (0, 1) for end in ("", ".pid", ".log")}
need(elsewhere(clones_write, {**clones, c.share: c.root + "/away"}), "a write to the clones")
c.run(2); need(until(lambda: all("a peer has seen" in c.log(node, 50) for node in (0, 1)), 30), "the peer's report")
c.kill(0, 1)
if CONTROL: shutil.rmtree(c.data(0)); shutil.rmtree(c.data(1))
c.run(0, 1)
if CONTROL: c.recover("--witness", c.root + "/next")
else: c.verb("witness", c.root + "/next")
read = insist(0, "GET", "k", limit=25); explain(c)
finish(int(read == "old"), "after OK for 'new', a read gets %r" % (read,))
