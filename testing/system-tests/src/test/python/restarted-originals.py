"""Clones of some nodes run at another site, with their originals' addresses and paths, or `recover` gives running nodes up. The argument names the scene:

run-on     B237. The originals lose the witnesses and run on. Clones of all three confirm a write beside the witnesses.
restarted  B399, B503. The same for nodes 0 and 1, whose clones write with node 2. One original is then erased, and the other restarts.
woken      B473. A paused original wakes in reach of the witnesses alone, after its clone has served.
given-up   B238. Nodes 1 and 2 are cut off from node 0 and the operator, and keep their clients.
"""
from scenes import *
from machines import Machines
assert ctypes.CDLL(None).unshare(NEW_NETWORK_AND_MOUNTS) == 0
sh("ip link set lo up && mount --make-rprivate /")
ALL = (0, 1, 2)
c = Machines(ALL, flags=["--no-balance"])
need(c.wait(90) and insist(0, "SET", "k", "old") == "OK", "the first write")


def at_the_other_site(scene, cloned):
    """All three nodes and the witnesses run there, so the witnesses must be stopped here."""
    def run():
        try:
            c.run_witnesses(*ALL); c.run(*ALL)
            return scene()
        finally: c.kill(*ALL); c.kill_witness(*ALL)
    return elsewhere(run, {c.data(node) + end: "%s/clones/node-%d%s" % (c.root, node, end) for node in cloned for end in ("", ".pid", ".log")})


def write(): return insist(2, "SET", "k", "new", limit=90) == "OK" and c.wait(60)
def read(): return insist(2, "GET", "k", limit=60) == "new"


def clone_and_lose_the_witnesses(*originals):
    c.kill(*set(ALL) - set(originals)); freeze(c, *originals); c.kill_witness(*ALL); clone(c.dir, c.root + "/clones")


def never_serves_the_old_value(limit):
    reply = insist(0, "GET", "k", limit=limit); explain(c)
    if not unsure(reply) and reply != "new": finish(1, "after OK for 'new', a read gets %r" % (reply,))


def run_on():
    clone_and_lose_the_witnesses(*ALL)
    for node in ALL: resume(c, node)
    need(at_the_other_site(write, ALL), "a write to the clones")
    never_serves_the_old_value(5)
    c.run_witnesses(*ALL); never_serves_the_old_value(20)
    finish(0, "the originals serve nothing, with the witnesses or without")


def restarted():
    clone_and_lose_the_witnesses(0, 1); resume(c, 0); resume(c, 1)
    need(at_the_other_site(write, (0, 1)), "a write to the clones")
    c.kill(0, 1); shutil.rmtree(c.data(1)); c.spawn(1); c.run(0, 2); never_serves_the_old_value(5)
    c.run_witnesses(*ALL)
    need(until(lambda: (ask(0, "NODE") or {}).get("disk", {}).get("verdict") == "OLD", 60) and c.answer(1), "an old disk")
    never_serves_the_old_value(15)
    need(c.recover().returncode == 0, "recover")
    finish(int(not read()), "after `recover`, a read gets %r" % (insist(2, "GET", "k"),))


def woken():
    clone_and_lose_the_witnesses(1)
    need(at_the_other_site(write, (1,)), "a write to the clone")
    c.run_witnesses(*ALL); resume(c, 1)
    need(until(lambda: (ask(1, "NODE") or {}).get("disk", {}).get("verdict") == "OLD", 60), "the original's restart")
    time.sleep(4); c.kill(1); c.kill_witness(*ALL); shutil.rmtree(c.data(0))
    serves = at_the_other_site(read, (1,))
    finish(int(not serves), "with another disk erased, the clone's shard %s" % ("serves" if serves else "does not serve"))


def given_up():
    cut([0], [1, 2])
    sh("nft 'add table inet o; add chain inet o c { type filter hook input priority 0; }; "
       "add rule inet o c tcp dport { %d, %d } reject with tcp reset'" % (PORT + 1, PORT + 2))
    time.sleep(5)
    if "still renew their leases" not in c.recover("--lost", "1,2").err: finish(1, "recover gives up nodes that the witnesses hear")
    sh("nft 'add rule inet t c ip saddr { 127.0.1.2, 127.0.1.3 } ip daddr 127.0.72.0/24 drop'")
    need(c.recover("--lost", "1,2").returncode == 0 and insist(0, "SET", "k", "new") == "OK", "recover, and a write after it")
    sh("nft delete table inet o")
    reply = insist(1, "SET", "j", "confirmed", limit=15)
    finish(int(reply == "OK"), "a node that was given up answers a write with %r" % reply)


{"run-on": run_on, "restarted": restarted, "woken": woken, "given-up": given_up}[sys.argv[1]]()
