"""Small requests that compare large values, within every limit of docs/wire.md, at a node that leads many shards.
It keeps the standard heap of 2 GiB, and writes 1.5 GB. Arguments: [SHARDS]"""
from verdict import *
SHARDS, EACH, VALUE = int((sys.argv + [96])[1]), 15, b"v" * (1 << 20)
os.environ.pop("PIECEWISE_NODE_OPTIONS", None)


def main():
    c = Cluster(1, SHARDS)
    s, client = c.status(), Client(0, 30)
    keys = [["{%s}%d" % (key_on(s, shard), i) for i in range(EACH)] for shard in range(SHARDS)]
    for key in sum(keys, []): need(insist(client, "SET", key, VALUE) == "OK", "a stored value")
    say("stored", SHARDS * EACH, "values of 1 MiB"); time.sleep(10)
    replies = collections.Counter()
    def compare(id, shards):
        words = [w for shard in shards for key in keys[shard] for w in ("IFEQ", key, "x")]
        replies[Client(0, 30).call("TXN", id, *words).split()[0]] += 1
    compare("control", range(8)); need(replies.pop("DECLINED", 0), "the control, the same request on 8 shards")
    for round in range(3):
        threads = [threading.Thread(target=compare, args=("t%d.%d" % (round, first), range(first, min(first + 48, SHARDS)))) for first in range(0, SHARDS, 48)]
        for t in threads: t.start()
        for t in threads: t.join()
        time.sleep(2)
        if not c.alive(0): break
    print(c.log(0, 2), end="")
    if c.alive(0): return False, "the node lives: %s" % dict(replies)
    c.start(0); time.sleep(10)
    return True, "the node died of %d TXN calls of about 25 KB each; after a restart it %s" % (sum(replies.values()), "lives" if c.alive(0) else "dies again")


judge(main)
