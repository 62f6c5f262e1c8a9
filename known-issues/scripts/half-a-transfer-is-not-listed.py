"""Shard 0 is on nodes 0-2 and shard 1 on nodes 3-5. A transfer between them is acknowledged while node 5 is cut off, and then nodes 3 and 4
are lost. `recover` may give the transfer's second half up, but then it must name the transfer, whose id and first half have survived."""
from placement import *
c = Nodes(6, 2, "--no-balance")
need(change(0, "MOVE", 0, 0, 1, 2)["result"] == change(0, "MOVE", 1, 3, 4, 5)["result"] == "done" and c.wait(), "the moves")
s = c.status(); payer, payee, id = key_on(s, 0, "payer"), key_on(s, 1, "payee"), key_on(s, 0, "transfer")
need(insist(0, "MSET", payer, 100, payee, 100) == "OK", "a write"); time.sleep(2)
cut([5], range(5))
need(insist(0, "TXN", id, "ADD", payer, -30, "ADD", payee, 30) == "COMMITTED", "the transfer")
need(insist(0, "MGET", payer, payee) == ["70", "130"], "a read of the transfer"); time.sleep(2)
c.erase(3, 4); heal()
recovery = c.recover("--lost", "3,4")
need(recovery.returncode == 0, "recover")
seen = insist(0, "MGET", payer, payee)
need(seen in (["70", "130"], ["70", "100"], ["100", "100"]), "a read of the balances, which gave %r" % (seen,))
listed = any(name in recovery.out + recovery.err for name in (id, payer, payee))
finish(int(seen != ["70", "130"] and not listed), "the acknowledged balances 70 and 130 are now %s; recover %s the transfer, and TXN.STATUS says %s"
       % (" and ".join(seen), "names" if listed else "does not name", insist(0, "TXN.STATUS", id)))
