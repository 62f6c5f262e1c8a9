"""Before `upgrade`, with every node up and the witness away, the operator must be able to delete a user."""
from apps import *

c = Nodes(3, 1)
need(c.verb("down").returncode == 0, "the stop")
for node in [] if CONTROL else range(3): os.remove(c.data(node) + "/cluster-version-2")
need(c.verb("up").returncode == 0, "the start")
admits = lambda: Client(0).call("AUTH", "clerk", "a-long-password") == "OK"
need(until(lambda: Operator(0).call("ACL", "SETUSER", "clerk", "on", ">a-long-password") == "OK", 30) and admits(), "the user")
os.rename(c.dir + "/witness", c.root + "/away")
revoked = until(lambda: Operator(0).call("ACL", "DELUSER", "clerk") and not admits(), 15)
finish(int(not revoked), "the user was revoked" if revoked else "the user still logs in after 15 s of DELUSER")
