"""A shard holds 600 MiB of documents, and an outbox that workers poll. The outbox is filled and emptied.
writes: after 15,000 entries (under 2 MiB), the polls must not have the node write more than 100 MiB of table files. In the control nobody polls.
stalls: after 150,000 entries, payments on other keys must go on. In the control the shard holds 1 MiB of documents.

Arguments: writes | stalls [control]
"""
from scenes import *
from private import in_memory

STALLS = "stalls" in sys.argv
in_memory()
documents = tempfile.NamedTemporaryFile(dir=os.environ.get("WORK"))
for i in range(16 if STALLS and CONTROL else 600 * 16): documents.write(encode("SET", "doc:%d" % i, os.urandom(65536)))
documents.flush()
c = Nodes(1, 1, "--load", documents.name); documents.close()
for first in range(0, 150_000 if STALLS else 15_000, 1000):
    need(insist(0, "MSET", *[w for i in range(first, first + 1000) for w in ("{outbox}:%09d" % i, "x" * 100)]) == "OK", "filling the outbox")
for first in range(0, 150_000 if STALLS else 15_000, 1000):
    need(not unsure(insist(0, "DEL", *["{outbox}:%09d" % i for i in range(first, first + 1000)])), "emptying the outbox")


def tables():
    found = {}
    for file in os.scandir(c.data(0) + "/table"):
        try: found[file.name] = file.stat().st_size if file.name.endswith(".sst") else 0
        except OSError: pass
    return found


def poll():
    client = Client(0)
    while now() < end: client.call("SCAN", 0, "MATCH", "{outbox}:*", "COUNT", 100); time.sleep(.05)


def pay():
    client = Client(0)
    while now() < end:
        began = now()
        reply = client.call("TXN", os.urandom(8).hex(), "ADD", "alice", -1, "ADD", "bob", 1)
        payments.append((now() - began, reply[:9])); time.sleep(.05)


time.sleep(3)
old, seen, payments, end = tables(), {}, [], now() + 25
workers = [threading.Thread(target=job) for job in [pay] + [poll] * (0 if CONTROL and not STALLS else 4)]
for worker in workers: worker.start()
while now() < end: seen.update(tables()); time.sleep(.1)
for worker in workers: worker.join()
written = sum(size for name, size in seen.items() if name not in old) >> 20
stalled = sum(wait for wait, _ in payments if wait > .5)
say("payments:", dict(collections.Counter(reply for _, reply in payments)), "the slowest took %.1f s" % max(payments)[0])
finish(int(stalled > 5 if STALLS else written > 100), "in 25 s the node wrote %d MiB of table files, and payments stood still for %.0f s" % (written, stalled))
