"""B429, the mirror of B428. A leader that is cut off from its followers logs a yes. The coordinator stalls for a moment, so the next leader gets a
withdrawal first, and votes no on the same attempt. Later `recover` goes on from the first leader, the only survivor. Each TXN that is then half applied must be listed.
With `far`, the ids are on the healthy shard. With `control`, the withdrawal comes before the cut."""
from scenes import *

c = Nodes(6, 2, "--no-balance", "--repair-after", 3600)
move(c, 0, 0, 1, 2); move(c, 1, 3, 4, 5); need(c.wait(90), "the moves")
key = lambda name, low, high: next(k for i in range(999) if low <= slot(k := "%s-%d" % (name, i)) < high)
N = 8; payers = [key("payer%d" % i, 8192, 12288) for i in range(N)]
payees = [key("far%d" % i, 0, 8192) for i in range(N)]
pay = [["TXN", "{%s}pay" % (b if "far" in sys.argv else a), "ADDMIN", a, -30, 0, "ADD", "{%s}paid" % a, 30, "ADD", b, 30] for a, b in zip(payers, payees)]
add = lambda node, n: need(insist(node, "TXN", "{a}top%f" % now(), *[w for a in payers for w in ("ADD", a, n)]) == "COMMITTED", "the change of funds")
for i in range(300): insist(i % 6, "TXN", "warm%d" % i, "ADDMIN", "a", -1, -100, "ADD", "b", 1)
add(0, 30)
if CONTROL: add(0, -30)
old = shard(c, 1)["leader"]; others = [n for n in (3, 4, 5) if n != old]
clients, told = [Client(0) for _ in pay], {}
for k in clients: k.call("MSET", "a", 1, "b", 1)
def send(k, words): told[words[1]] = insist(0, *words) if unsure(r := k.call(*words)) else r
threads = [threading.Thread(target=send, args=it) for it in zip(clients, pay)]
cut([old], others)
for t in threads: t.start()
time.sleep(.015); [pause(c, n) for n in (0, 1, 2)]; began = now()
time.sleep(.03); add(others[0], 0 if CONTROL else -30); resume(c, 0); time.sleep(.15); resume(c, 1); resume(c, 2); say("stalled for %.2f s" % (now() - began))
for t in threads: t.join()
say([told[p[1]] for p in pay], insist(0, "MGET", *payers, *payees))
for node in old, others[0]: say(node, [(x["kind"], x["attempt"]["number"]) for x in ask(node, "RECOVER", "LOG", 1, 0, 1, 2000)["signs"] if x["kind"] in ("YES", "NO")][-10:])
time.sleep(3); c.kill(*others)
if "late" in sys.argv: time.sleep(45)
need((p := c.recover("--lost", "%d,%d" % tuple(others))).returncode == 0, "recover")
time.sleep(3); bad = 0
for words, a, b in zip(pay, payers, payees):
    got, status = [int(v or 0) for v in insist(0, "MGET", a, "{%s}paid" % a, b)], insist(0, "TXN.STATUS", words[1])
    say(words[1], "told:", told[words[1]], "listed:", words[1] in p.out, "payer, paid, payee:", got, "status:", str(status)[:20], "resend:", str(insist(0, *words))[:20], insist(0, "MGET", a, "{%s}paid" % a, b))
    bad += got[1] != got[2] and words[1] not in p.out
finish(int(bad > 0), "%d payments are half applied and unlisted" % bad)
