"""A node whose clock is ahead is paused while a prepare waits in it for a connection. It sends it on waking, when the id has been forgotten.

The network delays nothing: its only fault is a short cut, which makes the node dial again. With the argument `control`, the clock is right."""
import glob
from transactions import *
from placement import cut, heal, until
sys.excepthook = setup_failed

c = Cluster(4, 1, "--no-balance", "--repair-after", 100000, "--retention", 4); healthy(c)
PAUSED, ahead = 3, "+0" if "control" in sys.argv else "+100"
c.kill(PAUSED)
c.start(PAUSED, env={"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": ahead,
                     "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"})
leader = healthy(c)["shards"][0]["leader"]
first, second = Client(PAUSED), Client(leader)


def sockets(state):
    """The paused node's sockets to the leader that are in this state."""
    ends = ["%02X01007F:" % (node + 1) for node in (PAUSED, leader)]
    rows = [line.split() for table in glob.glob("/proc/net/tcp*") for line in open(table)]
    return {row[1] for row in rows if ends[0] in row[1] and ends[1] in row[2] and row[3] == state}


ESTABLISHED, DIALLING = "01", "02"
insist(first, "TXN", "warm", "ADD", "w", 1)
cut([PAUSED], [leader])
if not until(lambda: not sockets(ESTABLISHED), 20, .01): finish(UNDECIDED, "the node did not hang up")
# What waits for a dial is dropped with it, so the transaction must not meet one that is about to be given up.
if old := sockets(DIALLING): until(lambda: sockets(DIALLING) != old, 2, .002)
first.s.sendall(encode("TXN", "pay", "ADD", "n", 1)); time.sleep(.1)
os.kill(c.pid(PAUSED), signal.SIGSTOP); heal()

if (reply := insist(second, "TXN", "pay", "ADD", "n", 1)) != "COMMITTED": finish(UNDECIDED, "the resend got %s" % reply)
if not until(lambda: insist(second, "TXN.STATUS", "pay") == "UNKNOWN", 30): finish(UNDECIDED, "the id was not forgotten")
if insist(second, "GET", "n") != "1": finish(UNDECIDED, "it was not applied once before the node woke")
os.kill(c.pid(PAUSED), signal.SIGCONT)
first.s.settimeout(20); reply = first.read(); time.sleep(1)
count = insist(second, "GET", "n")
finish(GONE if count == "1" else SHOWS, "the first copy got %s on waking, and the transaction was applied %s times" % (reply.split()[0], count))
