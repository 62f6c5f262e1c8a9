"""A client like Redisson stands still amid a very long batch, and sends it again if it has not read every reply 3 s after its write."""
from apps import *

REST, SECONDS_PER_REFUSAL = 400_000, 9e-6  # The least that Redisson was seen to take.
c = Nodes(3, 1)
need(insist(0, "SET", "n", 0) == "OK", "the counter")
first, rest = encode("INCR", "n"), encode("INCR", "m") * REST


def is_read_in_time(stalls):
    client = Client(0, 30)
    need([client.call("PING"), client.call("PING")] == ["PONG"] * 2, "the handshake")
    for piece in [first, rest] if stalls else [first + rest]:
        time.sleep(.3)
        client.s.sendall(piece)
    began = now()
    refusals = sum(unsure(client.read()) for _ in range(1 + REST))
    return max(now() - began, refusals * SECONDS_PER_REFUSAL) < 3


is_read_in_time(not CONTROL) or is_read_in_time(not CONTROL)
count = insist(1, "GET", "n")
finish(int(int(count) > 1), "one INCR left", count)
