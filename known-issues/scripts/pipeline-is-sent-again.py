"""A client sends a whole pipeline again while its first reply begins with "TRYAGAIN ", up to three times, as go-redis does by default. No write may run twice.

Arguments: [control]      (the control sends nothing again)
"""
from faults import *
c = Nodes(5, 2, "--no-balance")
move(c, 0, 2, 3, 4); move(c, 1, 0, 1, 2); move(c, -1, 0, 1, 2)
a, b = (key_on(c.status(), shard) for shard in (0, 1))
need(insist(0, "MSET", a, 0, b, 0) == "OK", "the first write")
c.kill(3, 4)
need(until(lambda: Client(0).call("INCR", a).startswith("-TRYAGAIN"), 30), "a refusal")
client = Client(0, 20)
for _ in range(1 if mode("bug") == "control" else 4):
    if not client.many([("INCR", a), ("INCR", b)])[0].startswith("-TRYAGAIN "): break
count = insist(0, "GET", b)
need(not unsure(count), "reading the counter")
finish(int(int(count) > 1), "one INCR of the application has made the counter", count)
