"""Moves, pauses and failing system calls, on top of placement.py."""
from placement import *


def mode(default): return (sys.argv + [default])[1]
def marks(node): return (ask(node, "NODE") or {"marks": {}})["marks"]
def marked(mark, *nodes): return sum(marks(node).get(mark, 0) for node in nodes)
def tag_in(first, last): return next(t for i in range(10**6) if first <= slot(t := "t%d" % i) <= last)
def shard(c, id=0): return next(x for x in c.status()["shards"] if x["id"] == id)
def pause(c, node): os.kill(c.pid(node), signal.SIGSTOP)
def resume(c, node): os.kill(c.pid(node), signal.SIGCONT)


def move(c, group, *nodes):
    need(change(nodes[0], "MOVE", group, *nodes)["result"] == "done", "the move of group %d to %s" % (group, nodes))


def fill(node, tag, count, size, batch=200):
    keys = ["{%s}%d" % (tag, i) for i in range(count)]
    for i in range(0, count, batch):
        need(insist(node, "MSET", *[w for key in keys[i:i + batch] for w in (key, os.urandom(size // 2).hex())]) == "OK", "the filler")
    return keys


def log_groups(node): return {log["group"]: log for log in ask(node, "RECOVER", "WAITING")["replicas"]}
def hosts(node): return {group["group"]: group["hosts"] for group in ask(node, "RECOVER", "WAITING")["groups"]}


def preload(c, source):
    """Compiles a library that makes system calls fail, and returns the environment of a node that uses it."""
    head = "#define _GNU_SOURCE\n" + "".join("#include <%s.h>\n" % h for h in "dlfcn errno stdio stdlib string unistd sys/stat".split())
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", c.root + "/fault.so", "-xc", "-", "-ldl"], input=head + source, text=True, check=True)
    return {"LD_PRELOAD": c.root + "/fault.so", "TRIGGER": c.root + "/trigger"}
