"""The user of a client like redis-py is turned off amid a pipeline, and on before its retry. Its INCR must not run twice."""
from apps import *

c = Nodes(3, 1)
need(insist(0, "SET", "n", 0) == "OK", "the counter")
LOGIN = ("AUTH", "clerk", "a-long-password")


def turn(state):
    need(until(lambda: Operator(0).call("ACL", "SETUSER", "clerk", state, ">a-long-password", "~*", "+@read", "+@write", "+@connection") == "OK", 30), "SETUSER")
    need(until(lambda: (Client(0).call(*LOGIN) == "OK") == (state == "on"), 20), "the user is " + state)


turn("on")


def turn_off():
    need(until(lambda: Client(1).many([LOGIN, ("GET", "n")])[1] == "1", 10), "the first piece")
    if not CONTROL: turn("off")


replies = pipeline_as_redis_py([[("INCR", "n")], [("SET", "page", "x" * 7000)]], [LOGIN], turn_off, lambda: turn("on"))
need(replies and replies[0].isdigit(), "the replies: %s" % replies)
finish(int(replies[0] != "1"), "one INCR left", replies[0])
