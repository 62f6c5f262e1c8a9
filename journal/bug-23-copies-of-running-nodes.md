# B23. Copies of running nodes' folders start with half a transaction

**State: fixed if the shards restart together, and open if one of them keeps running.** An independent review found it at faa236d.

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

**Tests.** `CitationsTest` drives two groups. `RestoreTest.disksFromEitherSideOfATransactionServeOnlyOnAnOperatorsWord` does it on real processes, after a plain restart of all.
The second passed before the last changes to the fix, and two later runs on an overloaded machine were cut off after 140 s or more, without a verdict.
Both fail without the rule in `Election`, and the second then reads `before` beside `after`. The bug's script now gets `-TRYAGAIN`.
Under transfers on six nodes, each node was paused, copied and resumed in turn, within 0.13 to 0.65 s in all. Of ten such sets, four were refused and six served exact balances.
Four power cuts, one old disk and one disk of an abandoned history all ended unattended and exact. An eleventh set, taken during a split on an overloaded machine, gave no answer in time, though no shard was `uncorroborated`. Its balances were not read.

**Cost.** Folders are in format 6. Each vote is about 35 bytes longer, and each decision as much for each part. After a restart of all, a shard waits for one replica of each shard that it has
shared a transaction with, where it used to need only its own nodes and the topology. So one node that stays down beside one old disk can stop shards that are on neither. [The ledger](cost-of-the-fixes.md) has been timed only with all fixes together.

**Limits.**

- The shard that lost the write serves its older state, as it would from any backup. The one that has the other half stops.
- A shard that keeps a trusted majority asks nothing. If another shard's disks all go back meanwhile, it stops only at its next restart of all, unless later citations have replaced that one.
- Once the cited shard has gone on and has forgotten the entries before its origin, only the position is compared, not the term.
- Citations are outside the models, whose faults never put back most of a group's disks. The checks run without them, and `conform` takes them off the messages.

**The test of the remainder.** `known-issues/run B23` runs [one-shard-goes-back.py](../known-issues/scripts/one-shard-goes-back.py), which is expected to fail. It read balances of 100 and 130, and its control passes.

**The fix left to try.** A vote already names its shard's origin. A shard that hears of a new origin could have its own citation of that shard corroborated first, and a coordinator could hold a read across the two until then. That was not tried.

**What failed.** The first design made a citation a floor for the *cited* shard, gathered while the nodes compare their topologies. That step lets one node stay silent, and the newest snapshot may be the only one
with the commit: started last, it would have found the other shard already serving. So the citing shard asks, and waits for proof. The first version of that sent its questions straight to the
other log, which takes no requests from afar, and every restart of all stopped. Only real processes showed it.

**Review.** An independent review reran the script with copied files: no shard serves. It saw the test fail when every folder has the same place.
A second review, of the citations, found and fixed a false stop, [B145](bug-145-two-moves-wait-for-each-other.md).
A third, on real processes, found [B147](bug-147-questions-swamp-a-restart.md). Its 16 rounds of restarts under transfers, splits and moves all healed with exact balances. Of nine sets of staggered snapshots, seven served exact balances, and two stopped until `recover`.
By reading, it also found that a candidate which is no member of the group needs no vote of its own, and so skipped the rule. [B146's fix](bug-146-old-members-elect-in-mid-move.md) makes it need its own (`CitationsTest.norUnderACandidateThatNeedsNoVoteOfItsOwn`, which fails without that).
