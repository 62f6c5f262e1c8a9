"""A crowd of libraries leaves small replies unread on a full node. Each resends a pipeline that breaks, and no INCR may run twice."""
import os
os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms192m -Xmx256m -Xmn48m -XX:TieredStopAtLevel=1"
from apps import *

CROWD, READS = 120, 20_000
c = Nodes(3, 1)
need(insist(0, "SET", "small", "x" * 150) == "OK", "the value")
reads, may_read = encode("GET", "small") * READS, threading.Event()


def connect():
    """With small segments the kernel holds little, so a small crowd will do."""
    client = Client(0)
    client.s = socket.socket()
    client.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
    client.s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    client.s.settimeout(60)
    client.s.connect(("127.0.0.1", PORT))
    client.f = client.s.makefile("rb")
    need(client.call("CLIENT", "SETINFO", "LIB-NAME", "Lettuce") == "OK", "the handshake")
    return client


def pipeline(index):
    for attempt in range(2):
        client = connect()
        try:
            client.s.sendall(encode("INCR", "n%d" % index) + (b"" if attempt else reads))
            may_read.wait()
            return [client.read() for _ in range(1 if attempt else 1 + READS)]
        except OSError: pass


threads = [threading.Thread(target=pipeline, args=[index], daemon=True) for index in range(CROWD)]
for thread in threads: thread.start()
if not CONTROL: until(lambda: "no room" in open(c.data(0) + ".log").read(), 30)
may_read.set()
for thread in threads: thread.join()
twice = insist(1, "MGET", *("n%d" % index for index in range(CROWD))).count("2")
finish(int(twice > 0), twice, "of", CROWD, "INCRs ran twice")
