"""A replica that missed a transfer is copying its shard when the other two are lost.
After `recover`, the transfer must be whole or absent."""
from scenes import *


def log_of(node): return next((log for log in (ask(node, "RECOVER", "WAITING") or {}).get("replicas", []) if log["group"] == 0), {})


c = Nodes(3, 1, "--repair-after", 3600, "--save-every", 10)
need(c.wait(60) and insist(0, "MSET", "b", 100, "a", 0) == "OK", "the opening balances")
for _ in range(30): insist(0, "SET", "later", 1); time.sleep(.1)
c.kill(2)
need(insist(0, "TXN", "{a}payment", "ADD", "b", -30, "ADD", "a", 30) == "COMMITTED", "the transfer")
end, page = log_of(0)["applied"] + 2, 0
# By its slot, the filler is copied after the payer and before the payee.
while page < 200 or min(log_of(n)["forgotten"] for n in (0, 1)) <= end:
    filler = (word for n in range(500) for word in ("{c}%d-%d" % (page % 200, n), "x" * 1000))
    need(insist(0, "MSET", *filler) == "OK" and now() < 120, "the trimming of the logs")
    page += 1; time.sleep(.05)
c.spawn(2)
need(until(lambda: log_of(2).get("exact_from"), 60, .02), "the copy")
time.sleep(1)
c.kill(0, 1)
need((p := c.recover("--lost", "0,1")).returncode == 0 and "IN PART" in p.out, "a recovery from half a copy")
a, b = int(insist(2, "GET", "a")), int(insist(2, "GET", "b"))
finish(int(a + b != 100), "listed: %s; the accounts have %d and %d of 100" % ("{a}payment" in p.out, b, a))
