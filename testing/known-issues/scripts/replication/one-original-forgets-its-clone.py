"""Nodes 0 and 1 lose the share. Clones of them confirm a write with node 2 at another site. Node 1 then restarts on an erased disk, and node 0 on its own.
Node 2 comes back and reports the clones. The old value must never be served.
often: node 1 keeps its disk, and restarts 17 times.  control: it keeps its disk, and restarts once."""
from scenes import *
from machines import Machines
c = Machines(range(6), flags=["--no-balance"])
need(c.wait(90) and c.verb("move", "directory", "--to", "3,4,5").returncode == 0, "the directory's move"); move(c, 0, 0, 1, 2)
need(c.wait(60) and insist(0, "SET", "k", "old") == "OK", "the first write"); time.sleep(3)
def clones_write():
    c.spawn(0, 1, 2)
    try: return insist(2, "SET", "k", "new", limit=90) == "OK" and not time.sleep(3)
    finally: c.kill(0, 1, 2)
c.kill(2); freeze(c, 0, 1); clone(c.dir, c.root + "/clones"); c.unmount(); resume(c, 0); resume(c, 1)
need(elsewhere(clones_write, {**{c.data(n) + e: "%s/clones/node-%d%s" % (c.root, n, e) for n in (0, 1) for e in ("", ".pid", ".log")}, c.share: c.root + "/away"}), "a write to the clones")
need(until(lambda: any("member demoted" in marks(n) for n in (0, 1)), 60), "node 2's demotion"); time.sleep(2)
def caught_up():
    need(until(lambda: all([x["state"] for x in (ask(n, "NODE") or {}).get("replicas", [])] == ["CAUGHT_UP"] for n in (0, 1)), 40) or explain(c), "the catching up"); time.sleep(3)
if "often" in sys.argv:
    for _ in range(17): restart(c, 1); until(lambda: ask(1, "NODE")["disk"]["verdict"] == "CURRENT", 10); time.sleep(.3)
else:
    c.kill(1)
    if not CONTROL: shutil.rmtree(c.data(1))
    c.run(1)
caught_up(); restart(c, 0); caught_up()
c.run(2)
read = insist(0, "GET", "k", limit=25); say("without the share:", read); explain(c)
c.mount(); time.sleep(8); later = insist(0, "GET", "k", limit=15); say("with it:", later); explain(c)
finish(int("old" in (read, later)), "after OK for 'new', reads get %r, and with the share back %r" % (read, later))
