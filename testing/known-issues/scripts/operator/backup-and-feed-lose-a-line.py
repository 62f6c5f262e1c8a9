"""A backup is taken beside payments with XADD. Later each stream is trimmed up to the last id that the backup has of it.
The backup and the feed after its cursor must give the lines of the live cluster. `control`: the payments rest during the backup."""
import os, sys
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m -Xmx768m")
from cluster import *
c = Cluster(3, 4); c.wait(); st = c.status(); k = Client(0); wrong = 0
ID = lambda text: tuple(map(int, text.split("-")))
for round in range(6):
    tags = [key_on(st, s["id"], "r%d." % round) for s in st["shards"]]; streams = ["lines:{%s}" % t for t in tags]; stop = False
    def pay(node):
        k = Client(node)
        while not stop:
            a, b = random.sample(tags, 2); words = ["TXN", uuid.uuid4().hex[:12]]
            for t, n in (a, -1), (b, 1): words += ["ADD", "bal:{%s}" % t, n, "XADD", "lines:{%s}" % t, "bal:{%s}" % t, "x"]
            while unsure(r := k.call(*words)): time.sleep(.1)
            assert r == "COMMITTED", r
            time.sleep(.005)
    def begin():
        threads = [threading.Thread(target=pay, args=(n % 3,)) for n in range(8)]; [t.start() for t in threads]; return threads
    threads = begin(); time.sleep(.5)
    if "control" in sys.argv: stop = True; [t.join() for t in threads]
    folder = "%s/backup%d" % (c.root, round); cursor = json.loads(c.verb("backup", "--to", folder, "--json").out)["cursor"]
    if stop: stop = False; threads = begin(); time.sleep(.3)
    stop = True; [t.join() for t in threads]
    copy = {s: [] for s in streams}
    for row in map(json.loads, subprocess.run([PROJECT + "/piecewise", "export", "--from", folder], capture_output=True, text=True, check=True).stdout.splitlines()):
        if row.get("stream") in copy and "txn" in row: copy[row["stream"]].append((ID(row["id"]), row["txn"]))
    saved = {s: {txn for _, txn in copy[s]} for s in streams}; nowhere = 0
    for s in streams:
        millis, number = max(copy[s])[0]; before = [e[1][1] for e in k.call("XRANGE", s, "-", "+")]
        nowhere += len(set(before[:int(k.call("XTRIM", s, "MINID", "%d-%d" % (millis, number + 1)))]) - saved[s])
    for line in map(json.loads, c.verb("feed", "--after", cursor).out.splitlines()):
        entries = iter(line.get("entries", []))
        for op in line["ops"]:
            if op[0] == "XADD": copy[op[1]].append((ID(next(entries)["id"]), line["id"]))
            if op[0] == "XTRIM": copy[op[1]] = [e for e in copy[op[1]] if e[0] >= ID(op[3])]
    for s in streams:
        live = {e[1][1]: e[0] for e in k.call("XRANGE", s, "-", "+")}; replayed = {txn: "%d-%d" % i for i, txn in copy[s]}
        if set(live) != set(replayed):
            wrong += 1; say(s, "only live:", {t: live[t] for t in live if t not in replayed}, "only replayed:", {t: replayed[t] for t in replayed if t not in live})
    say("round", round, ": trimmed lines that the backup lacks:", nowhere)
    if wrong: break
if wrong: print("BUG: in %d streams the backup and the feed do not give the live cluster's lines" % wrong); sys.exit(1)
print("ok")
