"""What the scripts about transactions add to cluster.py."""
from cluster import *

# A heap that starts small, so that scripts can run side by side. Its limit is the standard one.
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m")

SHOWS, GONE, UNDECIDED = 1, 0, 2


def finish(code, summary):
    print({SHOWS: "BUG", GONE: "OK", UNDECIDED: "COULD NOT TELL"}[code] + ": " + summary, flush=True)
    sys.exit(code)


def setup_failed(kind, error, trace):
    import traceback
    traceback.print_exception(kind, error, trace)
    print("COULD NOT TELL: the script failed with %r" % error, flush=True)
    atexit._run_exitfuncs()
    os._exit(UNDECIDED)


sys.excepthook = setup_failed


def healthy(c):
    if not c.wait(90): finish(UNDECIDED, "the cluster did not become healthy")
    return c.status()




def insist(client, *words):
    """Only for commands that are safe to send again."""
    for _ in range(40):
        if not unsure(reply := client.call(*words)): return reply
        time.sleep(.5)
    finish(UNDECIDED, "no answer to %s: %s" % (words[0], reply))
