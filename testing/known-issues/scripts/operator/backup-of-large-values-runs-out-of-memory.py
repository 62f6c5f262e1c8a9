"""`backup` dies with OutOfMemoryError on values of 1 MiB, with the default heap of a 1 GiB container. What it needs grows with the nodes.

Six nodes hold 200 MiB. With "control" the same bytes are in values of 32 KiB.
"""
from scenes import *
from private import in_memory

in_memory()
c = Nodes(6, 12)
size = 32 << 10 if CONTROL else 1 << 20
value = os.urandom(size)
for i in range((200 << 20) // size): need(insist(i % 6, "SET", "document:%d" % i, value) == "OK", "a write")
failures = 0
for attempt in range(2):
    p = c.begin("backup", "--to", c.root + "/backup%d" % attempt, env={"PIECEWISE_JAVA_OPTIONS": "-XX:MaxRAM=1g -XX:-UsePerfData"})
    timer = threading.Timer(90, p.kill); timer.start()
    out, error = p.communicate()
    timer.cancel()
    say("backup exited with", p.returncode, next((l[:130] for l in error.splitlines() if "OutOfMemory" in l), out[:30]))
    if p.returncode == 0: finish(0, "the backup was made")
    failures += "OutOfMemory" in error
need(failures == 2, "a backup that fails only for memory")
finish(1, "no backup of 200 values of 1 MiB can be made in a heap of 256 MiB")
