"""Shards go on reading large values for clients that have long gone, and meanwhile serve no large value to anyone else.

Arguments: [SECONDS], for which to keep asking; 5 by default."""
from verdict import *
import contextlib
os.environ.pop("PIECEWISE_NODE_OPTIONS", None)


def main():
    c = Cluster(1, 32, "--threads", 8)
    keys, client = ["k%d" % i for i in range(352)], Client(0, 30)
    for key in keys: need(insist(client, "SET", key, b"v" * 1_040_000) == "OK", "a stored value")
    need(not unsure(client.call("MGET", *keys[:7])), "the control, a read before the crowd")
    end = now() + 20
    def read(request):
        while now() < end:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT), 10) as s:
                s.sendall(request())
                time.sleep(4)
    gets = lambda: b"".join(encode("GET", random.choice(keys)) for _ in range(200))
    compare = lambda: encode("TXN", "t%f" % random.random(), *[w for key in keys[:300] for w in ("IFEQ", key, "x")]) + b"".join(encode("MGET", *random.sample(keys, 7)) for _ in range(50))
    crowd = [threading.Thread(target=read, args=(request,)) for request in [gets] * 300 + [compare] * 100]
    for t in crowd: t.start()
    for t in crowd: t.join()
    gone, limit = now(), int((sys.argv + [5])[1])
    while unsure(reply := Client(0, 30).call("MGET", *keys[:7])) and now() - gone < limit: time.sleep(.5)
    need(c.alive(0), "a node that lives")
    return unsure(reply) or now() - gone > limit, "%.0f s after the last reader had gone, an MGET got %s" % (now() - gone, reply.split()[0] if unsure(reply) else "its values")


judge(main)
