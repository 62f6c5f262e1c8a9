"""B399. Nodes 0 and 1 cannot write to the share, and restart. Clones of the two confirm a write with node 2, at a site that can. Node 2 then comes
back. The originals must never serve the old value, and `recover` must find the new one. The argument says when they restart:

told    once node 2 has told them of the clones. Another witness is then named.
early   after the clones have started, and before those are on record. The share is read-only until then, and then away.
"""
from concurrent.futures import ThreadPoolExecutor
from scenes import *
from machines import Machines
assert ctypes.CDLL(None).unshare(NEW_NETWORK_AND_MOUNTS) == 0
sh("ip link set lo up && mount --make-rprivate /")
EARLY, ORIGINALS = mode("told") == "early", (0, 1)
c = Machines(range(6), flags=["--no-balance"])
need(c.wait(90) and c.verb("move", "directory", "--to", "3,4,5").returncode == 0, "the directory's move"); move(c, 0, 0, 1, 2)
need(c.wait(60) and insist(0, "SET", "k", "old") == "OK", "the first write")
away = c.root + "/away"
c.undo.append(lambda: subprocess.run(["umount", "-lq", c.share]))


def tell(event): open(c.root + "/" + event, "w").close()
def heard(event): return until(lambda: os.path.exists(c.root + "/" + event), 120)
def disks_are(verdict): return all((ask(node, "NODE") or {}).get("disk", {}).get("verdict") == verdict for node in ORIGINALS)


def clones_write():
    if EARLY: sh("mount -o remount,bind,ro " + c.share)
    c.spawn(0, 1, 2)
    try:
        if EARLY:
            if not until(lambda: all("ead-only" in str(ask(node, "NODE")) for node in ORIGINALS), 60): return False
            tell("clones-started")
            if not heard("originals-restarted"): return False
            sh("mount -o remount,bind,rw " + c.share)
        return insist(2, "SET", "k", "new", limit=60) == "OK" and not time.sleep(3)
    finally: c.kill(0, 1, 2)


time.sleep(3)
c.kill(2); freeze(c, *ORIGINALS); clone(c.dir, c.root + "/clones"); c.unmount()
if EARLY: sh("mount --bind -o ro %s %s" % (away, c.share))
for node in ORIGINALS: resume(c, node)
clones = {c.data(node) + end: "%s/clones/node-%d%s" % (c.root, node, end) for node in ORIGINALS for end in ("", ".pid", ".log")}
site = ThreadPoolExecutor().submit(elsewhere, clones_write, {**clones, c.share: away})
if EARLY:
    need(heard("clones-started"), "the clones' start")
    need(until(lambda: any("member demoted" in marks(node) for node in ORIGINALS), 60), "node 2's demotion")
    need(insist(0, "SET", "j", "after it") == "OK", "a write that commits it")
    restart(c, *ORIGINALS)
    need(insist(0, "GET", "k") == "old", "a read from the restarted originals")
    sh("umount -l " + c.share); tell("originals-restarted")
need(site.result(), "a write to the clones")
c.run(2)
if not EARLY:
    need(until(lambda: all("a peer has seen" in c.log(node, 50) for node in ORIGINALS), 30), "the peer's report")
    restart(c, *ORIGINALS)
    c.verb("witness", c.root + "/next")
read = insist(0, "GET", "k", limit=25); explain(c)
if read == "old": finish(1, "after OK for 'new', a read gets 'old'")
c.mount()
need(until(lambda: disks_are("OLD"), 30), "old disks")
if "different histories" in c.recover().err:
    c.kill(*ORIGINALS)
    for node in ORIGINALS: shutil.rmtree(c.data(node))
    c.run(*ORIGINALS); c.recover()
read = insist(0, "GET", "k")
finish(int(read != "new"), "after `recover`, a read gets %r" % (read,))
