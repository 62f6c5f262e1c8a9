#!/usr/bin/env python3
"""A node that has yet to learn the users is asked TXN.STATUS. Exits with 1 while it refuses with another word than -TRYAGAIN.

It starts on an empty folder while its peers are paused, which only makes the moment last. In the control it has learned the users before they pause. Needs root and unshare.
"""
import multiprocessing, os, shutil, sys, tempfile, time
sys.dont_write_bytecode = True
import cluster
from disks import need, until

cluster.enter_namespaces()
work = tempfile.mkdtemp(dir=os.environ.get("WORK"))
c = cluster.Cluster(work + "/cluster", cluster.Journal(work, time.monotonic()), multiprocessing.RawArray("i", 100), sorted(os.sched_getaffinity(0)), 3, 2, 3600)
try:
    c.found(); c.signal([0, 1], True); time.sleep(3)
    print("with the users known, TXN.STATUS got", control := cluster.ask(2, "TXN.STATUS", "pay1", timeout=10))
    need(control == "-TRYAGAIN", "the control")
    c.kill(2); c.replace_disk(2, False); c.start(2)
    need(until(lambda: "yet to learn" in str(cluster.ask(2, "GET", "bob")), 60), "a node that has yet to learn the users")
    reply = cluster.ask(2, "TXN.STATUS", "pay1", timeout=10)
    code, summary = (0, "HELD") if reply == "-TRYAGAIN" else (2, "INCONCLUSIVE") if reply == "!lost" else (1, "BROKEN")
    summary += ": TXN.STATUS at a starting node got " + reply
except Exception as e: code, summary = 2, "INCONCLUSIVE: %r" % e
finally: c.close(); shutil.rmtree(work)
print(summary)
sys.exit(code)
