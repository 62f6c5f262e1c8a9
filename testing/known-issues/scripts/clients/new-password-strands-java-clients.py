"""The last step of a change of password, "<old off on", leaves Lettuce and pooled Jedis with -NOAUTH, though they have the new password.

It passes once both pay again within 10 s. With "control" the old password is removed without "off on".
"""
from javaclient import *

c = Cluster(3, 4, "--secure")
acl = lambda line: subprocess.run([PROJECT + "/piecewise", "acl", "--dir", c.dir], input=line + "\n", text=True, check=True)
acl("SETUSER cards on >old-password >new-password ~cards:* +@read +@write")
payer, both = Program(java("Payer.java", PORT, "new-password", libraries=LETTUCE + JEDIS)), "lettuce=COMMITTED jedis=COMMITTED"
assert payer.ask("pay") == both
acl("SETUSER cards <old-password" + ("" if CONTROL else " off on"))
time.sleep(2)
assert Client(0).many([["AUTH", "cards", "new-password"], ["TXN", "cards:fresh", "ADD", "cards:alice", 1]]) == ["OK", "COMMITTED"]
for _ in range(10):
    if (got := payer.ask("pay")) == both: break
    time.sleep(1)
else: sys.exit("BUG: a new connection pays, but after 10 s the clients that have the new password still get: " + got)
say("passes")
