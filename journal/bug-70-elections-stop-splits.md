# B70. Recurring elections stop a split, and the forgetting of ids

**State: partly fixed.** An independent review found it at faa236d.

**How it showed.** A shard's preferred leader was paused for one second in every nine. For as long as that lasted, its split did not end and its ids were not forgotten. With
the default retention, one change of leader every 15 minutes was enough to stop all forgetting, so ids and deleted keys grew without bound.

**Cause.** Each reign began a whole generation anew, and also the sweep, the period after which votes are sealed, and the copy of a split. Handing the lead back to the preferred node doubled the changes.

**Fix.** Generations and the periods of votes are measured by a `SteppedTimer`, whose progress is logged: after half a second at first, and then after a quarter of the reign so far.
A step counts only if it is committed, which is before the next leader reads the log, so no time is counted twice and no id goes early. The sweep's position is logged with it.
The seals had to go on as well, or ids would have been forgotten while old copies of their prepares could still get votes.
Once a copy has sent 16 parcels, the leader does not hand the lead back until the split ends (`KeepLead`). A move still changes the leader.

**Tests.** `ElectionsTest`, and `GuestElectionTest.theLeadIsNotHandedBackWhileTheClientKeepsIt`. Every case fails without its fix. `participant.progress.stepped` checks the steps under crashes.
With the pauses of the first report, the split now ended after 13 s, and the id was forgotten after 62 s, against 54 s on the undisturbed shard.

**Cost.** Some 50 small writes in a leader's first hour. The time of a step that is cut short is lost, so elections still lengthen the keeping of ids: twofold at worst, while reigns last half a second or more.
A shard that is being split stays with the leader that it has.

**What remains.** A copy is still begun anew by each leader. So a split does not end while *every* leader fails sooner than the copy takes, as opposed to one bad node. The parent serves meanwhile.
`known-issues/run B70` runs [elections-restart-a-copy.py](../known-issues/scripts/elections-restart-a-copy.py), which is expected to fail.

**The fix left to try.** Log the copy's position and its count of keys, and a mark for each row that changes behind that position, so that the next leader can rebuild `Copy`. That was not tried.

**Review.** An independent review found that a child could count progress which was not its own ([B139](bug-139-stale-progress-in-a-child.md)), and no other way to end a generation early.
`participant.progress.stepped` held for 5,000 runs on another seed. `KeepLead` was only read.
