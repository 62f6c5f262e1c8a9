"""A client that gives no name and resends nothing pings twice. Its long pipeline must not be refused on a healthy cluster."""
from apps import *

c = Nodes(3, 1)
need(insist(0, "SET", "n", 0) == "OK", "the counter")
client = Client(0, 60)
need(all(client.call("PING") == "PONG" for _ in range(1 if CONTROL else 2)), "the PINGs")
refused = sum(map(unsure, client.many([("MULTI",), ("INCR", "n"), ("EXEC",)] * 8_000)))
finish(int(refused > 0), refused, "of 8,000 transactions were refused")
