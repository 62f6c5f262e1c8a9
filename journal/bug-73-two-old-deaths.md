# B73. Two old deaths turn a restart into a lasting outage

**State: open.** An independent review found it at faa236d.

**How it shows.** Two nodes die, one after the other, and their replicas are made elsewhere. All is `healthy`. Then two or three of the directory's nodes restart together
on intact disks. The directory, and each shard with two replicas on those nodes, stay `unavailable` until `recover` is run. Among hundreds of machines, two are nearly
always dead.

**Cause.** `TopologySync` waits for all but one of the nodes that *may* hold replicas. A node that was repaired away stays such a node for ever, unless the operator
removes it.

**The test.** `known-issues/run B73` runs [two-old-deaths.py](../known-issues/scripts/two-old-deaths.py), which is expected to fail.

**The fix left to try.** Let the directory stop counting a node that is dead and has held nothing for some time, in a way that is as final as `remove`, and that still
lets the machine rejoin when it returns. Until then `status` should say, while all is well, that two such nodes exist.
