"""One client pipelines TXNs that all set the same two keys. Other clients of that node, which write only keys of their own, one at a time, are refused. Nothing fails.

With `control`, each TXN of the pipeline has two keys of its own.
"""
import os
os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms512m -Xmx2g"
from scenes import *
from private import in_memory
import itertools, multiprocessing

HOT, ROUNDS = ("h0", "h1"), 4 if CONTROL else 10
in_memory()
c = Nodes(3, 8)
need(c.wait(60), "a healthy cluster")


def pipeline(name, seconds, hot):
    s, replies, numbers = socket.create_connection(("127.0.0.1", PORT)), collections.Counter(), itertools.count()
    def read():
        for line in s.makefile("rb"): replies[line.split()[0].decode()] += 1
    threading.Thread(target=read, daemon=True).start()
    threading.Timer(seconds, s.shutdown, [socket.SHUT_RDWR]).start()
    try:
        while True: s.sendall(b"".join(encode("TXN", "%s%d" % (name, i), *[w for k in HOT for w in ("SET", k if hot else "%s.%d" % (k, i), i)]) for i in itertools.islice(numbers, 500)))
    except OSError: say("the pipeline got", dict(replies))


def beside(name, seconds, hot):
    """The replies to the writes of four other clients of the same node, and how long each took."""
    sender, seen, end = multiprocessing.Process(target=pipeline, args=(name, seconds, hot)), [], now() + seconds
    def write(n):
        client = Client(0)
        while now() < end:
            began, key = now(), "own%d.%d" % (n, random.randrange(1000))
            seen.append((client.call("SET", key, 1).split()[0], now() - began, key)); time.sleep(.02)
    writers = [threading.Thread(target=write, args=(n,)) for n in range(4)]
    for each in (sender, *writers): each.start()
    for each in (sender, *writers): each.join()
    return seen


beside("warm", 6, False)
before, seen, status = marks(0), [], c.status()
for n in range(ROUNDS):
    time.sleep(2); seen += beside("t%d." % n, 10, not CONTROL)
    if any(reply != "OK" for reply, _, _ in seen): break
say("node 0 counted", {name: n - before.get(name, 0) for name, n in marks(0).items() if name.startswith(("refused", "waited")) and n > before.get(name, 0)})
refused = [shard_of(status, key)["id"] for reply, _, key in seen if reply != "OK"]
say("the two keys are on shards", [shard_of(status, key)["id"] for key in HOT], "and the refused SETs on", dict(collections.Counter(refused)), ";", c.brief())
finish(int(bool(refused)), "%d of %d SETs by other clients, on keys of their own, were refused; %d took over 1 s" % (len(refused), len(seen), sum(took > 1 for _, took, _ in seen)))
