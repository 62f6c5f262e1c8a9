# B184. `recover` erased a split's child, and said nothing

**How it showed.** A shard was split while two of its nodes did not hear from the directory, so their topology showed only the founding of the child. Their logs got the whole hand-over. Then the other two machines were lost.
`recover` exited with 0, and every key of the upper half was gone, though two of the child's three logs had survived. An independent test of the operator's tools found it.

**Cause.** The directory dropped a child that was being founded as soon as one of its nodes was dead, "since the parent has not been told". That is false of a topology that has gone back.
The hosts erased the child, and the split was made again from rows that the parent had deleted. Nothing reported that.

**Fix.** Only the parent's word drops a child, at either stage.

- `CallOff` names the child. A parent that has given it the slots answers `SplitDone`, whatever the epoch. One that is copying to it under a later epoch answers once that has ended.
- `recover` treats a child that is being founded as it does one that is receiving. It gives it a leader first, and restarts a parent only once it knows whether the child has the slots.
- If a split has to be made again because no survivor's topology has its child, `recover` says that the new child had lost its slots.

**Tests.** `ForemanTest.aChildThatIsBeingFoundedIsDroppedOnlyOnItsParentsWord` and `ReconciliationTest.aSplitThatIsDoneIsNotCalledOffUnderTheEpochOfItsFounding`. The script that lost 43 of 500 keys now loses none.

**Cost.** A founding with a dead node is rolled back only once its parent has a leader. `CallOff` has one more field.

## A loss that had not happened

**How it showed.** An independent test of this fix killed a node just as a split was asked for, restarted the other two, and ran `recover`. That called the child `EMPTY`, named its slots as `UNKNOWN` and listed 30 transactions as `UNCERTAIN`.
The split was then rolled back, and nothing had been lost. An operator who mended those transactions by hand would have done harm.

**Cause.** The child had never elected a leader, so its logs were blank, and `recover` took it for a shard that had lost everything.

**Fix.** `recover` neither forces, lists nor waits for a child that is being founded, has a removed member, and has no entry or row on any survivor. The parent's answer drops it, or gives it its slots, and then it is a lost shard like any other.
This replaces the special case for a child that had lost all its nodes.

**Test.** `SurvivingReplicasTest.onlyABlankChildWhoseFoundingHasLostANodeIsLeftToItsParent`. The script that listed 30 transactions now lists none, and the first script still loses no key.

**Cost.** A node's answer to `recover` has one more field.
