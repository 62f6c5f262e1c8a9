"""A cluster is restored from a backup, and then loses every replica of the shard that has an old transfer's payee.
Its id and its payer survive, and `recover` must list it."""
from scenes import *

c = Nodes(3, 2)
pay = ["TXN", "{b}payment", "ADD", "b", -30, "ADD", "a", 30]
need(insist(0, "SET", "b", 100) == "OK" and insist(0, *pay) == "COMMITTED", "the transfer")
need(c.verb("backup", "--to", c.root + "/backup").returncode == 0 and c.verb("down").returncode == 0, "the backup")
c.dir, c.n = c.root + "/restored", 5
shape = ["--nodes", 5, "--shards", 2, "--port", PORT]
need(c.verb("restore", "--from", c.root + "/backup", *shape).returncode == 0, "the restore")
need(c.verb("up", "--no-balance", "--repair-after", 3600).returncode == 0, "its start")
move(c, 0, 0, 1, 2); move(c, 1, 3, 4, 2)
need(c.wait(60), "the moves")
time.sleep(15)  # The former replicas are erased.
c.kill(2, 3, 4)
need((p := c.recover("--lost", "2,3,4")).returncode == 0 and "EMPTY" in p.out, "a recovery with no survivor")
listed = "{b}payment" in p.out
finish(int(not listed), "listed: %s; the resend gets %r, and the payee has %s" % (listed, insist(0, *pay), insist(0, "GET", "a")))
