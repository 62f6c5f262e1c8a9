"""Before `upgrade`, with every node up and the witness away, the operator must be able to delete a user."""
from apps import *

c = at_version(2 if CONTROL else 1)
admits = lambda: any(Client(node).call("AUTH", "clerk", "a-long-password") == "OK" for node in range(3))
need(until(lambda: Operator(0).call("ACL", "SETUSER", "clerk", "on", ">a-long-password") == "OK", 30) and admits(), "the user")
os.rename(c.dir + "/witness", c.root + "/away")
revoked = until(lambda: Operator(0).call("ACL", "DELUSER", "clerk") and not admits(), 15)
finish(int(not revoked), "the user was revoked" if revoked else "the user still logs in after 15 s of DELUSER")
