"""After a shard's outage, a reader of the feed takes all that another shard wrote meanwhile into memory before it prints a line.

Shard 2 is out for a while, and one write across shards 0 and 2 is in doubt meanwhile. Shards 0 and 1 commit 300 MB. Then all heals.
A consumer with the default heap of a 1 GiB container reads a hundred lines, stops, and goes on from its last cursor, as the guide says.
With "control" no write is in doubt during the same outage.
"""
from scenes import *
from private import in_memory

LINE, PAYMENTS = "x" * 50000, 6000
in_memory()
c = Nodes(5, 3, "--no-balance", "--repair-after", 600)
for group, nodes in (0, (0, 1, 2)), (1, (1, 0, 2)), (2, (3, 4, 2)): move(c, group, *nodes)
need(c.wait(), "a healthy cluster")
a, b, away = ("{%s}" % key_on(c.status(), id) for id in range(3))
cursor = c.verb("feed").err.split()[-1]
need(insist(0, "MSET", a + "held", 0, away + "held", 0) == "OK", "a write")

freeze(c, 3, 4)
if not CONTROL: say("the write across shards 0 and 2:", Client(0).call("MSET", a + "held", 1, away + "held", 1)[:60])
began = now()
for i in range(PAYMENTS):
    need(insist(0, "TXN", "%sp%d" % (a, i), "ADD", a, -1, "ADD", b, 1, "SET", "%sline%d" % (a, i % 10), LINE) == "COMMITTED", "a payment")
say("%d payments in %.0f s; blocked:" % (PAYMENTS, now() - began), len(c.status().get("blocked", [])))
for node in 3, 4: resume(c, node)
need(c.wait(good=lambda s: all(x["state"] == "healthy" for x in s["shards"]) and not s["in_doubt"]), "the end of the outage")

container, seen, failures = {"PIECEWISE_JAVA_OPTIONS": "-XX:MaxRAM=1g -XX:-UsePerfData"}, set(), 0
for most in 100, 101, 102, PAYMENTS * 2, PAYMENTS * 2, PAYMENTS * 2:
    reader, lines = c.begin("feed", "--after", cursor, env=container), 0
    timer = threading.Timer(45, reader.kill); timer.start()
    for line in reader.stdout:
        if not line.endswith("\n"): break
        entry, lines = json.loads(line), lines + 1
        cursor = entry["cursor"]; seen.add(entry["id"])
        if lines == most: reader.kill(); break
    error, code = reader.stderr.read(), reader.wait()
    timer.cancel()
    say("a reader printed %d lines, and exited with %d" % (lines, code), next((l[:110] for l in error.splitlines() if "OutOfMemory" in l), ""))
    failures = failures + 1 if "OutOfMemory" in error and not lines else 0
    if code == 0: break
    if failures == 2: finish(1, "the feed is stuck after %d of %d payments: each reader runs out of memory before its first line" % (len(seen - {None}), PAYMENTS))
need(len(seen - {None}) == PAYMENTS, "all payments in the feed")
finish(0, "the feed had all payments")
