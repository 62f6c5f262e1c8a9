# B23. Copies of running nodes' folders start with half a transaction

**State: fixed as far as half a transaction goes. Lost writes that have left no trace in another shard have no fix, and a lost refusal is open.** An independent review found it at faa236d.

**How it showed.** The folders of six running nodes were copied one after the other, and a transfer committed in between. Started together, the copies were `healthy`, and
balances of 100 and 100 had become 100 and 130.

**Cause.** Each shard's replicas agree with each other, so to each group this looks like a power cut. Nothing noticed that one folder depended on a write that another lacked.

**Fix, for copied files.** A node [knows a copied folder](bug-24-replaced-processes.md), and a shard with a majority of them waits for `recover`.

**Fix, for disks that go back in place.** The invariant is that no log goes on from disks alone until every write that it depends on has been shown to survive.

- A vote leaves its shard with a `Citation`: the origin, term and position at which it is committed. The write that decides the attempt cites the other parts. The last parcel of a split
  cites the parent and all that the parent cites, and the parent's deletion cites the child.
- A replica stores the latest citation of each shard as it appends. Each mark restates them, so a snapshot passes them on, and those of an abandoned history go when their entries are overwritten.
- A restarted replica does not count its own vote until a member of each cited shard has corroborated the place. That member needs no leader. It compares the place with its log up to its next origin,
  so it does not matter whether its shard has gone on meanwhile. A committed write is on two members, so one may stay down.
- Otherwise `status` says `uncorroborated`. `recover` counts the cited shard as damaged, even if it serves, [lists what is half applied](bug-27-recover-does-not-list.md), and forces the shard that waits.
  A forced log cites nothing, and corroborates everything from before.

**Fix, for a shard that keeps running.** Such a shard asks nothing, so the one that restarts has to ask it. Its old disks cannot say with whom it has had to do since, so it asks every shard.

- A candidate that has a quorum only with restarted replicas first has its host canvass the cluster with the end of its log (`Canvassing`). Each replica answers whether it cites a later place, or one of another history.
- The canvass ends once the silent nodes are too few to have committed a write of any shard. It needs no leader anywhere. `recover` ends the wait for the nodes that it is told are lost.
- One objection from a replica that has kept running stops the election. `status` says `uncorroborated`, and `recover` forces that shard and lists what is half applied.
- A restarted replica may be of an abandoned history, so its objection stops nothing. It only makes the canvass wait for that replica's silent fellows. So does any answer of such a replica, if one of its fellows has kept running.
- Such a candidate also has its own citations corroborated afresh once the canvass has ended, even if it has kept running. A leader that has kept running counts restarted followers only once they have elected it, so it cannot skip either step.

`CitationsTest` has nine cases for these rules, `HostTest` six for the canvass, and `RestoreTest.soDoDisksThatGoBackWhileTheOtherShardKeepsRunning` runs it on real processes, also with the other shard paused.
The script that read balances of 100 and 130 now gets `-TRYAGAIN`.
**It costs availability:** while most nodes of any one shard are silent, or one is and just one other has restarted, no other shard comes back from a restart of most of its replicas. After a power cut, one silent node of three delays nothing. A leader whose two followers have restarted stands for election again. Each such restart takes about 0.3 to 0.5 s longer, by the timers. The peer format is now 5.

**Fix, for a vote that is counted late.** A coordinator, or a message that is held up, may carry a yes across the whole restore, so that the other shard would cite it only after the canvass.
An independent test showed that by pausing the coordinator, and read `old` beside `new`. The invariant is that either the canvass hears of a citation, or the citing leader hears that the cited shard has begun anew.

- A leader acts on a decision, a stance, or the end of a split only if the cited shard has vouched for the cited origin (`Vouchers`). It asks once, and the answer counts only for that reign. A message of another origin is dropped,
  so the leader asks for the vote itself, hears a no, and aborts.
- A canvass passes through each participant on its way to the log. The leader forgets what those shards had vouched for, and objects on behalf of decisions that it has yet to log. `recover` has it forget all.
- A shard that has kept running is awaited until the leader of its latest term has answered, or all its replicas have. An earlier leader can then commit and confirm nothing, and a later one has to ask anew. So nothing has to be stored.

`LateVoteTest` has thirteen cases, and `HostTest.aRunningShardIsAwaitedUntilItsLatestLeaderHasAnswered` one. The script now reads `old` twice. The first version had five faults.

- An independent test found that a shard acted on its *own* lost vote, while its fellow went by the vote that it had cast since. It now drops that decision too (`norByTheShardThatHasLostItsVoteAndCastAnother`).
- The same test found that each part of an attempt asked each other part. One `MSET` over 512 shards then stalled an idle cluster for 18 s or more. Now one `Notary` on each node asks for all its leaders, and the read after that `MSET` takes 1.2 s, where it took 0.9 s before the fix
  (`oneQuestionServesAllRequestsBeforeItAndNoLaterOne`).
- B185's case showed that a shard which failed just after its first commit with another left that one's keys locked. A leader now asks as it votes, and holds the vote back until it has the answer, for at most 200 ms (`aShardThatFailsJustAfterAFirstCommitKeepsNoKeyLockedElsewhere`).
- Another independent test found that one cut link, to the leader of an unrelated shard, kept a restarted shard out. That leader's followers now ask it (`HostTest.aLeaderThatItCannotReachIsAskedByItsFollowers`), even if only one has kept running, as a further test showed to be needed.
- That test also found the storm again beside one cut link, since a decision's request went the same way as the vote's, which had not been answered. It now goes through the followers' nodes at once (`theQuestionGoesRoundACutLink`).

**It costs** up to a round trip for the first transaction that a new leader shares with each other shard, and one on each side at the end of a split. A repeated request also goes through the followers' nodes. But if no node of a shard reaches the other's leader,
a new leader keeps the keys of their common transactions locked, even though the coordinator reaches both. A canvass also waits for the election in a running shard that has a silent node. The peer format is now 6.

**Tests.** `CitationsTest` drives two groups. `RestoreTest.disksFromEitherSideOfATransactionServeOnlyOnAnOperatorsWord` does it on real processes, after a plain restart of all.
The second passed before the last changes to the fix, and two later runs on an overloaded machine were cut off after 140 s or more, without a verdict.
Both fail without the rule in `Election`, and the second then reads `before` beside `after`. The bug's script now gets `-TRYAGAIN`.
Under transfers on six nodes, each node was paused, copied and resumed in turn, within 0.13 to 0.65 s in all. Of ten such sets, four were refused and six served exact balances.
Four power cuts, one old disk and one disk of an abandoned history all ended unattended and exact. An eleventh set, taken during a split on an overloaded machine, gave no answer in time, though no shard was `uncorroborated`. Its balances were not read.

**Cost.** Folders are in format 6. Each vote is about 35 bytes longer, and each decision as much for each part. After a restart of all, a shard waits for one replica of each shard that it has
shared a transaction with, where it used to need only its own nodes and the topology. So one node that stays down beside one old disk can stop shards that are on neither. [The ledger](cost-of-the-fixes.md) has been timed only with all fixes together.

**Limits.**

- If the shard with the other half has restarted too, that one stops, and the one that lost the write serves its older state, as it would from any backup.
- Lost writes that no other shard cites leave no trace. The shard then sees just what it would after a power cut.
- A log from before its first election asks nobody, so that a new cluster or child needs only its own nodes.
- Once the cited shard has gone on and has forgotten the entries before its origin, only the position is compared, not the term.
- Citations are outside the models, whose faults never put back most of a group's disks. The checks run without them, and `conform` takes them off the messages.

**The remainder, and why it has no fix.** If all three disks of a shard go back, the writes since are gone. Where no other shard has acted on one, every node sees just what it would after a power cut, which must heal unattended.
A coordinator that had the votes may confirm such a write even after the restore, since it can be paused between its last check and its reply. The write is then lost whole, like any other that the snapshots lack.
`known-issues/run B23` runs `a-lost-vote-is-counted-late.py`, which shows that and is expected to fail. It cannot tell, and says so loudly, if it sees half of the write.

**A lost refusal.** If the lost vote was a decline, and a copy of the prepare is held up across the restore too, the shard may vote yes on it. The transaction then commits whole, though its client was told that it had not. An independent test saw that once.
The fix left to try is that each prepare names the origin under which its attempt began, so that a shard refuses attempts from before its restart. That changes every commit, and was not tried. This route has no case of its own, since its script mostly misses the race.

**What failed.** The first design made a citation a floor for the *cited* shard, gathered while the nodes compare their topologies. That step lets one node stay silent, and the newest snapshot may be the only one
with the commit: started last, it would have found the other shard already serving. So the citing shard asks, and waits for proof. The first version of that sent its questions straight to the
other log, which takes no requests from afar, and every restart of all stopped. Only real processes showed it.

**Review.** An independent review reran the script with copied files: no shard serves. It saw the test fail when every folder has the same place.
A second review, of the citations, found and fixed a false stop, [B145](bug-145-two-moves-wait-for-each-other.md).
A third, on real processes, found [B147](bug-147-questions-swamp-a-restart.md). Its 16 rounds of restarts under transfers, splits and moves all healed with exact balances. Of nine sets of staggered snapshots, seven served exact balances, and two stopped until `recover`.
By reading, it also found that a candidate which is no member of the group needs no vote of its own, and so skipped the rule. [B146's fix](bug-146-old-members-elect-in-mid-move.md) makes it need its own (`CitationsTest.norUnderACandidateThatNeedsNoVoteOfItsOwn`, which fails without that).
An independent test broke the first canvass on four nodes. The restored disks also held two replicas of the other shard, whose third replica was paused during the canvass. That one had kept running, so it went on without corroboration.
The last rule of the canvass closes that (`CitationsTest.aReplicaThatKeptRunningBesideRestartedOnesIsHeldToItsCitations`, which fails without it).
It broke it in two more ways. A shard that had been corroborated before the restore, and was elected after it, kept the old answer (`whatWasCorroboratedBeforeALongWaitIsAskedAgain`).
And a log of an abandoned history passed if its last origin had a higher index than the cited one, so origins are now compared by name (`norFromAnAbandonedHistoryThatHadComeFurther`).
A second independent test found no false stop in about 60 ordinary faults, and two narrower routes. A restored disk and a lagging replica made up a shard's majority (`HostTest.soDoesAnyAnswerFromOneWhoseFellowsMayHaveKeptRunning`).
And a corroboration grew old while the canvass waited (`CitationsTest.soIsWhatWasCorroboratedWhileTheCanvassWaited`). Both tests failed before.
A third independent test found that a corroboration still grew old if the candidate lost its quorum after its canvass. A replica that objects to a canvass now doubts its own citations (`CitationsTest.andWhatWasCorroboratedAfterItIfTheVotersCanvassShowsTheLoss`).
By reading, a leader that is still a suspect, or was just forced, counts restarted followers without an election. And a shard that cites an earlier namesake of a child stops that child at its next restart, until `recover` is run.

**The cure.** The argument above assumed that all memory is on the nodes' own disks. [The witness](witness-files.md) is not, and `OldDisksTest.aShardThatHasLostAVoteDoesNotServeWhileACoordinatorMayCountIt` has taken the place of the script.
