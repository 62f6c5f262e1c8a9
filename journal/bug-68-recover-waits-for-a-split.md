# B68. `recover` never ends if a splitting shard or its child has lost all replicas

**State: open.** An independent review found it at faa236d.

**How it shows.** A shard that was itself made by a split loses its three nodes during its own copy. Each `recover` times out, the shard's slots never take a write again,
and no shard is reconciled. It also times out if a child's three nodes are lost just after the hand-over, although a replica of the parent still has every row.

**Cause.** `RecoveryAdmin` waits for the child, which gets no new nodes and is dropped only when the parent answers `CallOff`. An emptied parent owns no slots until
reconciliation, so it does not take that order. A parent that has bequeathed answers only once the child has (`Splitting`).

**The test.** `known-issues/run B68` runs [lost-while-a-child-splits.py](../known-issues/scripts/lost-while-a-child-splits.py), which is expected to fail. It covers the
lost parent.

**The fix left to try.** Let `CallOff` need no slots, and answer `SplitOff` if the shard owns none. With a trial of that the script passed, but the test suite was not run
on it. For the lost child, give a receiving child with no host left new nodes, keeping its epoch, so that `recover` forces it empty and the parent copies again.
