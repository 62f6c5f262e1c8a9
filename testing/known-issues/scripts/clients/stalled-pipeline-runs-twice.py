"""A client like redis-py stands still amid a pipeline, while its node is stopped in order and started again. Its INCR must not run twice."""
from apps import *

c = Nodes(3, 1)
need(insist(0, "SET", "n", 0) == "OK", "the counter")


def stand_still():
    need(until(lambda: insist(1, "GET", "n") == "1", 10), "the first piece")
    time.sleep(0 if CONTROL else 6)
    os.kill(c.pid(0), signal.SIGTERM)
    time.sleep(2) if CONTROL else restart()


def restart():
    need(until(lambda: not c.alive(0), 30), "the stop")
    need(c.start(0).returncode == 0 and insist(0, "SET", "x", 1) == "OK", "the start")


replies = pipeline_as_redis_py([[("INCR", "n")], [("SET", "page", "x" * 7000)]], between=stand_still)
count = insist(1, "GET", "n")
finish(int(count != "1"), "one INCR left %s, and the pipeline gave %s" % (count, replies))
