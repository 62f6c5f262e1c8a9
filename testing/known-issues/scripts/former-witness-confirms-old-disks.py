"""The witness's share goes away, snapshots are taken, and another witness is named. Then all disks go back in place, and the share returns."""
import time
from cluster import sh
from faults import pause, resume
from machines import Machines
from placement import finish, insist, need

nodes = [0, 1, 2]
c = Machines(nodes)
need(insist(0, "SET", "k", "old") == "OK", "the first write"); time.sleep(2)
c.unmount(); time.sleep(2)
for node in nodes: pause(c, node)
for node in nodes: sh("cp -a %s %s/snapshot-%d" % (c.data(node), c.root, node))
for node in nodes: resume(c, node)
need(c.verb("witness", c.root + "/next").returncode == 0, "the change of witness")
need(insist(0, "SET", "k", "new") == "OK", "the second write"); time.sleep(5)
c.kill(*nodes)
for node in nodes:  # The marker that would show a copy stays as it is.
    sh("find %s -mindepth 1 -maxdepth 1 ! -name 'place-*' -exec rm -r {} +" % c.data(node))
    sh("find %s/snapshot-%d -mindepth 1 -maxdepth 1 ! -name 'place-*' -exec cp -a -t %s {} +" % (c.root, node, c.data(node)))
c.mount(); c.run(*nodes)
read = insist(0, "GET", "k", limit=15)
finish(int(read == "old"), "after OK for 'new' the key holds %r" % (read,))
