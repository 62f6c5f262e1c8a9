# B23. Copies of running nodes' folders start with half a transaction

**State: open.** An independent review found it at faa236d.

**How it shows.** The folders of six running nodes are copied one after the other, and a transfer commits in between. Started together, the copies are `healthy`, and
balances of 100 and 100 have become 100 and 130.

**Cause.** Each shard's replicas agree with each other, so to each group this looks like a power cut. Nothing notices that one folder depends on a write that another
lacks.

**The test.** `known-issues/run B23` runs [copies-of-running-nodes.py](../known-issues/scripts/copies-of-running-nodes.py), which is expected to fail.

**The fix left to try.** Let each node log the highest sync number that it has seen of each other node, carried on messages and passed on by coordinators. `TopologySync`
compares them, and waits for `recover` if a majority of some group is provably behind. A marker file's inode would be a cheaper guard against copied files, but it misses
a snapshot of a block device.
