"""Exit codes for the scripts here: 1 while the bug shows, 0 when it is gone, 2 if the run could not tell."""
import os, sys, traceback
from cluster import *

# A heap that starts small, so that scripts can run side by side. Its limit is the standard one.
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m")


class CannotTell(Exception):
    pass


def need(condition, what):
    if not condition: raise CannotTell(what)


def judge(main):
    """main() returns whether the bug showed, and a summary."""
    try:
        shown, summary = main()
        code, line = int(shown), ("BUG: " if shown else "OK: ") + summary
    except CannotTell as reason:
        code, line = 2, "CANNOT TELL: not reached: %s" % reason
    except Exception as failure:
        traceback.print_exc()
        code, line = 2, "CANNOT TELL: %r" % failure
    print(line, flush=True)
    sys.exit(code)


def insist(client, *words, seconds=30):
    """Repeats an idempotent command until it has a real answer, or the time is up."""
    end = now() + seconds
    while unsure(reply := client.call(*words)) and now() < end: time.sleep(.1)
    return reply


def put(node, keys):
    """One command each, so that each is a log entry of its own. Every key holds its own name."""
    client = Client(node)
    for key in keys: need(insist(client, "SET", key, key) == "OK", "an acknowledged SET")


def held(node, keys, seconds=30):
    """How many of the keys hold their own name, or None if there is no answer."""
    count = 0
    for i in range(0, len(keys), 500):
        values = insist(Client(node), "MGET", *keys[i:i + 500], seconds=seconds)
        if not isinstance(values, list): return None
        count += sum(value == key for key, value in zip(keys[i:i + 500], values))
    return count


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset); byte = file.read(1); file.seek(offset); file.write(bytes([byte[0] ^ 1]))
