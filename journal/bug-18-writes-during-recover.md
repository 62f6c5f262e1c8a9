# B18. Writes are lost while `recover` runs, if a split was ending

**State: open.** An independent review found it at faa236d.

**How it shows.** Two of three nodes are lost just as a split ends, and the survivor has the child's last parcel but not the parent's bequest. Clients write while
`recover` runs. Over a third of the writes that were acknowledged after the loss were gone afterwards.

**Cause.** Parent and child both serve the child's slots until `Reconciler` first inspects the parent, which then deletes its rows. That time has no bound if `recover` is
interrupted.

**The test.** `known-issues/run B18` runs [writes-during-recover.py](../known-issues/scripts/writes-during-recover.py), which is expected to fail. It depends on a race.

**The fix left to try.** Let a forced shard with a split under way refuse clients until its first `Inspect` has heard from the child.
