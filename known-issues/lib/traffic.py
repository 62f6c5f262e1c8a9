"""Shared by the scripts here: steady streams of pipelined requests, and patient single clients that probe beside them."""
import collections, glob, os, random, socket, sys, threading, time

# The quick compiler alone warms up soonest, so that few cores will do.
os.environ.setdefault("PIECEWISE_NODE_OPTIONS", "-Xms256m -Xmx768m -XX:TieredStopAtLevel=1")
from cluster import PORT, Client, Cluster, encode, key_on, now, say, shard_of, unsure


def cannot_tell(*words):
    print("CANNOT TELL:", *words)
    sys.exit(2)


sys.excepthook = lambda *failure: (sys.__excepthook__(*failure), print("CANNOT TELL: the set-up failed", flush=True), __import__("atexit")._run_exitfuncs(), os._exit(2))


def clock_off_by(seconds):
    """The environment for a node whose wall clock is off. Needs libfaketime."""
    found = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or cannot_tell("libfaketime is not installed")
    return {"LD_PRELOAD": found[0], "FAKETIME": "%+g" % seconds, "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}


class Stream:
    """Sends make(n) at a steady rate on one connection, for five minutes at most. It never resends, and has at most `window` unanswered."""
    def __init__(self, node, rate, make, window=200):
        self.rate, self.make, self.window, self.stopped = rate, make, window, False
        self.sent, self.replies = collections.deque(), []
        self.s = socket.create_connection(("127.0.0.1", PORT + node))
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for work in (self.write, self.read): threading.Thread(target=work, daemon=True).start()

    def write(self):
        began, n = now(), 0
        while not self.stopped and now() < began + 300:
            due = range(n, n := int((now() - began) * self.rate))[:self.window - len(self.sent)]
            self.sent.extend(now() for _ in due)
            if due: self.s.sendall(b"".join(encode(*self.make(i)) for i in due))
            time.sleep(.001)

    def read(self):
        for line in self.s.makefile("rb"): self.replies.append((now(), now() - self.sent.popleft(), line.split()[0].decode().lstrip("+")))

    def stop(self): self.stopped = True


def summary(replies, since=0):
    """Of (time, wait, kind) triples."""
    seen = [r for r in replies if r[0] >= since]
    waits = sorted(r[1] for r in seen) or [0]
    return "%s, p50 %.0f ms, longest %.0f ms" % (dict(collections.Counter(r[2] for r in seen)), 1000 * waits[len(waits) // 2], 1000 * waits[-1])


def probe(node, make, seconds, pause=.05):
    """One client that sends make(n), waits for the reply, pauses and sends again. Returns (time, wait, 'served' or the error)."""
    client, end, seen = Client(node, 20), now() + seconds, []
    while (began := now()) < end:
        reply = client.call(*make(len(seen)))
        seen.append((now(), now() - began, reply.split()[0] if unsure(reply) else "served"))
        time.sleep(pause)
    return seen


def served(seen): return sum(r[2] == "served" for r in seen)
