"""A cold copy is recovered at its original's own addresses, while the original is stopped, and pays. Its feed's cursor is then given to the
original, which has gone on with payments of its own. That must never be accepted.

Arguments: [control]      (in the control the copy has other ports)
"""
import re
from scenes import *
from private import in_memory

OFFSET = 50 * CONTROL
in_memory()
c = Nodes(3, 1)
original, copy = c.dir, c.root + "/copy"


def feed(*args):
    """The exit code, the ids, and the last cursor."""
    p = c.verb("feed", "--timeout", "20s", *args)
    return p.returncode, [json.loads(line)["id"] for line in p.out.splitlines()], (re.findall(r"--after (\S+)", p.err) or [p.err.strip()[-80:]])[0]


def pay(node, name, count):
    client = Client(node)
    return [id for i in range(count) if client.call("TXN", id := "%s:%d" % (name, i), "ADD", "a", -1, "ADD", "b", 1) == "COMMITTED"]


need(insist(0, "SET", "a", 10**6) == "OK" and feed()[0] == 0, "the feed's start")
need(c.verb("down").returncode == 0, "the stop")
sh("cp -a '%s' '%s'" % (original, copy))
c.dir = copy
starting = c.begin("up", "--port", PORT + OFFSET); atexit.register(starting.kill)
need(until(lambda: all(Client(OFFSET + node).call("PING")[0] != "!" for node in range(3)), 60), "the copy's start")
need(until(lambda: c.verb("recover", "--accept-data-loss").returncode == 0, 60, 2), "recover")
need(insist(OFFSET, "GET", "a") == "1000000" and feed()[0] == 0, "a copy that serves")
pay(OFFSET, "foreign", 20)
code, ids, cursor = feed()
need(code == 0 and len(ids) == 20, "the copy's cursor")
need(c.verb("down").returncode == 0, "the copy's stop")
c.dir = original
need(c.verb("up").returncode == 0 and c.wait(60), "the original's start")
paid = []
for turn in range(5):
    paid += pay(0, "own%d" % turn, 500)
    code, ids, told = feed("--after", cursor)
    say("after", len(paid), "payments, the copy's cursor gives", code, "and", len(ids), "lines:", told)
    if code == 0: finish(1, "the original took the copy's cursor, exited with 0, and printed %d of its %d payments" % (len(ids), len(paid)))
    if code == 2: finish(0, "the copy's cursor is refused with 2")
finish(2, "the cursor is called expired, and the log has yet to reach its numbers")
