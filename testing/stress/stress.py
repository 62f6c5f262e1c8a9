#!/usr/bin/env python3
"""usage: testing/stress/stress.py SCENE [RATE]      (as root, on three cores or more)

Each scene prints a row for each phase. If it shows a fault, it exits with 1 after a line that
begins "BUG"."""

import atexit
import collections
import glob
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import (
    CORES,
    QUICK,
    WORK,
    Cluster,
    Load,
    ask,
    now,
    say,
    sleep,
    slot_of,
    verdict,
)

SCENES = {}


def scene(run):
    return SCENES.setdefault(run.__name__.replace("_", "-"), run)


def rate_or(default):
    return int(sys.argv[2]) if len(sys.argv) > 2 else default


def own(k):
    return CORES[k * (len(CORES) // 3) :][: len(CORES) // 3]


def pinned(**more):
    """Each of three nodes has a third of the cores, and the usual JVM options."""
    return Cluster(3, 12, 1000000, java="", cores=own, **more)


def elections(cluster):
    return sum(cluster.report(k).get("elections", 0) for k in cluster.p)


def watched(cluster, load, name, seconds, rate=None, marks=""):
    before, counts = elections(cluster), cluster.marks() if marks else 0
    load.phase(name, seconds, rate)
    say(
        "   elections: %d" % (elections(cluster) - before),
        {k: n for k, n in (cluster.marks() - counts).items() if re.search(marks, k)}
        if marks
        else "",
    )


def listens(cluster, k, limit=90):
    began = now()
    while ask(k, "PING", timeout=1) != "+PONG" and now() < began + limit:
        sleep(0.1)
    return now() - began


def served(cluster, nodes):
    """How many of 60 spread keys can be written at the first try, through these nodes."""
    return sum(
        r == "+OK"
        for r in ThreadPoolExecutor(60).map(
            lambda i: ask(nodes[i % len(nodes)], "SET", "probe%d" % i, 1), range(60)
        )
    )


@scene
def overload():
    """Climbs to the peak, offers three times as much, and returns to half. Clients resend after
    1 s, back off, and give up after 5 s."""
    cluster = pinned()
    load, step = Load(cluster, 500, patience=5000, links=8), rate_or(2000)
    load.ramp(2 * step, 35)
    for n in range(2, 7):
        load.phase("step %d" % (n * step), 6, n * step)
    peak = 4 * step
    load.phase("rest", 12, step)
    watched(cluster, load, "3x", 120, 3 * peak, "refus|shed|slow|drop")
    watched(cluster, load, "back to half", 30, peak // 2, "refus|shed|slow|drop")
    bugs = load.end()
    r = load.result
    best = max(x["done"] for k, x in r.items() if k.startswith("step"))
    back = max([n + 1 for n, x in enumerate(r["back to half"]["each"]) if x["p99"] > 500] + [0])
    print(
        "best step %d a second; under overload %d; p99 under 500 ms again after %d s"
        % (best, r["3x"]["done"], back)
    )
    verdict(
        bugs
        + ["overload keeps %d%% of the peak" % (100 * r["3x"]["done"] / best)]
        * (r["3x"]["done"] < 0.7 * best)
        + ["recovery took %d s" % back] * (back > 10)
    )


@scene
def leader():
    """The hottest leader is killed and returns, is paused, and is killed again. Clients
    resend after 100 ms, as the benchmark's do."""
    cluster = pinned()
    load = Load(cluster, 500, resend=100, patience=15000, backoff=5, links=8)
    load.ramp(rate_or(4000), 40)
    watched(cluster, load, "calm", 10)
    for n, how in enumerate(["kill", "pause", "kill"]):
        k = cluster.hottest_leader()
        load.phase("%d %s" % (n, how))
        cluster.kill(k) if how == "kill" else cluster.pause(k)
        sleep(5)
        load.phase("%d return" % n)
        began = now()
        cluster.start(k) if how == "kill" else cluster.pause(k, False)
        say("   node %d answers after %.1f s" % (k, listens(cluster, k)))
        cluster.well(60, True)
        say("   caught up after %.1f s" % (now() - began))
        sleep(max(10, began + (35 if how == "kill" else 15) - now()))
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s: the longest wait is %d ms" % (k, x["worst"])
            for k, x in load.result.items()
            if k[0].isdigit() and x["worst"] > 1000
        ]
    )


@scene
def rolling():
    """Each node is stopped with SIGTERM and started, 3 s after the last has caught up."""
    cluster = pinned()
    load = Load(cluster, 500)
    load.ramp(rate_or(3000), 35)
    watched(cluster, load, "calm", 10)
    for k in range(3):
        load.phase("stop %d" % k)
        began = now()
        code = cluster.kill(k, how=15)
        stopped = now()
        load.phase("start %d" % k)
        cluster.start(k)
        ready = listens(cluster, k)
        cluster.well(90, True)
        sleep(3)
        say(
            "   exit %s after %.1f s; answers after %.1f s; healthy after %.1f s"
            % (code, stopped - began, ready, now() - stopped)
        )
    load.phase("after", 25)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s: the longest wait is %d ms" % (k, x["worst"])
            for k, x in load.result.items()
            if k not in ("warm-up", "calm") and x["worst"] > 1000
        ]
    )


@scene
def slow_disk():
    """The disk of the hottest leader is slow, and not dead. The other two are sound."""
    cluster = Cluster(3, 12)
    load = Load(cluster, 200)
    load.ramp(rate_or(1000), 8)
    watched(cluster, load, "calm", 8)
    k = cluster.hottest_leader()
    for name, seconds, knob in [
        ("each sync 40 ms", 12, dict(sync=40)),
        ("stalls 0.7 s of each 2", 16, dict(stall=700, every=2000)),
        ("stalls 2.5 s of each 5", 20, dict(stall=2500, every=5000)),
        ("each sync 300 ms", 20, dict(sync=300)),
    ]:
        cluster.disk(k, **knob)
        watched(cluster, load, name, seconds, marks="slow")
        say("  ", cluster.brief())
    cluster.disk(k)
    load.phase("after", 5)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s on one node of three: p99 %d ms" % (n, x["p99"])
            for n, x in load.result.items()
            if "stalls" in n and x["p99"] > 500
        ]
    )


@scene
def sick():
    """One node of five is far, then another lossy, another slow to read, another short of CPU."""
    cluster = Cluster(5, 15, wire=True, java="-Xms512m -Xmx512m " + QUICK)
    stop = threading.Event()

    def starve(pid):
        while not stop.is_set():
            os.kill(pid, signal.SIGSTOP)
            sleep(0.04)
            os.kill(pid, signal.SIGCONT)
            sleep(0.02)

    def others(k):
        return [n for n in range(5) if n != k]

    load = Load(cluster, 100, via=[4])
    load.ramp(rate_or(500), 8)
    watched(cluster, load, "calm", 6, marks="slow n|found slow")
    for k, name, on, off in [
        (
            0,
            "far 80",
            lambda: cluster.link([0], others(0), 40),
            lambda: cluster.link([0], others(0)),
        ),
        (
            1,
            "loss 20%",
            lambda: cluster.link([1], others(1), loss=20),
            lambda: cluster.link([1], others(1)),
        ),
        (2, "reads 40 ms", lambda: cluster.disk(2, read=40), lambda: cluster.disk(2)),
        (
            3,
            "a third of its CPU",
            lambda: threading.Thread(target=starve, args=[cluster.p[3].pid]).start(),
            stop.set,
        ),
    ]:
        load.phase(name + ": onset")
        began = now()
        on()
        while now() < began + 15 and any(
            x["serving"] for x in cluster.report(k).get("replicas", [{"serving": 1}])
        ):
            sleep(0.3)
        say(
            "   leads nothing after %.1f s" % (now() - began),
            cluster.report(k).get("faults", {}).get("slowness"),
        )
        watched(cluster, load, name, 12, marks="slow n|found slow")
        load.phase("well")
        say("  ", cluster.brief())
        off()
        sleep(22)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s: %.2f%% are given up" % (k, x["failed"])
            for k, x in load.result.items()
            if x["failed"]
        ]
    )


@scene
def five():
    """Five replicas on seven nodes. Two are paused until their repair has begun, and later two
    others are killed."""
    cluster = Cluster(
        7, 3, 1500000, java="-Xms400m -Xmx400m " + QUICK, replicas=5, repair_after_seconds=8
    )

    def where():
        return [x["replicas"] for x in cluster.status()["shards"]] + [
            cluster.last["directory_replicas"]
        ]

    def count(name, nodes):
        return sum(cluster.report(k).get("marks", {}).get(name, 0) for k in nodes)

    say(where())
    load = Load(cluster, 100, via=[4, 5, 6])
    load.ramp(rate_or(200), 5)
    load.phase("calm", 4)
    load.phase("0 and 1 are paused")
    cluster.pause(0)
    cluster.pause(1)
    began = now()
    while not count("repair begun", range(2, 7)) and now() < began + 30:
        sleep(0.2)
    sleep(1.5)
    load.phase("they return")
    cluster.pause(0, False)
    cluster.pause(1, False)
    sleep(12)
    say(
        "   begun",
        count("repair begun", range(7)),
        "called off",
        count("repair called off", range(7)),
        where(),
        cluster.brief(),
    )
    load.phase("2 and 3 are killed")
    cluster.kill(2, 3)
    sleep(7)
    bugs = load.end()
    verdict(bugs + [k for k, x in load.result.items() if x["failed"]])


@scene
def called_off():
    """A node is paused until its repair has begun."""
    cluster = Cluster(4, 1, 2500000, java="-Xms400m -Xmx400m " + QUICK, repair_after_seconds=4)

    def where():
        return [x["replicas"] for x in cluster.status()["shards"]] + [
            cluster.last["directory_replicas"]
        ]

    def count(name, nodes):
        return sum(cluster.report(k).get("marks", {}).get(name, 0) for k in nodes)

    say(where())
    load = Load(cluster, 100, via=[0, 1])
    load.phase("calm", 4)
    load.phase("2 is paused")
    cluster.pause(2)
    began = now()
    while not count("repair begun", [0, 1]) and now() < began + 30:
        sleep(0.2)
    sleep(1.5)
    load.phase("it returns")
    cluster.pause(2, False)
    sleep(10)
    say(
        "   begun",
        count("repair begun", range(4)),
        "called off",
        count("repair called off", range(4)),
        where(),
        cluster.brief(),
    )
    verdict(load.end() + ["no repair was called off"] * (not count("repair called off", range(4))))


@scene
def slow_link():
    """One node of five has a bad network card. Clients use the other four."""
    cluster = Cluster(5, 15, wire=True, java="-Xms512m -Xmx512m " + QUICK)
    k = cluster.hottest_leader()
    rest = [n for n in range(5) if n != k]
    load = Load(cluster, 100, via=rest)
    load.ramp(rate_or(500), 8)
    watched(cluster, load, "calm", 8)
    for name, knob in [
        ("loss 1%", dict(loss=1)),
        ("loss 5%", dict(loss=5)),
        ("loss 20%", dict(loss=20)),
        ("round trip 200 ms", dict(ms=100)),
        ("round trip 500 ms", dict(ms=250)),
        ("capped at 200 kbit/s", dict(mbit=0.2)),
    ]:
        cluster.link([k], rest, **knob)
        watched(cluster, load, name, 16, marks="slow n|found slow")
        say("  ", cluster.brief())
        cluster.link([k], rest)
        load.phase("after " + name, 5 if "loss 1" in name else 9)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s on one node of five: p99 %d ms" % (n, x["p99"])
            for n, x in load.result.items()
            if re.match("loss|round|cap", n) and x["p99"] > 500
        ]
    )


@scene
def far_node():
    """One node of five is slow to reach, but not slow enough to be taken for dead. Clients use the
    other four."""
    cluster = Cluster(5, 15, wire=True, java="-Xms512m -Xmx512m " + QUICK)
    k = cluster.hottest_leader()
    rest = [n for n in range(5) if n != k]
    load = Load(cluster, 100, via=rest)
    load.ramp(rate_or(500), 8)
    watched(cluster, load, "calm", 6)
    for trip in 80, 200:
        cluster.link([k], rest, trip / 2)
        watched(cluster, load, "round trip %d ms" % trip, 18, marks="slow sh|found slow")
    cluster.link([k], rest)
    load.phase("after", 5)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s to one node of five: %d of %d a second are done, and %d%% wait over 1 s"
            % (n, x["done"], x["offered"], x["over1s"])
            for n, x in load.result.items()
            if "trip" in n and x["over1s"] > 10
        ]
    )


@scene
def cut_link():
    """One link is cut, between two nodes of five. Every shard has a majority. The clients stay on
    one of the two, as a stock client does."""
    cluster = Cluster(5, 15, wire=True, java="-Xms512m -Xmx512m " + QUICK)
    k = cluster.hottest_leader()
    other = (k + 1) % 5
    load = Load(cluster, 200, via=[other], patience=3000)
    load.phase("warm-up", 5)
    load.phase("calm", 5)
    cluster.link([k], [other], loss=100)
    watched(cluster, load, "cut", 35)
    say("  ", cluster.brief())
    say(
        "   of 60 keys, written through the node itself: %d; through a third: %d; /ready says %s"
        % (
            served(cluster, [other]),
            served(cluster, [(k + 2) % 5]),
            subprocess.run(
                [
                    "curl",
                    "-s",
                    "--noproxy",
                    "*",
                    "-o",
                    "/dev/null",
                    "-w",
                    "%{http_code}",
                    "http://127.0.0.80:%d/ready" % (7400 + other),
                ],
                capture_output=True,
                text=True,
            ).stdout,
        )
    )
    cluster.link([k], [other])
    load.phase("after", 10)
    bugs = load.end()
    verdict(
        bugs
        + [
            "one cut link fails %d%% of a node's requests for as long as it lasts"
            % load.result["cut"]["failed"]
        ]
        * (load.result["cut"]["failed"] > 5)
    )


@scene
def regions():
    """Three nodes, with round trips of 30, 60 and 80 ms between them."""
    cluster, rate = Cluster(3, 12, 1000000, wire=True), rate_or(500)

    def far(**more):
        for a, b, trip in (0, 1, 30), (1, 2, 60), (0, 2, 80):
            cluster.link([a], [b], trip / 2, 1, **more)

    load = Load(cluster, 200)
    load.ramp(4 * rate, 10)
    watched(cluster, load, "near, %d" % (4 * rate), 6)
    load.rate(rate // 5)
    far()
    for n in rate // 5, rate, 2 * rate, 4 * rate:
        watched(cluster, load, "far, %d" % n, 12, n, "refus|waited")
    load.phase("rest", 10, rate)
    far(loss=0.1)
    watched(cluster, load, "far, %d, loss 0.1%%" % rate, 15)
    far()
    k = cluster.hottest_leader()
    load.phase("a region goes silent")
    cluster.pause(k)
    sleep(8)
    load.phase("it returns")
    cluster.pause(k, False)
    sleep(12)
    bugs = load.end()
    near, away = load.result["near, %d" % (4 * rate)], load.result["far, %d" % (4 * rate)]
    verdict(
        bugs
        + [
            "across regions %d a second have a p99 of %d ms, against %d"
            % (4 * rate, away["p99"], near["p99"])
        ]
        * (away["p99"] > 1000)
    )


@scene
def witness():
    """All witnesses are slow, or one is gone, by itself and beside the restart of one node of
    five."""
    cluster = Cluster(5, 10, java="-Xms512m -Xmx512m " + QUICK)
    load = Load(cluster, 200, patience=3000)
    load.phase("calm", 5)
    for name, ms in ("200 ms", 200), ("2 s", 2000):
        cluster.witness_disks(ms)
        load.phase("witnesses sync in %s" % name, 8)
    for name, ms in ("200 ms", 200), ("1 s", 1000):
        cluster.witness_disks(ms)
        sleep(4)
        load.phase("%s, one node stopped" % name)
        cluster.kill(4, how=15)
        sleep(12)
        say("  ", cluster.brief())
        cluster.witness_disks(0)
        load.phase("%s: mended" % name)
        cluster.start(4)
        listens(cluster, 4)
        cluster.well(60)
    cluster.kill_witness(0)
    load.phase("a witness is gone", 8)
    load.phase("gone, one node paused 4 s")
    cluster.pause(3)
    sleep(4)
    cluster.pause(3, False)
    sleep(10)
    say("  ", cluster.brief())
    load.phase("gone, one node restarted")
    cluster.kill(4, how=15)
    cluster.start(4)
    sleep(20)
    say("  ", cluster.brief())
    cluster.start_witness(0)
    load.phase("it is back", 8)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s: out for %.0f s" % (n, x["outage"])
            for n, x in load.result.items()
            if "one node" in n and x["outage"] > 2
        ]
    )


@scene
def zone_and_witness():
    """Six nodes in three zones. One zone is lost with its witness."""
    cluster = Cluster(6, 6, zones=3, java="-Xms400m -Xmx400m " + QUICK)
    load = Load(cluster, 200, patience=3000)
    load.phase("calm", 5)
    load.phase("zone and witness lost")
    cluster.kill_witness(2)
    cluster.kill(2, 5)
    sleep(40)
    say("  ", cluster.brief())
    load.phase("one more node restarts")
    cluster.kill(0, how=15)
    cluster.start(0)
    sleep(25)
    say("  ", cluster.brief())
    bugs = load.end()
    out = load.result["zone and witness lost"]["outage"]
    verdict(bugs + ["four of six nodes run, and nothing is served for %.0f s" % out] * (out > 5))


@scene
def restart_beside_dead():
    """Of three nodes one dies. Two run on their own, current disks, after a restart of one, a power
    cut, or the return of a member."""
    cluster = Cluster(3, 6, java="-Xms400m -Xmx400m " + QUICK)
    load = Load(cluster, 100, patience=3000)
    load.phase("calm", 4)

    def mend(name, k):
        say("  ", cluster.brief())
        load.phase("mended after " + name)
        cluster.start(k)
        listens(cluster, k)
        cluster.well(60)
        sleep(3)

    cluster.kill(2)
    sleep(3)
    load.phase("one dead, one restarts")
    cluster.kill(1, how=15)
    cluster.start(1)
    sleep(40)
    mend("the restart", 2)
    load.phase("power cut, two return")
    cluster.kill(0, 1, 2)
    cluster.start(0, 1)
    sleep(40)
    mend("the power cut", 2)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s: out for all of %.0f s" % (n, x["outage"])
            for n, x in load.result.items()
            if "," in n and x["outage"] > 30
        ]
    )


@scene
def two_of_nine():
    """Two of nine nodes die together. Some shards lose their majority. What does that do to the
    accounts of the others?"""
    cluster = Cluster(9, 27, java="-Xms300m -Xmx300m " + QUICK, repair_after_seconds=1000)
    s = cluster.status()
    bugs = []

    def shard(key):
        return next(x for x in s["shards"] if any(a <= slot_of(key) <= b for a, b in x["slots"]))

    hot, lost = (
        ["acct:%011d" % ((r * 2654435761 + 12345) % cluster.accounts) for r in range(100)],
        lambda x, pair: len(set(pair) & set(x["replicas"])) == 2,
    )
    pairs = [
        (a, b) for a in range(9) for b in range(a) if any(lost(x, (a, b)) for x in s["shards"])
    ]
    say("%d of 36 pairs of nodes stop a shard" % len(pairs))
    pair = min(
        pairs,
        key=lambda p: (
            any(lost(shard(k), p) for k in hot[:3]),
            len(set(p) & set(s["directory_replicas"])),
            sum(lost(x, p) for x in s["shards"]),
        ),
    )
    rest = [k for k in range(9) if k not in pair]
    load = Load(cluster, 100, patience=3000, via=rest)
    load.ramp(rate_or(400), 10)
    load.phase("calm", 5)
    load.phase("two dead")
    cluster.kill(*pair)
    sleep(15)
    load.phase("no load", 5, 0)
    say("  ", cluster.brief(), "Blocked attempts: %d" % len(cluster.last.get("blocked", [])))
    sound = [k for k in hot if not lost(shard(k), pair)]
    stuck = [
        hot.index(k)
        for k, r in zip(sound, ThreadPoolExecutor(50).map(lambda k: ask(rest[0], "GET", k), sound))
        if r[0] in "!" or r.startswith(("-R", "-I"))
    ]
    say(
        "   %d of 27 shards are out. Of the %d hottest accounts on sound shards,"
        " those of these ranks cannot be read: %s"
        % (sum(lost(x, pair) for x in s["shards"]), len(sound), stuck)
    )
    load.phase("they return")
    cluster.start(*pair)
    sleep(8)
    bugs = load.end()
    verdict(
        bugs
        + ["%d hot accounts on sound shards cannot be read while another shard is out" % len(stuck)]
        * bool(stuck)
    )


@scene
def clock_step():
    """A bad time server puts all nodes a day ahead for 10 s. The clients' clocks stay right, and
    their ids are dated a minute ahead, as the Java client's are."""
    cluster = Cluster(3, 6, java="-Xms400m -Xmx400m " + QUICK)
    load = Load(cluster, 100, patience=2000)
    load.phase("calm", 4)
    load.phase("a day ahead")
    [cluster.clock(k, 86400) for k in range(3)]
    sleep(10)
    [cluster.clock(k, 0) for k in range(3)]
    load.phase("right again", 75)
    bugs = load.end()

    def tries(word):
        return collections.Counter(
            ask(
                n % 3, "TXN", "%s%d@%d" % (word, n, time.time() * 1000 + 60000), "ADD", "x", 1
            ).split()[0]
            for n in range(60)
        )

    say("60 new ids:", dict(got := tries("a")))
    verdict(
        bugs
        + [
            "%d of 60 new dated ids are refused 75 s after the clocks were put right"
            % got["-EXPIRED"]
        ]
        * bool(got["-EXPIRED"])
    )


@scene
def zone():
    """Six nodes in three zones, with three million keys in each of six shards. A zone is lost, and
    repaired onto the others."""
    cluster = Cluster(6, 6, 18000000, zones=3, java="-Xms1g -Xmx1g " + QUICK * (len(CORES) < 6))
    load = Load(cluster, 200)
    load.ramp(rate_or(1000), 15)
    watched(cluster, load, "calm", 8)
    k = cluster.hottest_leader()
    gone = [k % 3, k % 3 + 3]
    load.phase("zone lost")
    cluster.kill(*gone)
    began = now()
    sleep(30)
    load.phase("repair")
    left = None
    while now() < began + 240 and left != 0:
        was, left = (
            left,
            18
            - sum(
                x["state"] == "CAUGHT_UP"
                for k in cluster.p
                for x in cluster.report(k).get("replicas", [])
            ),
        )
        if was != left:
            say("   %d shards lack a replica, %.0f s after the loss" % (left, now() - began))
        sleep(1)
    took = now() - began
    load.phase("repaired", 8)
    say("  ", cluster.brief())
    say(
        "   bytes:",
        subprocess.getoutput("du -sm %s/node-*/table | cut -f1" % cluster.dir).split(),
        "written MB:",
        [cluster.report(k)["usage"]["written_bytes"] >> 20 for k in cluster.p],
    )
    bugs = load.end()
    verdict(
        bugs
        + ["the repair took %.0f s" % took] * (took > 90)
        + ["during the repair the p99 is %d ms" % (p := load.result["repair"]["p99"])] * (p > 500)
    )


@scene
def big():
    """Each node has several times more data than page cache. Needs cgroup v1's memory and blkio;
    makes groups below its own, and removes them."""
    mine = {
        kind: "/sys/fs/cgroup/%s%s/stress-%s-"
        % (
            kind,
            re.search(r":%s:(.*)" % kind, open("/proc/self/cgroup").read())[1].rstrip("/"),
            os.path.basename(WORK),
        )
        for kind in ("memory", "blkio")
    }
    groups = [mine[kind] + str(k) for kind in mine for k in range(3)]
    for g in groups:
        os.mkdir(g)
        atexit.register(os.rmdir, g)
    cluster = Cluster(
        3,
        12,
        int(os.environ.get("ACCOUNTS", 60000000)),
        java="-Xms384m -Xmx384m " + QUICK,
        prefix=lambda k: [
            "sh",
            "-c",
            'echo $$ > %s%d/cgroup.procs; echo $$ > %s%d/cgroup.procs; exec "$@"'
            % (mine["memory"], k, mine["blkio"], k),
            "-",
        ],
    )

    def stat(k, name):
        return (
            int(
                re.search(
                    r"^%s (\d+)" % name, open("%s%d/memory.stat" % (mine["memory"], k)).read(), re.M
                )[1]
            )
            >> 20
        )

    def read():
        return [
            int(re.search(r"read_bytes: (\d+)", open("/proc/%d/io" % p.pid).read())[1]) >> 20
            for p in cluster.p.values()
        ]

    def evict():
        for f in glob.glob(cluster.dir + "/node-*/table/*.sst"):
            try:
                fd = os.open(f, os.O_RDONLY)
                os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
                os.close(fd)
            except OSError:
                pass

    def step(name, seconds, rate=None):
        before = read()
        watched(cluster, load, name, seconds, rate, "slow|refus")
        say(
            "   MB read:",
            [b - a for a, b in zip(before, read())],
            "heap and native MB:",
            [stat(k, "rss") for k in range(3)],
            "cache MB:",
            [stat(k, "cache") for k in range(3)],
        )

    def throttle(k, iops):
        device = os.stat(WORK).st_dev
        open("%s%d/blkio.throttle.read_iops_device" % (mine["blkio"], k), "w").write(
            "%d:%d %d" % (os.major(device), os.minor(device), iops)
        )

    say(
        "tables, MB:",
        subprocess.getoutput("du -sm %s/node-*/table | cut -f1" % cluster.dir).split(),
    )
    rate = rate_or(1500)
    subprocess.run("cat %s/node-*/table/*.sst > /dev/null" % cluster.dir, shell=True)
    load = Load(cluster, 200, zipf=0)
    load.ramp(rate, 15)
    step("cached", 10)
    for k in range(3):
        open("%s%d/memory.limit_in_bytes" % (mine["memory"], k), "w").write(
            str(stat(k, "rss") + 300 << 20)
        )
    evict()
    step("not cached", 20)
    step("not cached, twice the rate", 10, 2 * rate)
    load.phase("rest", 5, rate)
    throttle(0, 200)
    step("one disk reads 200 a second", 25)
    say("  ", cluster.brief())
    throttle(0, 0)
    load.phase("mended", 8)
    load.phase("restart")
    began = now()
    cluster.kill(1, how=15)
    evict()
    cluster.start(1)
    say("   answers after %.1f s" % listens(cluster, 1))
    cluster.well(90)
    say("   healthy after %.1f s; MB read: %s" % (now() - began, read()))
    load.phase("after", 10)
    bugs = load.end()
    verdict(
        bugs
        + [
            "%s: p99 %d ms" % (n, x["p99"])
            for n, x in load.result.items()
            if re.match("not cached$|one disk", n) and x["p99"] > 500
        ]
    )


if len(sys.argv) < 2 or sys.argv[1] not in SCENES:
    sys.exit(
        print(__doc__ + "\n" + "".join("\n%-20s %s" % (k, f.__doc__) for k, f in SCENES.items()))
        or 2
    )
SCENES[sys.argv[1]]()
