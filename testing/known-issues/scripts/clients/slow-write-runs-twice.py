"""A client like redis.asyncio needs over 5 s to write a pipeline, as on a slow network, and so sends it again. Its INCR must run once."""
from apps import *

c = Nodes(3, 1)
need(insist(0, "SET", "n", 0) == "OK", "the counter")
commands = [encode("INCR", "n"), *[encode("SET", "page", "x" * 100_000)] * 60]


def is_written_in_time(pause):
    client = Client(0, 30)
    need(client.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py") == "OK", "the handshake")
    began = now()
    for command in commands:
        if now() - began > 5: return False
        client.s.sendall(command)
        time.sleep(pause)
    return [client.read() for _ in commands]


is_written_in_time(0 if CONTROL else .1) or is_written_in_time(0)
count = insist(1, "GET", "n")
finish(int(int(count) > 1), "one INCR left", count)
