# B70. Recurring elections stop a split, and the forgetting of ids

**State: fixed**, in two steps. An independent review found it at faa236d.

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

**Review.** An independent review found that a child could count progress which was not its own ([B139](bug-139-stale-progress-in-a-child.md)), and no other way to end a generation early.
`participant.progress.stepped` held for 5,000 runs on another seed. `KeepLead` was only read.

## The second step: a copy goes on under the next leader

Each leader still began the copy anew. So a split did not end while *every* leader failed sooner than the copy took, as opposed to one bad node.

**Fix.** The first copy of a split is as it was. Any later one keeps a `Bookmark` in the parent's table: the first row that the child may lack, the number of keys before it, and the labels of the last acknowledged parcel and of those sent since.
Every leader, from its first write on, marks each row that it changes before the bookmark, in the same write. A mark goes when the child has acknowledged the row's latest value.

When the split is next ordered, the leader sends `Resume`. The child accepts only if its last parcel is one of those named, and deletes what it has beyond the bookmark, and the votes that have been forgotten. The copy then reads the remaining
rows, and last the marked ones. During that last part it turns writes away while more than a parcel of changes waits, so that a leader leaves fewer marks than it clears.

A parcel's label is logged before it leaves. So if either table has gone back in time, the labels do not fit, and the copy starts from nothing. The same happens if either table is torn. A torn child used to keep its label, although its
other rows could be older than that. It now takes a label that no parcel follows. A bookmark is also given up when the split ends or is called off, after 15 parcels in a row without a receipt, and after 16 MiB of marks without a copy.

**What failed.** The first version left the votes out of the bookmark, so each leader copied them all again. The second read marks until it met an empty page, which never came while new votes were marked. `BookmarkTest` showed both as a split that did not end.

**Tests.** In `BookmarkTest`, no leader lasts for a third of a second, while keys come and go. The split must end with exactly the parent's rows in the child, and the bookmark's promise is compared with both tables after every millisecond.
Other cases take the parent back, take the child back, tear the child, forget votes between two copies, and call the split off. All fail without bookmarks. `participant.split.resumed` samples crashes from states in which a row is marked.
With the known issue's script, which paused each leader of a shard with 120 MB to copy, the split had never ended. It now ended after 45 s, in its seventh copy. In a like run under 30,000 writes and deletions, every key and the count of keys were right afterwards.

**Cost.** A split that has lost a leader waits for one more commit for each parcel, and writes a mark for each change to a row that it has copied. The first leader's work is still lost. A reign must be long enough for the order to arrive,
and the last one for some twenty parcels. There are two new stored types, `CopyProgress` and `Changed`, and a new peer message, `Resume`. A version without them must not lead a shard that has a bookmark, since it would write no marks.

An independent test of the bookmark ran 82 splits under faults against an exact model, with 150 resumed copies, and found no wrong answer. But with syncs of 170 ms a resumed copy was given up again and again under load,
since the small backlog that holds writes back near its end also counted as a reason to give up. It no longer does, and holds nothing back while the child is silent (`BookmarkTest.aResumedCopyIsNotGivenUpForOneSlowCommitOfTheChild`).
Folders are now in format 7, since an older leader would write no marks.
