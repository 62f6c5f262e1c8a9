"""Debits of a hot account that is near its floor wait for seconds, or for ever, once rounds are slow enough that clients resend.

Five nodes have round trips of 30 ms and no fault. `bench` offers 1,500 transfers a second on 100,000 accounts, so the hottest gets 117 debits a second.
Each node has three event loops: with one, its admission window alone is too narrow for this delay.

Arguments: [control]      (in the control every account has a billion more)
"""
import os
os.environ["PIECEWISE_NODE_OPTIONS"] = "-Xms256m -Xmx768m -XX:TieredStopAtLevel=1"
from scenes import *
from private import in_memory

ACCOUNTS, LEAST = 100_000, 10**9 * CONTROL
in_memory()
c = Nodes(5, 20, "--no-balance", "--threads", 3, "--link-delay", 15000)
need(c.wait(60), "a healthy cluster")


def bench(seconds, *flags):
    p = c.verb("bench", "--accounts", ACCOUNTS, "--rate", 1500, "--time", "%ds" % seconds, "--json", *flags, env={"PIECEWISE_JAVA_OPTIONS": "-Xms1g -XX:SoftMaxHeapSize=1g -Xmx2g -XX:-UsePerfData"})
    need(p.out.startswith("{"), "a report from bench")
    return json.loads(p.out)


def set_balances(least):
    draw = random.Random(1)
    for first in range(0, ACCOUNTS, 500):
        need(insist(0, "MSET", *[w for k in range(first, first + 500) for w in ("acct:%011d" % k, draw.randint(least, least + 2000))]) == "OK", "the balances")


def run(least, seconds, *flags):
    """Returns what is wrong, or None."""
    set_balances(least)
    report = bench(seconds, "--reuse", *flags)
    need(report["audit_passed"], "an audit that passes")
    unanswered, longest = report["figures"]["unanswered"], float(report["figures"]["all"]["longest_ms"]) / 1000
    say("%d requests had no answer, and the longest wait was %.1f s" % (unanswered, longest))
    if unanswered or longest > 4: return "%d requests had no answer, and the longest wait was %.1f s" % (unanswered, longest)


run(10**9, 3, "--warm-up", "8s")
need(not run(10**9, 5, "--warm-up", "2s"), "cores that carry this load on rich accounts")
for seed in 1, 2:
    if wrong := run(LEAST, 20, "--warm-up", "1s", "--seed", seed): finish(1, "with little money in the accounts,", wrong)
finish(0, "every request was answered within 4 s")
