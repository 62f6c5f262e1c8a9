"""Node 1's clock is 5 s behind, and it leads the shard when the feed is turned on. Then another node leads.
`feed` must have all that was sent after the time that it prints. `control`: all clocks are right."""
import datetime, glob, os, re, sys
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m -Xmx768m")
from cluster import *
c = Cluster(3, 1, "--no-balance"); c.wait(); c.kill(1)
c.start(1, env={"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "-0" if "control" in sys.argv else "-5", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}); c.wait()
assert c.verb("move", 0, "--lead", 1).returncode == 0
sent, stop = [], False
def pay():
    k = Client(0)
    while not stop:
        at = time.time()
        while unsure(r := k.call("TXN", len(sent), "ADD", "bal", 1)): time.sleep(.1)
        assert r == "COMMITTED", r
        sent.append(at); time.sleep(.05)
t = threading.Thread(target=pay); t.start(); time.sleep(3); c.verb("feed"); time.sleep(1); stop = True; t.join()
assert c.verb("move", 0, "--lead", 2).returncode == 0
p = c.verb("feed"); say(p.err); assert p.returncode == 0
got, told = {int(json.loads(line)["id"]) for line in p.out.splitlines()}, re.search(r"sent after (\S+),", p.err)
missing = [i for i, at in enumerate(sent) if told and at > datetime.datetime.fromisoformat(told[1]).timestamp() and i not in got]
if missing: print("BUG: the feed lacks %d payments that were sent after the time that it printed" % len(missing)); sys.exit(1)
print("ok")
