"""Clients pipeline writes across all 256 shards of a node, and leave. Afterwards the node must answer every write within 5 s."""
import os
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms512m -Xmx2g")
from transactions import *
import contextlib

c = Cluster(1, 256, "--threads", 3)
status = healthy(c)
keys, client = [key_on(status, shard, "k%d-" % shard) for shard in range(256)], Client(0, 30)
for key in keys: insist(client, "SET", key, "v" * 16_000)
words = [word for key in keys for word in (key, 1)]
requests, end = encode("MSET", *words) * 100, now() + 30


def write():
    while now() < end:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT), 10) as s:
            s.sendall(requests)
            time.sleep(3)


crowd = [threading.Thread(target=write) for _ in range(400)]
for t in crowd: t.start()
for t in crowd: t.join()
gone = late = now()
while now() - gone < 40 and now() - late < 15:
    if unsure(Client(0, 5).call("SET", "other", 1)): late = now()
    time.sleep(1)
finish(SHOWS if late > gone else GONE, "the last SET of another key failed %.0f s after the writers had gone" % (late - gone))
