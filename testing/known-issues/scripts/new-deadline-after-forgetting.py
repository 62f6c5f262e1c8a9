"""A resend that brings a new deadline after its id has been forgotten is taken for a new transaction.

The control keeps its first deadline."""
from transactions import *
c = Cluster(1, 1, "--retention", 4); healthy(c)
client, soon = Client(0), lambda: int(time.time() * 1000) + 3000
txn = lambda id, until: insist(client, "TXN", id, "UNTIL", until, "ADD", "count:" + id, 1)

first = soon()
if [txn("moved", first), txn("control", first)] != ["COMMITTED"] * 2: finish(UNDECIDED, "the first sends did not commit")
began = now()
while insist(client, "TXN.STATUS", "moved") != "UNKNOWN":
    if now() - began > 30: finish(UNDECIDED, "the id was not forgotten")
    time.sleep(.5)
replies = txn("moved", soon()), txn("control", first).split()[0]
moved, control = insist(client, "MGET", "count:moved", "count:control")
if control != "1": finish(UNDECIDED, "the control was applied %s times" % control)
finish(GONE if moved == "1" else SHOWS, "the resend got %s and the control %s; it was applied %s times, and the control once" % (*replies, moved))
