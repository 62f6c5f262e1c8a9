"""Node 1's clock is 60 ms behind. One connection pays in turn on three shards while the first `feed` turns the feed on.
Each later `feed` must have no gap after its first line. `control`: all clocks are right."""
import glob, os, sys
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m -Xmx768m")
from cluster import *
arg = (sys.argv + ["0.06"])[1]; behind = 0 if arg == "control" else float(arg)
c = Cluster(3, 3, "--no-balance"); c.wait(); c.kill(1)
c.start(1, env={"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "-%.3f" % behind, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}); c.wait()
for shard, node in (0, 1), (1, 2), (2, 0): c.verb("move", shard, "--lead", node)
st = c.status(); tags = [key_on(st, n) for n in range(3)]; sent, stop = [], False
def pay():
    k = Client(0)
    while not stop:
        i = len(sent); t = tags[i % 3]; at = time.time()
        while unsure(r := k.call("TXN", "{%s}%d" % (t, i), "ADD", "{%s}bal" % t, 1)): pass
        assert r == "COMMITTED", r
        sent.append(at); time.sleep(.001)
t = threading.Thread(target=pay); t.start(); time.sleep(3); c.verb("feed"); time.sleep(1); stop = True; t.join(); bad = 0
for run in range(6):
    p = c.verb("feed"); got = {int(json.loads(l)["id"].split("}")[1]) for l in p.out.splitlines()}
    missing = [i for i in range(min(got), len(sent)) if i not in got]; bad += bool(missing)
    say("first lines", sorted(got)[:8], "missing after the first:", missing)
if bad: print("BUG: %d of 6 feeds had a gap after their first line" % bad); sys.exit(1)
print("ok")
