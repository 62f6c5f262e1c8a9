"""Clients keep placing short holds, and each gives its target the hold's own time. SCAN, KEYS and FLUSHALL must still be answered.

There is no fault. A sync takes 20 ms.

Arguments: [control]      (in the control a target lasts for an hour)
"""
from scenes import *
from private import in_memory
import multiprocessing as mp

HOLDS, TARGETS, LONGER_MS = 200, 20, 3600_000 if CONTROL else 0
in_memory()
c = Nodes(3, 1, "--allow-flush", "--sync-delay", 20000)
need(c.wait(60), "a healthy cluster")


def hold(n):
    key, target, at = "{a}hold%d" % n, "{a}target%d" % (n % TARGETS), int(time.time() * 1000) + random.choice([5, 30, 100, 200])
    return ["TXN", uuid.uuid4().hex, "IFABSENT", key, "SET", key, 5, "RETURNAT", key, at, target, "ADD", target, 1, "EXPIREAT", target, at + LONGER_MS]


def place_holds(i):
    client = Client(i % 3)
    while True: client.many([hold(n) for n in random.sample(range(HOLDS), 5)])
for i in range(10): mp.Process(target=place_holds, args=(i,), daemon=True).start()
time.sleep(8)


def refusals(times, *command):
    began = now()
    refused = sum(unsure(Client(0, 20).call(*command)) for _ in range(times))
    say(*command, "was refused %d times of %d, and took %.2f s on average" % (refused, times, (now() - began) / times))
    return refused


need(not refusals(10, "GET", "{a}hold0"), "cores that carry this load")
refused = refusals(10, "SCAN", 0, "COUNT", 1000) + refusals(10, "KEYS", "*") + refusals(10, "FLUSHALL")
if refused: finish(1, "%d of 30 scans were refused by a healthy shard" % refused)
finish(0, "every scan was answered")
