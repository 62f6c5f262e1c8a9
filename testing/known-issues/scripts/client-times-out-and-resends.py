"""A client sends a write again if it has no reply after 3 s, as go-redis and Redisson do by default. Two nodes pause for longer. The write must not run twice.

Arguments: [control]      (the control waits for 30 s)
"""
from faults import *
c = Nodes(3, 1, "--suspect-after", 10000)
need(insist(0, "SET", "k", 0) == "OK", "the first write")
node = shard(c)["leader"]
others = [it for it in range(3) if it != node]
for it in others: pause(c, it)
threading.Timer(3.5, lambda: [resume(c, it) for it in others]).start()
client = Client(node, 30 if mode("bug") == "control" else 3)
while (reply := client.call("INCR", "k")).startswith(("!", "-REFUSED")): pass
count = insist(node, "GET", "k")
need(not unsure(count), "reading the counter")
finish(int(int(count) > 1), "one INCR was answered", reply, "and has made the counter", count)
