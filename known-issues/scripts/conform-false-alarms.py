"""An unchanged store, no faults. Adds within one shard and across shards meet reads of the same keys. `conform` must exit with 0.

Every reply is checked here first. Each writer has one add under way and 20 bits of each key, so a read says exactly which adds it saw.
The reads of a group of keys must form one chain, and each must include all that had ended before it, or before any add that it saw.
"""
import collections, itertools, os, sys, threading, time
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m -Xmx768m")
from cluster import *

SECONDS, BITS = 40, 20
# For each shard: the keys that are added to within it, the key that is added to across shards, and the keys that are read.
WORK = {1: ("ab", "a", "b"), 2: ("a", "b", "ab")}


def cannot_tell(why):
    print("CANNOT TELL:", why)
    sys.exit(2)


sys.excepthook = lambda *failure: (sys.__excepthook__(*failure), cannot_tell("the script failed"))


def add(tag, writer, keys):
    client = Client(writer)
    for n in itertools.count(1):
        words = ["TXN", f"{{{tag}}}{writer}.{n}"] + [w for key in keys for w in ("ADD", f"{{{tag}}}{key}", 1 << BITS * writer)]
        before[tag, writer, n], begun[tag][writer] = list(done[tag]), n
        while client.call(*words, *["ADD", elsewhere, 1] * (writer == 2)) != "COMMITTED" and time.time() < end + 30:
            time.sleep(0.01)
        with lock:
            done[tag][writer] = n
        if time.time() > end:
            return


def read(tag, node, keys, written):
    client = Client(node)
    while time.time() < end:
        least, values, most = list(done[tag]), client.call("MGET", *(f"{{{tag}}}{key}" for key in keys)), list(begun[tag])
        if isinstance(values, list):
            saw = {w: int(value or 0) >> BITS * w & (1 << BITS) - 1 for key, value in zip(keys, values) for w in range(3) if key in written[w]}
            floors = [least] + [before.get((tag, w, n), least) for w, n in saw.items()]
            reads.append(all(floor[w] <= n <= most[w] for w, n in saw.items() for floor in floors))
            chains[tag].add(tuple(saw.values()))
            with lock:
                done[tag][:] = [max(n, saw.get(w, 0)) for w, n in enumerate(done[tag])]


try:
    c = Cluster(3, 4, "--record", "all")
except AssertionError:
    cannot_tell("the cluster did not start")
c.wait() or cannot_tell("the cluster is not healthy")
status = c.status()
elsewhere, end, lock = key_on(status, 3), time.time() + SECONDS, threading.Lock()
begun, done, before, chains, reads, threads = {}, {}, {}, collections.defaultdict(set), [], []
for shard, (within, across, keys) in WORK.items():
    for tag in (key_on(status, shard, prefix) for prefix in "pqr"):
        begun[tag], done[tag], written = [0] * 3, [0] * 3, [within, within, across]
        threads += [threading.Thread(target=add, args=(tag, w, written[w]), daemon=True) for w in range(3)]
        threads += [threading.Thread(target=read, args=(tag, node, keys, written), daemon=True) for node in range(3)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
forks = sum(any(map(int.__gt__, one, other)) for chain in chains.values() for one, other in itertools.pairwise(sorted(chain)))
say(sum(map(sum, done.values())), "adds,", len(reads), "reads,", reads.count(False) + forks, "of them wrong")
if not all(reads) or forks or len(reads) < 5000:
    cannot_tell("a read was wrong, or there were too few")
c.kill(0, 1, 2)
ran = c.begin("conform", "--threads", 4, "--out", c.root + "/out")
print("\n".join(line[:230] for line in ran.communicate()[0].replace(c.root, "").splitlines()))
print({0: "OK: conform explains the recording", 1: "BUG: conform fails a correct store"}.get(ran.returncode, "CANNOT TELL: conform is inconclusive"))
sys.exit(min(ran.returncode, 2))
