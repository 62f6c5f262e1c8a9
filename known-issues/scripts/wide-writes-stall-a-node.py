"""Clients pipeline writes across all 256 shards of a node, and leave. From 5 s afterwards, the node must answer every write within 5 s."""
import os
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms512m -Xmx2g")
from transactions import *
import contextlib

c = Cluster(1, 256, "--threads", 3)
status = healthy(c)
words = [word for shard in range(256) for word in (key_on(status, shard, "k%d-" % shard), "v")]
insist(Client(0, 30), "MSET", *words)
requests, end = encode("MSET", *words) * 100, now() + 30


def write():
    while now() < end:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT), 10) as s:
            s.sendall(requests)
            time.sleep(3)


crowd = [threading.Thread(target=write) for _ in range(400)]
for t in crowd: t.start()
for t in crowd: t.join()
gone = now()
time.sleep(5)
while not unsure(reply := Client(0, 5).call("SET", "other", 1)) and now() - gone < 25: time.sleep(.5)
finish(SHOWS if unsure(reply) else GONE, "%.0f s after the last writer had gone, a SET of another key got %s" % (now() - gone, reply.split()[0]))
