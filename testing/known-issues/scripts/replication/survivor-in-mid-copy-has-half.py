"""A replica that missed a transfer is copying its shard when the other two are lost.
After `recover`, the transfer must be whole or absent."""
from scenes import *

c = Nodes(3, 1, "--repair-after", 3600, "--save-every", 1)
need(c.wait(60) and insist(0, "MSET", "b", 100, "a", 0) == "OK", "the opening balances")
# By its slot, the filler is copied after the payer and before the payee.
for page in range(200):
    need(insist(0, "MSET", *(word for n in range(500) for word in ("{c}%d-%d" % (page, n), "x" * 1000))) == "OK", "the filler")
time.sleep(3)
c.kill(2)
need(insist(0, "TXN", "{a}payment", "ADD", "b", -30, "ADD", "a", 30) == "COMMITTED", "the transfer")
for _ in range(40): insist(0, "SET", "later", 1); time.sleep(.5)
c.spawn(2)
need(until(lambda: "copying" in json.dumps(ask(2, "NODE")), 60, .02), "the copy")
time.sleep(1)
c.kill(0, 1)
need((p := c.recover("--lost", "0,1")).returncode == 0 and "IN PART" in p.out, "a recovery from half a copy")
a, b = int(insist(2, "GET", "a")), int(insist(2, "GET", "b"))
finish(int(a + b != 100), "listed: %s; the accounts have %d and %d of 100" % ("{a}payment" in p.out, b, a))
