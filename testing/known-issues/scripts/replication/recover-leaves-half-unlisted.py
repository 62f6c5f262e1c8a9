"""A transfer spans two shards. Once their votes are forgotten, `recover` takes the id's shard back to before it.
The transfer must be listed, or its resend must not debit the payer again."""
from scenes import *

c = Nodes(5, 2, "--no-balance", "--repair-after", 3600)
move(c, 0, 0, 1, 2); move(c, 1, 3, 4, 2)
need(c.wait(60) and insist(0, "SET", "b", 100) == "OK", "the opening balance")
c.kill(2)
pay = ["TXN", "{a}payment", "ADD", "b", -30, "ADD", "a", 30]
need(insist(0, *pay) == "COMMITTED", "the transfer")
for _ in range(45): insist(0, "MSET", "{a}later", 1, "{b}later", 1); time.sleep(1)
c.kill(3, 4)
need(c.start(2).returncode == 0 and (p := c.recover("--lost", "3,4")).returncode == 0, "recover")
resend, payer = insist(0, *pay), insist(0, "GET", "b")
finish(int(payer != "70"), "listed: %s; the resend gets %r, and the payer has %s of 100" % ("{a}payment" in p.out, resend, payer))
