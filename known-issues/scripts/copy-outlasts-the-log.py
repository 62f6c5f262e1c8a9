"""One disk of three is lost while a shard of 100 MiB takes 10 MiB of writes a second. Its copy takes 40 s over links of 12 ms, and the heap is 256 MiB.
The control is the same repair once the writes stop."""
import os
os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms256m -Xmx256m"
from placement import *
VALUE, WRITERS, PER_SECOND = os.urandom(64 << 10), 20, 160
c = Nodes(3, 64, "--link-delay", 12000)
need(c.wait(), "a healthy cluster")
tag, written, done = "{%s}" % key_on(c.status(), 0), [], threading.Event()
for i in range(0, 1600, 16):
    need(insist(0, "MSET", *[w for k in range(i, i + 16) for w in (tag + str(k), VALUE)]) == "OK", "stored values")
def write(k):
    client = Client(0)
    while not done.is_set():
        began = now()
        if client.call("SET", tag + str(k), VALUE) == "OK": written.append(now())
        time.sleep(max(0, began + WRITERS / PER_SECOND - now()))
for k in range(WRITERS): threading.Thread(target=write, args=(k,), daemon=True).start()
c.erase(2); c.start(2)
began, is_repaired = now(), lambda s: s["shards"][0]["state"] == "healthy"
repaired = c.wait(110, is_repaired)
seconds, copies = now() - began, c.report(2)["marks"].get("table copied", 0)
rate = sum(t > began for t in written) / 16 / seconds
done.set(); began = now()
need(rate > 6, "enough load: %.1f MiB/s" % rate)
if repaired: finish(0, "repaired in %.0f s under %.1f MiB/s" % (seconds, rate))
need(copies > 0 and c.wait(120, is_repaired), "a whole copy, and a repair without load")
finish(1, "not repaired in %.0f s under %.1f MiB/s, after %d whole copies; repaired %.0f s after the writes stopped" % (seconds, rate, copies, now() - began))
