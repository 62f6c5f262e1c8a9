"""Clients pipeline reads of large values at a node with one thread, and leave. Long afterwards it serves no such read.

Arguments: [SECONDS], for which to keep asking; 15 by default."""
from transactions import *
import contextlib

c = Cluster(1, 96, "--threads", 1)
status, client, limit = healthy(c), Client(0, 30), int((sys.argv + [15])[1])
keys = [key_on(status, i % 96, "k%d-" % i) for i in range(192)]
for key in keys: insist(client, "SET", key, "v" * 1_040_000)
if unsure(client.call("MGET", *keys[:3])): finish(UNDECIDED, "a read failed before the crowd came")
snapshots = lambda: b"".join(encode("MGET", *random.sample(keys, 7)) for _ in range(100))
gets = lambda: b"".join(encode("GET", random.choice(keys)) for _ in range(2000))
pipelines, end = [make() for make in (snapshots, gets) for _ in range(5)], now() + 15


def read():
    while now() < end:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT), 10) as s:
            s.sendall(random.choice(pipelines))
            time.sleep(3)


crowd = [threading.Thread(target=read) for _ in range(400)]
for t in crowd: t.start()
for t in crowd: t.join()
gone = now()
while unsure(reply := Client(0, 5).call("MGET", *keys[:3])) and now() - gone < limit: time.sleep(.5)
if not c.alive(0): finish(UNDECIDED, "the node has ended")
finish(SHOWS if unsure(reply) else GONE, "%.0f s after the last reader had gone, an MGET got %s" % (now() - gone, reply.split()[0] if unsure(reply) else "its values"))
