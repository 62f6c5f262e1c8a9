# B186. `recover` made lost splits again under other children's ids

**How it showed.** Every node lost its log soon after three splits, and all tables survived. `recover` made the splits again in another order, so two children swapped ids, and each was founded beside the table of its namesake.
`recover` never ended, and half of all slots never served again. It also claimed to have deleted a "stale copy" that was the only one. If a split that was rolled back had used up an id, the ids shifted, and a child began empty.
An independent test of the operator's tools found it.

**Cause.** A split that the topology lacked was known only by its parent and slot, and got the next free id. A child that refused a copy said that it owned slots, but not which, and its parent then deleted its own rows.

**Fix.**

- A shard reports each split with its child, and `recover` asks the directory for that id (`Change.SplitAgain`). The directory takes the next free one only if that is in use.
- A child says which slots it owns. If they are not those of the split, the parent neither ends the split nor calls it off, since that would erase the child. `recover` does not take such a child for one that has been handed its slots,
  and repairs no ownership while a shard's table begins at another slot than its range.
- The line of [B184](bug-184-recover-erases-a-child.md), that a child which was made again had lost its slots, now depends on whether that child took a second copy. It had also been printed for a child whose table had survived,
  and could be for an ordinary split that ended while `recover` ran.

**Tests.** `RecoverTest.splitsThatOnlyTheTablesRememberGetTheirOwnChildren` and `ForemanTest.aSplitThatIsMadeAgainGetsItsFormerChildIfThatIdIsFree`. In `ReconciliationTest`: `aParentKeepsItsRowsIfItsChildOwnsOtherSlots`,
`aSplitThatIsMadeAgainIsALossOnlyIfTheChildsTableIsGone` and `aTopologyThatIsOnlyBehindIsNoLoss`. The script that found it ends with all keys, both with swapped and with shifted ids.

**Cost.** `State` and `Mismatch` have other fields, and the directory may store a receipt with the new change. Each generation of lost splits takes `recover` about 15 s.

## A split that nobody remembers

**How it showed.** The first fix left a case open, which a script then showed on three nodes. Every log was lost after a split, when the child had saved its table and the parent had not.
`recover` knew of no split, and the parent took new writes. The next `split` got the same id, and did not end. With the same slots, a second `recover` made the parent defer to the old table, and 252 of 500 confirmed writes were lost. With other slots, the split never ended.

**Cause.** The directory took an id for unused if its topology lacked it. That is false once the topology may have gone back.

**Fix.** After a recovery, the directory draws each new child's id by lot from 800 million, far above any that is reached by counting. Only `SplitAgain` gets a former id. A higher counter would not do, since the next loss can take the counter too.
An operator's split may now reach a parent that remembers the lost one before `recover` has made that again. The parent calls it off, since its child would begin empty. It tells such a child by its id (`Resharding.FIRST_UNRELATED_CHILD`).

**Tests.** `ForemanTest.afterARecoveryNoNewChildGetsAnIdThatALostSplitMayHaveUsed` and `ReconciliationTest.aLostSplitIsNotMadeAgainWithAnUnrelatedChild`.
The script now ends both splits with all keys, and so does one that loses every log twice.

**Cost.** Once `recover` has been run, even on a healthy cluster, new children have ids of nine or ten digits. No format changes.

**Limits.** The forgotten child's table is neither used nor deleted. Its writes are among those that `recover` gives up, in the slots that it names as `UNKNOWN`.
A drawn id equals that of a given forgotten child with a chance of at most the founding number of shards in 800 million.

**Review.** An independent test ran seven recoveries with lost splits, and each child got its own id. It found [B188](bug-188-an-interrupted-recovery-omits-a-loss.md). A second independent test, of the drawn ids, found [B190](bug-190-move-refuses-drawn-ids.md), [B192](bug-192-a-lower-split-hides-a-lost-one.md) and [B193](bug-193-a-forgotten-table-without-a-recovery.md).
