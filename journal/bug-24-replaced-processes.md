# B24. Replaced processes that come back decide differently

**State: open.** An independent review found it at faa236d.

**How it shows.** Two machines of a shard are paused together, and their nodes are started elsewhere from copies of their folders. The first two wake, cut off from the
rest. They read an old value after a newer one was acknowledged, and one id got `COMMITTED` there and `DECLINED 0` at the replacements. By a second route, a replaced
process restarts while its replacement is cut off, another node loses its disk, and a write that the third had missed is lost.

**Cause.** In the first case the two earlier processes are a trusted majority that has seen neither registration (`Membership`). In the second, the old process, the blank
node and the laggard are a quorum of all members, and none knows that the old process was fenced. A copied folder looks like a restart.

**The test.** `known-issues/run B24` runs [two-replaced-at-once.py](../known-issues/scripts/two-replaced-at-once.py), which is expected to fail. It takes the first route.
The second is a race, and has no test here.

**The fix left to try.** We see only partial fixes. A folder could record its peer address, and a replica that starts at another could count as blank, so that two such
wait for `recover`. A node could also store the address at which it last saw each id, and not count an earlier one towards the quorum of all members.
