"""A cluster is restored from a backup on ten shards. It then loses every replica of the eight that keep the restored ids, one of which has an old transfer's id.
The transfer's resend must not debit the payer again."""
from scenes import *

c = Nodes(3, 2)
pay = ["TXN", "{b}payment", "ADD", "a", -30, "ADD", "b", 30]
need(insist(0, "SET", "a", 100) == "OK" and insist(0, *pay) == "COMMITTED", "the transfer")
need(c.verb("backup", "--to", c.root + "/backup").returncode == 0 and c.verb("down").returncode == 0, "the backup")
c.dir, c.n = c.root + "/restored", 5
shape = ["--nodes", 5, "--shards", 10, "--port", PORT]
need(c.verb("restore", "--from", c.root + "/backup", *shape).returncode == 0, "the restore")
need(c.verb("up", "--no-balance", "--repair-after", 3600).returncode == 0, "its start")
for it in range(10): move(c, it, *((3, 4, 2) if it < 8 else (0, 1, 2)))
need(c.wait(60), "the moves")
time.sleep(15)  # The former replicas are erased.
c.kill(2, 3, 4)
need((p := c.recover("--lost", "2,3,4")).returncode == 0 and "EMPTY" in p.out, "a recovery with no survivor")
resend, payer = insist(0, *pay), insist(0, "GET", "a")
finish(int(payer != "70"), "listed: %s; the resend gets %r, and the payer has %s of 100" % ("{b}payment" in p.out, resend, payer))
