"""Libraries that have written leave large replies unread. Another, which does read, must still get a reply of that size."""
from apps import *

c = Nodes(3, 1)
need(insist(0, "SET", "page", "x" * 500_000) == "OK", "the page")
LARGE = ["MGET", *["page"] * 14]


def writer():
    client = Client(0, 30)
    need(client.call("CLIENT", "SETINFO", "LIB-NAME", "Lettuce") == "OK" and until(lambda: not unsure(client.call("INCR", "n")), 30), "a library")
    return client


crowd = []
for _ in range(30):
    crowd.append(writer())
    crowd[-1].s.sendall(encode(*LARGE))
    crowd[-1].read() if CONTROL else crowd[-1].f.peek(1)
reader = writer()
if until(lambda: not unsure(reader.call(*LARGE)), 3): finish(0, "the reader got its 7 MB")
finish(1, "a client that reads gets", reader.call(*LARGE), "for 7 MB")
