"""A shard that has a leader and cannot commit locks ever more keys on the healthy shards, and in the end stops them altogether.

Of shard 3's replicas one is dead and one has a hung disk. With the argument `control` both are dead."""
from transactions import *
control = sys.argv[1:] == ["control"]

c, s = one_shard_apart(4)
if not control: own_disk(c, 4)
if not c.wait(60, lambda s: s["shards"][3]["leader"] == 0 and all(x["state"] == "healthy" for x in s["shards"])): finish(UNDECIDED, "node 0 does not lead shard 3")
accounts = ["a:%d" % i for i in range(2000)]
sample = random.Random(0).sample([k for k in accounts if shard_of(s, k)["id"] != 3], 200)
untouched = [key_on(s, shard, "untouched") for shard in range(3)]


def offer(node, rate, command, seconds):
    link, r, end = socket.create_connection(("127.0.0.1", PORT + node)), random.Random(node), now() + seconds
    def drain():
        try:
            while link.recv(1 << 16): pass
        except OSError: pass
    threading.Thread(target=drain, daemon=True).start()
    while now() < end: link.sendall(encode(*command(r))); time.sleep(1 / rate)
    link.shutdown(socket.SHUT_RDWR)


def phase(label, rate, command, seconds):
    threads = [threading.Thread(target=offer, args=(n, rate, command, seconds)) for n in range(3)]
    for t in threads: t.start()
    for t in threads: t.join()
    time.sleep(6)
    refused = [k for k in untouched if unsure(Client(1, 10).call("GET", k))]
    locked = None if refused else sum(map(unsure, Client(1, 60).many([["GET", k] for k in sample])))
    say("%s: %s of 200 accounts on healthy shards cannot be read; %d of 3 healthy shards refuse a key that nobody uses; in doubt %s"
        % (label, "(not counted)" if refused else locked, len(refused), c.status()["in_doubt"]))
    return locked, len(refused)


def transfer(r):
    a, b = r.sample(accounts, 2)
    return "TXN", "t%x" % random.getrandbits(64), "ADD", a, -1, "ADD", b, 1


if phase("no fault", 60, transfer, 3) != (0, 0): finish(UNDECIDED, "keys were unreadable before the fault")
c.kill(3)
c.kill(4) if control else hang_disk(c, 4)
early, _ = phase("10 s of transfers", 60, transfer, 10)
late, _ = phase("40 s more", 60, transfer, 40)
_, stopped = phase("40 s of MGETs of 1,000 other keys", 10, lambda r: ["MGET", *("w:%x" % r.getrandbits(40) for _ in range(1000))], 40)
finish(SHOWS if None in (early, late) or late > early + 15 or stopped else GONE,
       "unreadable accounts on healthy shards went from %s to %s of 200, and then %d of 3 healthy shards refused everything" % (early, late, stopped))
