"""A node is known by a name in /etc/hosts. It moves to another address, and the file is brought up to date. A Java client that was running must
find it again, as a client in a new process does.

Arguments: [control]      (in the control the node restarts at the same address)
"""
from javaclient import *
from machines import Machines
from private import own_mounts

SCRATCH = tempfile.mkdtemp(dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, SCRATCH, True)


def payer():
    client = Program(java("Shell.java", "pay0:%d" % PORT))
    need(client.line() == "connected", "a client")
    return client


def name(address):
    with open(SCRATCH + "/hosts", "w") as hosts: hosts.write("127.0.0.1 localhost\n%s pay0\n" % address)


class Named(Machines):
    @staticmethod
    def addresses(node): return "pay0:%d,127.0.1.1:%d" % (PORT, PORT + 500)


name("127.0.0.1"); open(SCRATCH + "/resolv", "w").write("nameserver 127.0.0.53\n")
own_mounts()
sh("mount --bind %s/hosts /etc/hosts && mount --bind %s/resolv /etc/resolv.conf" % (SCRATCH, SCRATCH))
c = Named((0,))
need(insist(0, "SET", "alice", 1000) == "OK", "the account")
running = payer()
need(running.ask("pay", "alice", "bob").startswith("Committed"), "the first payment")
c.kill(0); name("127.0.0.1" if CONTROL else "127.0.0.2"); c.spawn(0)
need(until(lambda: open(c.data(0) + ".log").read().count("serves clients") == 2, 60), "the restart")
need(payer().ask("pay", "alice", "bob").startswith("Committed"), "the payment of a new process")
for _ in range(2):
    outcome = running.ask("pay", "alice", "bob"); say(outcome)
    if outcome.startswith("Committed"): finish(0, "the running client has found the node")
finish(1, "a new process pays, and a minute later the running client still dials the old address: " + outcome)
