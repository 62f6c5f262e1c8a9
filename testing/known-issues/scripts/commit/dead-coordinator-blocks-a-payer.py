#!/usr/bin/env python3
"""P166. A node that holds no shard is killed amid a pipeline of payments, each from one payer to 900 payees on 256 shards. Every shard stays healthy.
The payer's balance must be readable again within 2 s, ten times the promised 200 ms. The control has 4 payees in each payment."""
from faults import *

PAYEES = 4 if mode("") == "control" else int(os.environ.get("PAYEES", 900))
c = Nodes(3, 256)
def coordinator():
    c.node(3, "--join", "127.0.0.1:%d" % PORT, "--as", "127.0.0.1:%d,127.0.1.4:%d" % (PORT + 3, PORT + 503), "--no-shards")
    need(until(lambda: Client(3).call("PING") == "PONG", 60), "a node that only coordinates")
coordinator()
need(c.wait(60), "a healthy cluster")
need(insist(0, "SET", "payer", 10**12) == "OK", "the opening")
worst, serial = 0, iter(range(10**9))
for round in range(3):
    replies = collections.Counter()
    def pay():
        client = Client(3)
        while not replies["!lost"] and not replies["!down"]:
            replies.update(r.split()[0] for r in client.many([["TXN", "t%d" % next(serial), "ADDMIN", "payer", -PAYEES, 0] +
                [w for _ in range(PAYEES) for w in ("ADD", "a%d" % random.randrange(10**6), 1)] for _ in range(int(os.environ.get("DEPTH", 10)))]))
    threads = [threading.Thread(target=pay, daemon=True) for _ in range(int(os.environ.get("CLIENTS", 1)))]
    for t in threads: t.start()
    time.sleep(6)
    began = now(); insist(0, "GET", "payer"); before = now() - began
    c.kill(3); began = now()
    reply = insist(0, "GET", "payer", limit=60)
    worst = max(worst, blocked := now() - began)
    for t in threads: t.join()
    say(dict(replies), "GET payer took %.2f s under load, and %.2f s after the kill:" % (before, blocked), reply)
    if worst > 2: finish(1, "the payer was blocked for %.1f s after its coordinator died, with every shard healthy" % worst)
    if round < 2: coordinator()
finish(0, "the payer was blocked for at most %.1f s" % worst)
