"""A client sends a whole pipeline again while its first reply begins with "TRYAGAIN ", as go-redis does by default. The pipeline's write reaches the node only after that reply. It must not run twice.

Arguments: [control]      (the control sends the whole pipeline at once)
"""
from faults import *
c = Nodes(5, 2, "--no-balance")
move(c, 0, 2, 3, 4); move(c, 1, 0, 1, 2); move(c, -1, 0, 1, 2)
a, b = (key_on(c.status(), shard) for shard in (0, 1))
need(insist(0, "MSET", a, 0, b, 0) == "OK", "the first write")
c.kill(3, 4)
need(until(lambda: Client(0).call("INCR", a).startswith("-TRYAGAIN"), 30), "a refusal")
client, pipeline = Client(0, 20), [("INCR", a), ("INCR", b)]
for _ in range(2):
    replies = client.many(pipeline) if mode("bug") == "control" else [client.call(*words) for words in pipeline]
    if not replies[0].startswith("-TRYAGAIN "): break
count = insist(0, "GET", b)
need(not unsure(count), "reading the counter")
finish(int(int(count) > 1), "one INCR of the application has made the counter", count)
