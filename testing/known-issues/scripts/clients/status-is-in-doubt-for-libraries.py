"""A node that has just started, and has yet to learn the users, answers a library's TXN.STATUS with "-INDOUBT … the request may still take effect".

A refused TXN.STATUS must get -TRYAGAIN, from a library too. The cut and the paused witness only make the moment last longer. With `control`, the client sends no handshake.
"""
from scenes import *

c = Nodes(3, 2)
cut([2], [0, 1]); os.kill(c.witness_pid(), signal.SIGSTOP)
for attempt in range(5):
    c.kill(2); c.spawn(2)
    client, handshake = Client(2), [] if CONTROL else [["CLIENT", "SETINFO", "LIB-NAME", "jedis"]]
    *_, reply, read = until(lambda: (replies := client.many(handshake + [["TXN.STATUS", "t1"], ["GET", "a"]]))[0] != "!down" and replies, 60, .01)
    say("TXN.STATUS got", reply, "and GET got", read)
    if "yet to learn" in (read or ""): finish(int(reply != "-TRYAGAIN"), "TXN.STATUS at a starting node got", reply)
finish(2, "the node always knew the users")
