"""Clients pipeline reads across all 256 shards of a node, and leave. From 20 s afterwards, the node must answer every write within 5 s."""
import os
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms512m -Xmx2g")
from transactions import *
import contextlib

c = Cluster(1, 256, "--threads", 3)
status, client = healthy(c), Client(0, 30)
keys = [key_on(status, shard, "k%d-" % shard) for shard in range(256)]
for key in keys: insist(client, "SET", key, "v" * 16_000)
if unsure(client.call("MGET", *keys)): finish(UNDECIDED, "a read failed before the crowd came")
requests, end = encode("MGET", *keys) * 100, now() + 30


def read():
    while now() < end:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT), 10) as s:
            s.sendall(requests)
            time.sleep(3)


crowd = [threading.Thread(target=read) for _ in range(400)]
for t in crowd: t.start()
for t in crowd: t.join()
gone = now()
time.sleep(20)
while not unsure(reply := Client(0, 5).call("SET", "other", 1)) and now() - gone < 40: time.sleep(.5)
finish(SHOWS if unsure(reply) else GONE, "%.0f s after the last reader had gone, a SET of another key got %s" % (now() - gone, reply.split()[0]))
