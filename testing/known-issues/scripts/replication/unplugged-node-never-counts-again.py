"""The share is well throughout. Node 2's cable is out for 4 s, so it reaches neither its peers nor the share. Then the power fails, or with
`two` only nodes 1 and 2 are restarted. All come back, with every disk, the network and the share in order. The cluster must heal unattended.

With `mount` nothing is cut: the directory's leader alone loses its mount.

Arguments: [two|mount] [control]      (in the control every node keeps the share)
"""
from leases import *
c = OwnMounts((0, 1, 2))
need(c.wait(60) and insist(0, "SET", "k", "v") == "OK", "the first write"); time.sleep(2)
if "mount" not in sys.argv: cut([2], [0, 1])
if not CONTROL: c.lose_share(c.status()["directory_leader"] if "mount" in sys.argv else 2)
time.sleep(4)
down = (1, 2) if "two" in sys.argv else (0, 1, 2)
c.kill(*down); heal(); c.run(*down)
read = insist(0, "GET", "k", limit=45); explain(c)
if read != "v": c.show(c.verb("resume")); say("after resume:", insist(0, "GET", "k", limit=10))
finish(int(read != "v"), "45 s after all faults have ended, a read gets %r" % read[:60])
