"""Clients take 200 locks with SET NX PX, and each is taken again soon after it has ended. SCAN, KEYS and FLUSHALL must still be answered.

There is no fault. A sync takes 10 ms.

Arguments: [control]      (in the control a lock lasts for an hour)
"""
from scenes import *
from private import in_memory
import multiprocessing as mp

LOCKS, LIFE_MS = 200, 3600_000 if CONTROL else 200
in_memory()
c = Nodes(3, 1, "--allow-flush", "--sync-delay", 10000)
need(c.wait(60), "a healthy cluster")
need(insist(0, "SET", "stays", 1) == "OK", "a key")
def take_locks(i):
    client = Client(i % 3)
    while True: client.many([["SET", "lock%d" % k, i, "NX", "PX", LIFE_MS] for k in random.sample(range(LOCKS), 10)])
for i in range(30): mp.Process(target=take_locks, args=(i,), daemon=True).start()
time.sleep(8)


def refusals(times, *command):
    began = now()
    refused = sum(unsure(Client(0, 20).call(*command)) for _ in range(times))
    say(*command, "was refused %d times of %d, and took %.2f s on average" % (refused, times, (now() - began) / times))
    return refused


need(not refusals(10, "GET", "stays"), "cores that carry this load")
refused = refusals(5, "SCAN", 0, "COUNT", 1000) + refusals(5, "KEYS", "*") + refusals(2, "FLUSHALL")
if refused: finish(1, "%d of 12 scans were refused by a healthy shard" % refused)
finish(0, "every scan was answered")
