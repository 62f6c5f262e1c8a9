"""Hundreds of clients like redis-py each pipeline an INCR and large GETs, and keep reading. No INCR may run twice."""
from apps import *

READERS = 20 if CONTROL else 400
c = Nodes(3, 1)
need(insist(0, "SET", "page", "x" * 100_000) == "OK", "the page")
keys = ["n%d" % reader for reader in range(READERS)]
readers = [threading.Thread(target=pipeline_as_redis_py, args=([[("INCR", key)] + [("GET", "page")] * 200],), kwargs={"read_seconds": .1}, daemon=True) for key in keys]
for reader in readers: reader.start()
twice = lambda: sum(int(count or 0) > 1 for count in insist(1, "MGET", *keys))
need(until(lambda: twice() or not any(reader.is_alive() for reader in readers), 60), "the pipelines' end")
finish(int(twice() > 0), "%d of %d INCRs ran twice, with no fault" % (twice(), READERS))
