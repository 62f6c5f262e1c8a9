"""On 256 shards, `feed --follow` reads a busy shard at only 100 to 150 KB a second, while it has CPU to spare. It falls behind, and its cursor expires.

One shop, whose keys share a hash tag, takes 300 payments a second, each with a line of 2 KB. The retention time is 40 s, so that the end comes soon.
With "control" the cluster has 16 shards, and the load is the same. An argument that is a number is the number of shards.
"""
from scenes import *
from private import in_memory

SHARDS = 16 if CONTROL else next((int(a) for a in sys.argv[1:] if a.isdigit()), 256)
RATE, PAYERS, LINE, SECONDS = 300, 6, "x" * 2000, 130
in_memory()
c = Nodes(3, SHARDS, "--retention", 40)
cursor = c.verb("feed").err.split()[-1]
reader = c.begin("feed", "--after", cursor, "--follow")
printed, paid = [0], [0]


def read():
    for _ in reader.stdout: printed[0] += 1


def pay(payer):
    client, began = Client(0), now()
    for turn in range(SECONDS * RATE // PAYERS):
        id = "{shop}p%d-%d@%d" % (payer, turn, time.time() * 1000 + 20000)
        reply = client.call("TXN", id, "ADD", "{shop}:customer:%d" % payer, -1, "ADD", "{shop}:till", 1, "SET", "{shop}:line:%d:%d" % (payer, turn % 500), LINE)
        paid[0] += reply == "COMMITTED"
        time.sleep(max(0, began + (turn + 1) * PAYERS / RATE - now()))


def cpu():
    fields = open("/proc/%d/stat" % reader.pid).read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


threading.Thread(target=read, daemon=True).start()
for payer in range(PAYERS): threading.Thread(target=pay, args=[payer], daemon=True).start()
began, before = now(), (0, 0, 0)
while now() - began < SECONDS - 5 and reader.poll() is None:
    latest = paid[0], printed[0], cpu()
    say("a second: %d paid, %d printed, with %.0f%% of a core; %d behind" % (*((a - b) / 10 for a, b in zip(latest[:2], before)), (latest[2] - before[2]) * 10, latest[0] - latest[1]))
    before = latest
    until(lambda: reader.poll() is not None, 10)
if reader.poll() is not None:
    error = reader.stderr.read()
    say(error.strip()[:120])
    need("expired" in error, "a reader that ends only by expiry")
    finish(1, "a reader that never stopped lost its cursor after %.0f s, with %d of %d payments printed" % (now() - began, printed[0], paid[0]))
reader.kill()
if printed[0] < paid[0] * .7: finish(1, "the reader has printed only %d of %d payments, and falls further behind" % (printed[0], paid[0]))
need(paid[0] > RATE * SECONDS * .6, "the load")
finish(0, "the reader kept up: %d of %d" % (printed[0], paid[0]))
