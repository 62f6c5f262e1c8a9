"""A bulk load over many pipelined connections runs into the limit. What the nodes had taken by then is still written, and fills the disks.

Arguments: [control]      (in the control the same values go over four connections that wait for each reply)
"""
import os
os.environ["PIECEWISE_JAVA_OPTIONS"] = "-Xms256m -Xmx2g -XX:TieredStopAtLevel=1"
from volumes import *

CONNECTIONS, DEPTH = (4, 1) if CONTROL else (48, 16)
c = Volumes(3, 32, 900)
value, seen, stop = os.urandom(500_000), collections.Counter(), threading.Event()


def load(number):
    client = Client(number % 3, 20)
    for turn in range(10**6):
        if stop.is_set(): return
        replies = client.many([["SET", "doc:%d:%d:%d" % (number, turn, k), value] for k in range(DEPTH)])
        seen.update(reply[:18] for reply in replies)
        if set(replies) != {"OK"}: time.sleep(.5)


stopped = lambda: [node for node in range(3) if "stopping for its disk" in open(c.data(node) + ".log").read()]
for number in range(CONNECTIONS): threading.Thread(target=load, args=(number,), daemon=True).start()
need(until(lambda: seen["-REFUSED disk full"] or stopped(), 90), "nearly full disks")
overrun = until(lambda: len(stopped()) > 1, 30)
stop.set()
say(dict(seen), "; free MiB", c.free())
if overrun: finish(1, "clients filled the disks of nodes", stopped())
finish(0, "a majority has kept its reserve")
