"""A cold copy is recovered on a network of its own, at its original's addresses. The original's feed is turned on, and then the copy's.
A cursor of the copy is later given to the original, which has gone on with payments of its own. That must never be accepted.

Arguments: [control]      (in the control the copy has other ports)
"""
import copy, ctypes, re
from concurrent.futures import ThreadPoolExecutor
from scenes import *
from private import in_memory

OFFSET, NEW_NETWORK = 50 * CONTROL, 0x40000000
in_memory()
c = Nodes(3, 1)
other, site = copy.copy(c), ThreadPoolExecutor(1)
other.dir = c.root + "/copy"
c.undo += [lambda: other.kill(0, 1, 2), lambda: other.kill_witness(0)]


def there(action):
    """Runs it on the thread that has the other network, as do the sockets and processes that it makes."""
    return site.submit(action).result()


def feed(cluster, *args):
    """The exit code, the ids, and the last cursor."""
    p = cluster.verb("feed", "--timeout", "20s", *args)
    return p.returncode, [json.loads(line)["id"] for line in p.out.splitlines()], (re.findall(r"--after (\S+)", p.err) or [None])[0]


def pay(node, name, count):
    client = Client(node)
    return [id for i in range(count) if client.call("TXN", id := "%s:%d" % (name, i), "ADD", "a", -1, "ADD", "b", 1) == "COMMITTED"]


def start_the_copy():
    need(ctypes.CDLL(None).unshare(NEW_NETWORK) == 0, "another network"); sh("ip link set lo up")
    c.undo.insert(0, other.begin("up", "--port", PORT + OFFSET).kill)
    need(until(lambda: all(Client(OFFSET + node).call("PING")[0] != "!" for node in range(3)), 60), "the copy's start")
    need(until(lambda: other.verb("recover", "--accept-data-loss").returncode == 0, 60, 2), "recover")
    need(insist(OFFSET, "GET", "a") == "1000000", "a copy that serves")


need(insist(0, "SET", "a", 10**6) == "OK" and c.verb("down").returncode == 0, "the stop")
sh("cp -a '%s' '%s'" % (c.dir, other.dir))
need(c.verb("up").returncode == 0, "the original's start")
there(start_the_copy)
need(feed(c)[0] == 0 and there(lambda: feed(other))[0] == 0, "the feeds' start")
there(lambda: pay(OFFSET, "foreign", 20))
code, ids, cursor = there(lambda: feed(other))
need(code == 0 and len(ids) == 20, "the copy's cursor")
paid, began = [], now()
while now() - began < 120:
    paid += pay(0, "own%d" % len(paid), 10000)
    code, ids, _ = feed(c, "--after", cursor)
    say("after", len(paid), "payments, the copy's cursor gives", code, "and", len(ids), "lines")
    if code == 0: finish(1, "the original took the copy's cursor, exited with 0, and left out %d of %d payments" % (len(set(paid) - set(ids)), len(paid)))
    if code == 2: finish(0, "the copy's cursor is refused with 2")
finish(2, "the cursor is called expired, and the log has yet to reach its numbers")
