# Tests read for races

**The problem.** CI refused three submissions, each for one test of about 3,600, and two of those tests were new.
Stalls find few narrow races, so the tests that are new or changed since c8f9d869 were also read, by someone who had not written them, beside the code that they drive.
This page covers the operators' tests from G to Z, and the tests of other modules that use threads, sockets or clocks.

## Races that were closed

Only the first was seen to fail. The others are from reading.

| Test | The race | The change |
|---|---|---|
| `RelayTest.aNodeOffersOnly…` | It sought once. A relay drops a search after 500 ms, and its first dial comes in a cold JVM. With the dial held for 600 ms, the test failed | It seeks again as a node does, within the same 10 s, and passes with the dial held |
| `UncertainOutcomeTest.aWriteWithinAShard…` | It took the first leader for the leader seconds later. And a payer stopped at any refusal, even one from before the pause | The lead is pinned, and seen just before the pause. Until then a payer sends its id again |
| `NewWitnessRecoveryTest.survivorsThatRestart…` | `resume` came as soon as the nodes listened. It passes over a node that has not read its topology, and gives the witnesses only 10 s | It first waits for every lease |
| `GuardTest.aRestoredCluster…` | It sent `INCR` again after a doubt, and expected one increment | It sends `SET`, and reads the value |
| `LeaseTest`, `GrownClusterTest`, `OldDisksTest` | One `status` had to have the right diagnosis. A node that is 2 s late shows as down, and is blamed | The first status that all nodes have answered must have it |
| `UncertainOutcomeTest.halfATransferIsNeither…` | One `status` had to count three ids. A shard counts none while its lead changes hands | The first status in which all shards serve must count them |
| `WitnessTest.eachIsReplaced…` | One `status` had to reach a witness that had just started, within 3 s | It waits for that text |
| `restarted-originals.py` | It broke if `status --connect` printed nothing, as when node 0 is 2 s late | `Machines.status` asks again |

## Set-ups that had to win a race

A fourth submission failed on an old test, whose set-up relied on the phase of a timer. So the tests of recovery and old disks were read again, for what they take to have happened by itself.
Stalls slow a test down with its cluster, so they cannot show such a race. A throw-away build held back one activity of the nodes instead, in every run:

| Held back | Usually | In that build |
|---|---|---|
| The next save of a node's tables | 1 to 6 s: 50 times as long as the last took, which was 8 to 89 ms | 6 s |
| A new process's first question to its witnesses | At once, while the node opens its port | After 1.5 s |
| The entries for the follower that a quorum can spare | Up to 10 ms | 60 to 250 ms |
| Node 0's leads | It has them from the founding | It is paused for 0.6 s, and is then that follower |

The tests below failed so, and pass so now. No assertion has changed, and none of them is known to have failed by itself.

| Test | The race | It failed with | The change |
|---|---|---|---|
| `RecoverTest.aChildThatOnlyTheTablesRemember…` | It took 1,200 more writes to mean that the tables were saved, and a stop saves none. Those writes took under 5 s on crowded cores | Saves 6 s apart: the keys were gone | It writes until every log has forgotten the keys, which only a saved table allows. So does `splitsThatOnlyTheTablesRemember…`, which had 4,200 more writes and did not fail |
| `DurabilityTest.eachNodeInTurn…` | An older copy needs a snapshot only if a log was cut since. That had to happen during 3 s of load and one restart, about 7 s on crowded cores | Saves 30 s apart, but not 6 or 12 s: no snapshot was taken | It waits for that cut. It passed with saves 20 s apart |
| `GenerationTest.aMajorityThatWasGivenUp…` | The survivor is the follower that can be spared. Only one `status` lay between the last write and its leader's pause | Entries held for 200 ms: it lacked 26 keys | It waits until the survivor's log has them |
| `RecoverTest.nodesThatWake…`, `RestoreTest.aFormerReplicaStays…` | They took node 0 to lead, and so to have the last write | Node 0 deposed, and entries held for 60 and 250 ms: it lacked 8 and 57 keys | The same |
| `StatusTest.itSaysWhy…`, `RecoverTest.anOldCopyOfALostLog…` | They read the cure just after a start. A node answers before it has a lease, and until then the cure is to wait | The late lease | They first wait for a status in which no node lacks one |
| `LocalRestartTest`, two tests of a move | They sent the order once and ignored the reply. A directory without a leader drops it | The directory's followers paused for 1 s: no move began. Only the first test was tried so | They send it again under its id until the move has begun |

About 170 other tests of restarts, recovery and witnesses passed on that build, most of them with three or all four delays.
The changed tests then passed once plainly and once with late threads. Only the first two rows also ran with paused JVMs and disks, and passed.

Two races stay, since neither could be shown:

- **`SurvivorInMidCopyTest` with a copy that is too slow to be throttled.** Eight runs with each chunk 20 to 80 ms late passed, each in its first scene: a copy that has all its chunks is still unfinished until its log has caught up.
  The cure that was proposed, to stop waiting after 500 ms, would add a race. The index of the keys is copied before the payer, so a slow copy might not have reached it.
- **`DamageTest.twoDamagedLogs…`** assumes that the damaged write of the log does not also hold the node's mark, of which there is one a second.

## Under stalls

| Tests | Stalls | Failed |
|---|---|---|
| 78 of the runtime and the audit, five times | Threads, 50 to 800 ms | None. So stalls missed the race of `RelayTest` |
| 74, half of them of the runtime, and most new ones on real processes | JVMs and disks, 200 to 1,000 or 1,300 ms | None |
| The changed system tests of this page, before these changes | Threads, 50 to 800 ms | Two, below |

`SlowNodeTest.soDoesTheDirectorysFirstNode…` waited in vain for a node with syncs of 300 ms to be named slow. Its leads had left, and the dead node had been replaced.
`SlowNodeTest.aNodeThatIsShortOfCpuTime…` waited in vain too, for a node that is stopped for 90 ms in every 100.
A node is slow only at four times its peers' second worst second of the last ten, so that a cluster that is slow all over has no slow node. The stalls gave every peer such seconds.
**So the stall breaks both tests' assumption, that the other nodes are well.** That is from the code, since no log has the peers' delays. The tests are unchanged.
The second has the smaller margin. Of two peers the worse counts, so it fails if either is some 20 ms late in two seconds of every ten, for a whole minute.

## Times that stay strict

| Test | Assumes |
|---|---|
| `WitnessTest`, where every write must succeed for 12 s | No stall of 1.5 s. That a lost witness stops nothing is the promise |
| `RevocationTest.…InTheLeaseThatOutlastsTheWitness` | The verb and the logins end within the 9 s that are left of a lease |
| `LeaseTest.aStartWaits…` | A node starts within 12 s of its witness |
| `StaleRecordTest`, `OldDisksTest.twoOldDisks…` | A node makes two marks in 4 or 5 s. It makes one a second |
| `OldFoldersTest.undatedIds…` | A write commits within 4 s |

## Suspicions that were wrong

- **A kill between a sync and its note in the run file** would spoil a proved start. But a log may end one block after the noted one.
- **A slow witness** would leave a disk two marks ahead at a kill. But a node makes a mark only once a quorum has the last.
- **`StatementsTest` moves a shard while the balancer may.** The directory holds such a request up, and does not refuse it.
- **`RangeTransferTest` copies an open store.** It first waits until the file is ingested, and the files do not overlap, so nothing is merged.
- **The scripts of the known issues** depend on races, but the runner fails no run for any verdict of theirs.

## What was read

- **Whole:** `GrownClusterTest`, `GuardTest`, `LeadsTest`, `LeaseTest`, `MissedStartTest`, `NewWitnessRecoveryTest`, `OldDisksTest`, `OldFoldersTest`, `ProvedStartsTest`, `RestartedOriginalsTest` with its script, `RevocationTest`, `StaleRecordTest`, `StatementsTest`, `UncertainOutcomeTest`, `VolumeTest` and `WitnessTest`.
- **Their changes:** `GenerationTest`, `HostListTest`, `LoadingTest`, `LocalRestartTest`, `MovedPeerTest`, `OnlineBackupTest`, `OutageReportingTest`, `PeerNameTest`, `PlacementTest`, `RecoverTest`, `RecoveredUsersTest`, `RemovedPeerTest`, `RestoreTest`, `RollingUpgradeTest`, `SecretTest`, `ShardReconciliationTest`, `SlowNodeTest`, `StatusPageTest`, `StatusTest`, `SurvivingReplicasTest`, `SurvivorInMidCopyTest` and `VerbsTest`.
- **Other modules, whole:** `ClusterClockTest`, `FamilyFilterTest`, `FounderCensusTest`, `HaltTest`, `MachineServerTest`, `OnDisksTest`, `OrderedLinksOnNodesTest`, `PeerLinkTest`, `RangeTransferTest`, `RelayTest`, `RpcTest`, `SimulateTest`, `SweepTest`, `TimerInterrupterTest` and `WritePaceTest`.
- **Other modules, their changes:** `FamilyCacheTest`, `LargeLedgerTest`, `LedgerTest`, `RemoteLinkTest`, `SharedLogTest`, `SpaceReclaimerTest` and `WorkerTest`.

The changes of the other modules' remaining tests were only searched for threads, sockets, clocks and unseeded randomness.
