"""Node 0 was down for a while and is copying a snapshot of shard 0, when nodes 1 and 2 are lost. Its own disk has no fault.
Its table then has new balances beside old undecided transfers. With `control` the two are lost before the copy begins."""
from placement import *
c = Nodes(3, 16, "--save-every", 100)
tag = lambda first, last: next(t for i in range(10**6) if first <= slot(t := "t%d" % i) <= last)
payer, filler, payee = tag(0, 50), tag(900, 1023), tag(1024, 2047)
for i in range(0, 12000, 200): need(insist(1, "MSET", *[w for j in range(i, i + 200) for w in ("{%s}%d" % (filler, j), "f" * 1000)]) == "OK", "the filler")
payers = ["{%s}%d" % (payer, i) for i in range(1000)]
need(insist(1, "MSET", *[w for key in payers for w in (key, 1)]) == "OK", "a write")
paid = []
def pay(w):
    client = Client(1)
    for key in payers[w::8]: paid.append(client.call("TXN", "{%s}%s" % (payee, key), "ADDMIN", key, -1, 0, "ADD", payee, 1))
threads = [threading.Thread(target=pay, args=(w,)) for w in range(8)]
for t in threads: t.start()
until(lambda: len(paid) > 300, 60, .005); c.kill(0)
for t in threads: t.join()
time.sleep(12)
client = Client(1, 20)
need(all(until(lambda: client.call("SET", filler, "x" * 60000) == "OK", 60) for _ in range(1200)) and ask(1, "NODE")["marks"].get("log truncated"), "the log is cut")
if "control" in sys.argv:
    c.erase(1, 2); c.spawn(0); c.answer(0)
else:
    c.node(0, "--config", c.dir + "/cluster.json", "--id", 0, "--link-delay", 50000)
    need(until(lambda: (ask(0, "NODE") or {"marks": {}})["marks"].get("fetch"), 60, .02), "a copy begins")
    time.sleep(2); c.kill(1, 2)
    need("table copied" not in ask(0, "NODE")["marks"], "the copy is unfinished")
    c.erase(1, 2)
deaths, codes = 0, []
for _ in range(3):
    if c.alive(0): codes.append(c.verb("recover", "--lost", "1,2", "--accept-data-loss", "--timeout", "30s").returncode); time.sleep(2)
    if c.alive(0): break
    deaths += 1; c.spawn(0); c.answer(0, limit=20); time.sleep(8)
if deaths: say(*[l.strip()[:200] for l in open(c.data(0) + ".log") if "BrokenPromise" in l][:1])
reply = insist(0, "GET", payers[0], limit=5)
finish(int(deaths > 0 or unsure(reply)), "recover exited with %s; the only survivor died %d times; GET of a payer gives %r" % (codes, deaths, reply))
