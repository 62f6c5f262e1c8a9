"""What the scripts about leases add to scenes.py."""
from scenes import *


def stop(c, *nodes):
    for n in nodes: os.kill(c.pid(n), signal.SIGTERM)
    need(until(lambda: not any(map(c.alive, nodes)), 40), "the orderly stop")
