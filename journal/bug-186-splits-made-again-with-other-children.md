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

**Limits.** A split can still meet a namesake's table, if no surviving shard remembers the earlier split, or if another split takes the id first. With other slots, both tables are kept and that split does not end:
`recover` runs out of time and names the child and its slots. Nothing yet gives such a split another child. With the very same slots, the parent cannot tell that table from the child of a split that it has lost itself, and defers to it.
