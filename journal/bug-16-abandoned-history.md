# B16. A folder from an abandoned history erased live replicas

**State: fixed.** The case that this entry calls undecidable was later cured by disk marks and [generations](generations.md). An independent review found it at faa236d.

**How it showed.** A cluster is put back to Monday's backup, by a cold restore or by `recover`, and works on. Then one node gets its folder of Tuesday, when a shard had
been moved. The shard's three healthy replicas erased themselves, and all 40 keys that were written after the restore were gone. If Tuesday had a split instead, the node
stayed `recovering`. And if the operator's clock was a day ahead during one `recover`, a folder from before the next one won, and an acknowledged write was lost.

**Cause.** Histories had no names. Two histories used the same epochs for their topologies, and after a cold restore the same terms and indexes for their logs. The higher number won.

**The invariant.** Numbers order only the states of one history. No replica takes entries, and no host or directory takes a topology, until it has seen that they go on from its own history.

**Fix, in the logs.** A history can fork only where a log goes on from disks alone: in an election without a majority that has kept running, or in a forced restart. The leader's first entry is then an
`Origin` with a random name, and each mark lists the last 64 (`History`).

- A follower matches no entry beyond the first origin in which it differs from its leader.
- If it has committed entries beyond there, it takes nothing. The leader registers it, and once that entry has committed, or every other member holds it, has it emptied and refilled.
  The same now happens to a table that a committing leader's log contradicts.
- A vote counts only for a log that has the voter's last committed origin.
- In a restart of all, a replica of the older history votes as a lost disk, of which an election bears only a minority. "Older" is by the nodes' clocks. So the wrong history can win only if
  most disks have it *and* a clock was wrong. Otherwise the group stops, and `recover` refuses to choose until the operator has emptied one side.

**Fix, in the topology.** After each origin of its own log, the directory begins an era (`Eras`), once every node has shown that it has no later topology. Until then it still takes a later one back from a host.
Afterwards a topology that lacks the era goes nowhere. Its host replaces it, when the directory has proven its own to be current or two nodes have answered with a younger one, and the node starts again within its process.

**What cannot be decided.** Nodes that all go back *in place* begin an era without knowing it. If a folder then turns up that knows nodes which they do not, the cluster may be living on at those nodes:
this is [B26](bug-26-former-nodes-that-are-cut-off.md), seen from the other side. So only an era that `recover` began holds against such a folder. Otherwise its topology is taken, and a shard that it had moved stops
until the operator has chosen. Only if most of that shard's nodes return with the same history does it serve from them, as it must in the case of B26. The same goes while no era has begun, because a node that may hold replicas
has been down since the restore. Today that takes a witness that has gone back too. Both histories then have confirmed writes, and the late folder is the only evidence of that, so no rule may choose. `later-folder-returns-late.py` shows the stop, and is expected to fail.
`recover` then names the two sets of nodes, and has the operator choose.

One cure was built: once the witness had answered, an era no longer waited for nodes without replicas. The script then passed. But when all three of the moved shard's nodes returned with Tuesday's folders, Tuesday's write was given up with no operator asked,
and the same would befall nodes that only boot late. Today that takes an absence of `--repair-after`. A stop keeps both histories, so the cure was dropped.

**Tests.** `RestoredDisksTest` drives three replicas through a Tuesday with no, one and three restarts, beside a leader and in a restart of all, and has the checker search from those disks.
`RestoreTest.aDiskFromTheHistoryBeforeARestoreCatchesUp` does it with a move and a split on real processes, in place. The checker's own faults cannot make this defect, since its old disks never come from another history.
The scripts pass in the modes `one-recovery` and `cold-restore` (in place), and so does that of the operator's clock.

**Cost.** New formats for the log and for peers. Each acknowledgement is about 35 bytes longer, and each append about 30. A replica of an abandoned history is erased before its replacement has been copied, and is not set aside.

**What failed.** The first version stopped a group for good when all its nodes restarted with one such disk, which is within the promises. It also deadlocked there a second way: the host could not learn the topology
without the directory, which waited for that host's replica. The two rules that use clocks came from that. A first draft put the eras into the epoch, which would have kept the founder of
[B19](bug-19-former-sole-member.md) from ever hearing better.

**What the check of the promises found.** It broke this fix four times under load, each at its first try. The first three have tests in `RestoredDisksTest` that failed before the repair.

- **Wrong answers and lost writes.** A log that the topology had left behind gave up its origin, which was meant for B19. With Tuesday's topology that let Tuesday's one log win the votes of Wednesday's running replicas. Now only a former sole member gives it up.
- A follower that had forgotten entries in a later term than the leader's crashed at each append, for ever.
- A replica that was erased on Tuesday kept a note of where its log had ended, and refused to vote for Wednesday's shorter one. The note now has its history.
- With Tuesday's clocks a day ahead, a restart of all stops, as it should. But `status` said to wait for an election. It now names the nodes whose histories differ.

**Review.** An independent review broke the fix in three ways, each on real processes. All three are fixed, each with a test that failed before.

- An origin counted as committed only once a command followed it. So a shard that had served only reads since the restore took Tuesday's values back in a restart of all, and beside a leader it could stop electing.
  A log now notes when its origin commits (`RestoredDisksTest.itLosesThoughNothingWasWrittenSinceTheRestore`). The note is durable with the disk's next sync, which comes within about a second.
- If both days had split a shard, at different slots, the two topologies had the same fingerprint. The node kept Tuesday's, and refused 19 of 40 keys. `Chart.descendsFrom` now compares the entries themselves.
- If the node came back while Wednesday was founding a child with the id of Tuesday's, the split never ended. A host that replaces its topology now empties such a replica first. `AbandonedChartTest` and `ChartTest` show these two.

It found no good replica refused. In a build in which each refusal, disowning, blank vote and replaced topology was an error, 57 checks of replication, placement and the store ran for 200 s without one.
Twenty restarts of all nodes, the last with a disk from more than 16 eras before, ended unattended. Tuesday's folder of a coordinator, of a node that had joined, and of one that knew a removal caught up under load.

With one piece taken out at a time, `RestoredDisksTest` failed without the follower's refusal, the origin in a vote, the blank vote, the disowning, and its rule for all members but one. `RestoreTest` failed without eras.
No test failed when a blank vote did not count as a lost log, since two foreign followers also keep a leader from committing.
It also saw that if `recover` was interrupted after it had forced a replica that had lost its log, a second run would take the other logs for a rival history. That is fixed (`SurvivingReplicasTest`).
