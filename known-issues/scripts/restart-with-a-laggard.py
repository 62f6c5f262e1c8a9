"""One node is down while large values are written, and then all nodes restart. No disk is touched.

Every node must come back. The heap is HEAP (default 512m); MIB (default 480) of values are written to 64 keys.
Arguments: [control]
With "control", the two other nodes keep running, so the leader knows what is committed.
"""
import os, sys
heap = os.environ.get("HEAP", "512m")
os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms%s -Xmx%s" % (heap, heap)
from cluster import *


def finish(code, line):
    print(line)
    sys.exit(code)


def out_of_heap(c): return [n for n in range(3) if "OutOfMemoryError" in open(c.data(n) + ".log").read()]


def main():
    c = Cluster(3, 4, "--repair-after", 100000)
    c.kill(2)
    client, count, value = Client(0, 30), int(os.environ.get("MIB", 480)), os.urandom((1 << 20) - 8)
    for i in range(count):
        for _ in range(50):
            if client.call("SET", "k%d" % (i % 64), b"%08d" % i + value) == "OK": break
            time.sleep(.2)
        else: finish(2, "UNKNOWN: write %d failed; out of heap: %s" % (i, out_of_heap(c)))
    log = int(subprocess.run(["du", "-sm", c.data(0) + "/log"], capture_output=True, text=True).stdout.split()[0])
    say(count, "MiB written while node 2 was down; node 0's log has", log, "MiB")
    if "control" not in sys.argv: c.kill(0, 1)
    up = c.begin("up")
    c.undo.append(up.kill)
    time.sleep(10)
    c.wait(100, lambda s: bool(out_of_heap(c)) or (all(n["state"] == "up" for n in s["nodes"]) and all(x["state"] == "healthy" for x in s["shards"])))
    if dead := out_of_heap(c):
        time.sleep(10)
        print(c.log(dead[0], 2), end="")
        finish(1, "BUG: node %s ran out of heap while it caught up; %s" % (dead, c.brief()))
    if not c.wait(1): finish(2, "UNKNOWN: no node died, but the cluster is not healthy")
    finish(0, "OK: all nodes came back")


try: main()
except Exception as trouble: finish(2, "UNKNOWN: %r" % trouble)
