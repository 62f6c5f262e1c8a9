"""P34, P78. Node 1 is suspended. A snapshot of its disk starts at another site, with the same address and path, beside nodes 0 and 2, and catches up.
The original wakes for 4 s in reach of the share alone, and is switched off. All is healthy. All restart, node 0 on an erased disk.
control: the original never wakes.  stays: it stays awake, and the restart comes 75 s later."""
from scenes import *
from machines import Machines
c = Machines(range(3), flags=["--no-balance"])
need(c.wait(90) and insist(0, "SET", "k", "old") == "OK", "a write"); time.sleep(2)
original = c.pid(1); freeze(c, 1); c.kill(0, 2); clone(c.dir, c.root + "/clones")
def site():
    try:
        c.run(0, 1, 2)
        if not c.wait(90) or insist(1, "SET", "k", "new") != "OK": return False
        time.sleep(3)
        if not CONTROL: os.kill(original, signal.SIGCONT); time.sleep(75 if "stays" in sys.argv else 4)
        if "stays" not in sys.argv: os.kill(original, 9)
        time.sleep(3)
        if not c.wait(30): return False
        c.kill(0, 1, 2); shutil.rmtree(c.data(0)); c.run(0, 1, 2)
        read = insist(2, "GET", "k", limit=40); explain(c); say(ask(1, "NODE").get("disk"))
        open(c.root + "/read", "w").write(str(read)); return True
    finally: c.kill(0, 1, 2)
need(elsewhere(site, {c.data(1) + end: c.root + "/clones/node-1" + end for end in ("", ".pid", ".log")}), "the scene")
read = open(c.root + "/read").read()
finish(int(read != "new"), "40 s after the restart, a read gets %r" % read)
