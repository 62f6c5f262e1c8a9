# A restart waits only for its own shard (B204, B197)

**The problem.** An election from disks waited for every other shard to say that it depended on no lost write, and for every shard on which it depended. With 256 shards on 12 nodes, one dead node and two restarts
stopped 38 shards, 24 of them with no replica on the dead node. The other 14 waited for a member however long it had been dead. And a move to a dead node made a restart wait for that one too.

## Silent shards

| Option | Why not |
|---|---|
| Delete the log dependencies, and trust the disk marks | Snapshots from a cluster's last 0.1 s had then served half a transfer, in three runs of three |
| Wait briefly, and then forget the silent shard | Its return is just when half a transaction shows. It is the planted bug `leader-forgets-unchecked-shards` |
| Keep the silent shards in the node agent's memory | A later leader may be on a node that a move has brought in |
| **Log them, share no transaction with them, and ask again** | Chosen. [The rule](../docs/log-dependencies.md#shards-that-are-silent) |

They are logged as slots, since a silent shard may split. A log's extent now has its last position under each earlier recovery point, where a name was enough while every comparison came before the log went on.

**What it gives up.** If a shard's disks have gone back unseen by their marks, and the shard that would object is silent, the first now serves its own keys until the second returns. That lies within the first limit of the promises,
and is byte for byte the case that must serve. One test had demanded the wait: see [the changed tests](changed-tests.md#tests-changed-for-local-restarts).
The two sides of a split in progress still wait for each other, since both could serve the same slots.

**What went wrong.**

- The first version logged the slots and never told the participant. `store.rollback.silent-shard` served half a transaction after 8,198 runs.
- That trace showed a second fault, which we had not foreseen. A log keeps only its *latest* dependency on each shard. So a returning shard that acts on one new position, even a refusal, forgets the lost one, and the deferred check passes.
  Now the new recovery point is not confirmed to it until then (`unchecked-shard-is-vouched-to`).
- A child that was split off meanwhile did not inherit the list, and we had taken that for a limit. An independent review pointed out that it could serve half a transaction for good. A split now waits.
  Calling it off would be kinder, but `recover` repeats lost splits, and a cancelled one erases its child's tables.
- `recover` never forced a shard that a deferred check had stopped, since its replicas were all trusted and so seemed about to elect. Only real processes showed that.

A restarted replica's objection, which used to stop nothing, now makes its shard unchecked. That covers most of what `DependencyVerifier` does. It stays for logs from before their first election, and because `recover` learns from it which side has lost a write.

## A member that stays away

The leader demotes it by the joint change that moves use. One step would do in Raft, but not here: two restarted members would elect under an uncommitted entry, though one of them may have committed more with the third and lost it.
Only one of three is demoted, since with five a quorum of the rest need be no majority of all.

The cost: if a member is cut off for over 12 s, and another dies before it is promoted, the shard waits where it used to go on. Five seconds would let restarts come sooner, but would bring that cost to every long pause.
`status` calls such a member a `learner`, or `healthy` would come a moment before it is safe to stop another node.

## The dead newcomer

Logging that a move's order was given would be exact, but spares only moves that never began, and a newcomer is likelier to die in its copy. Logging the end of the copy needs a second order through the participant, the table and the log, and was not built.
Instead the directory names one dead guest as it aims the move anew, and elections do without that one. It alone can know of a change only if most members' disks have gone back unseen, which is again the first limit.
Two could be a majority of the new members, so a second was still waited for, until [a move got two stages](bug-197-a-restart-waits-for-a-dead-newcomer.md).

## An empty disk that had heard an older topology

`store.tidy-resharding` found an older stall after 2,230 runs. The witness had a topology that the directory had yet to commit. One of its members restarted, and another came back empty and heard the previous topology from a late message.
Only a node with *no* topology took the witness's, so it waited for the directory, which needed its vote. The first cure let it take that topology, and was wrong: beside restored backups, it then gave them a later topology than their data, as `GenerationTest` showed.
The second let it count only for the directory, and broke the promise that no replica is listed by an old topology, in `placement.old-disks.new-witness`. Both were taken out, and it became [B231](bug-231-an-untold-topology.md).

## All of it, under load

`LargeClusterTest` is written for 96 processes, and **has not been run at that size**. 24 cold nodes on three cores of a busy machine committed 346 transfers in a minute, before any fault, so that run shows nothing.
These are from 16 nodes in eight zones on five cores, with four shards, 500 transfers a second and only the quick compiler. The audit was exact. The test still fails, for [B230](bug-230-first-attempt-on-a-shard-that-is-out.md).

| Scene | Seconds, in each run that came so far |
|---|---|
| The zone of the directory's leader is lost, and the next leader pauses. Until all is repaired onto spare nodes, with a repair time of 30 s | 36, 37 |
| One leader gets a tenth of its CPU time, and another restarts with syncs of 300 ms. Until both are named and lead nothing | 15, 18 |
| One shard loses all its nodes, and another one node. Until that is demoted, its other two have restarted, and it serves | 30 |
| A power cut, after which one zone stays away. Until every shard with no replica there serves | 36 |
