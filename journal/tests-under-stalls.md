# Tests under stalls, and read for races

**The problem.** Three runs of CI each failed one test of about 3,600, and two of those tests were new. So the tests on real processes that are new or changed since 0.2.0 ran under
[`stall-tests`](../testing/runner/stall-tests), and someone who had not written them read them. The script finds wide races. Reading found the narrow ones.

## Failures under stalls

Each setting ran once over the tests, which is fewer rounds than would show a rare race.

In the first, single threads were late by 50 to 800 ms. On 4043b8c1, 472 tests passed and 5 failed.

| Test | What happened | Verdict |
|---|---|---|
| `DefaultSettingsTest.aLongRedissonBatchRunsOnce` | The batch was refused from `counter531` on | The stalls break its assumption. It is about time: a batch must end in the 2.25 s after which a node refuses the rest, lest Redisson resend it. Dozens of stalls fell in that time. Without them it took 0.39 s, in one run. It keeps its one try |
| `StockClientsTest.jedisWatchLoopsLoseNoUpdate`, both protocols | An `EXEC` on the two contended keys got `-REFUSED` | A race in the test, which is about lost updates. A transfer now begins again after a withdrawal. A prompt refusal or a doubt still fails it. With threads late by 1.55 to 1.8 s, it passed through 26 withdrawals |
| `SlowNodeTest`, two tests | [They waited in vain](tests-read-for-races.md) for a slow node to be named | The stalls break their assumption that only one node is slow |
| `StockClientsTest.jedisWatchLoopsLoseNoUpdate`, once, in a second run after its change | A transfer got `-REFUSED` after 0.749 s, which is too soon for a withdrawal | [Since explained and fixed](bug-2205-a-stalled-thread-refuses-early.md) (B2205). The test stays strict. The time is near the stalls' 800 ms, and also near the 750 ms between `callMillis` and `backlogMillis`. Reading found no path for either. The next step is to print the nodes' marks at that failure |

The tests that were changed afterwards ran again: 142 passed, and that one failed. With threads late by up to 2.5 s, two tests of `HostileClientsTest` lost their one try.

In the second, whole processes were paused and disks stalled, for up to 2.5 s.

| Test | What happened | Verdict |
|---|---|---|
| `HostileClientsTest.promisesOfLargeValues…` | It counted the evictions of the test before it | A race in the test. It waits until its own client is the only one |
| `RestartedOriginalsTest` | Its script did not expect an error in the JSON of `status` | A race in the script, which is fixed |
| `SameAsRedisTest` twice, `DefaultSettingsTest`, the loader and the bystander of `HostileClientsTest`, and two of `StockClientsTest` | A request with [one try](#what-keeps-one-try) was withdrawn, or left in doubt | A stall of 1.5 s or more breaks their assumption |
| `RecoverTest.shardsThatKeptTheirQuorum…`, `WitnessTest.oneThatHangs…` | A process that the test takes for well was paused, and did not answer in time | The same |
| `StockClientsTest.jedisWatchLoopsLoseNoUpdate`, both protocols, after its change | One got `-INDOUBT`, and one `-REFUSED` after 19 ms | The same. A node that was paused for over 2 s refuses its next input at once, [as documented](../docs/wire.md), which fits the second |
| `WitnessTest.aZoneWithItsWitnessStopsNothing` | A write was refused | The same: with one node of three dead, a pause of another takes the majority away |
| `PlacementTest.newNodesGetTheirShare…` | All replicas were placed, but the leads were 1 and 3 on two nodes at the limit | The pauses kept deposing leaders, with one shard in term 14 |
| `HostileClientsTest`, two tests after one whose bystander had been refused | 786 clients of the failed test were still open | Its clean-up now closes them after a failure too |

## Failures of the whole suite

A clean clone of 49078053 on 25 cores passed 3,826 tests and failed 2, in 30 minutes.

| Test | Cause | Now |
|---|---|---|
| The replay of `one-clock-forgets-an-id.trace` | A fix had changed the tag of a poll, so the stored trace no longer matched | Renewed by `replay --update` |
| `SurvivorInMidCopyTest.aTransferIsWholeOrAbsent` | It stopped a node once that had applied the rows. A stop saves nothing, so a slow first save left the table empty. Delaying the first saves reproduced it | It waits until the node's log has forgotten the rows, which only a saved table allows |

A clean clone of 7abcf311 on 32 cores then passed all 3,847, in 22 minutes. In both runs, the script of B2046 passed though that bug is open, so its case is too mild for a quiet machine or depends on timing.

## Races that reading found

| Test | The race | Now |
|---|---|---|
| `GuardedResendsTest` | The proxy closes the client before it passes the first copy on. So the count could be read after the second copy and before the first. With that thread 0.5 s late, it read 1 in place of 2 | It waits for the node's lost reply, and passes with that delay |
| `FencedIdsAfterRecoverTest.aRecoveryThatLosesNothing…` | It took a healthy follower to have every write. One counts as healthy while it is 4 s behind, and applies entries before it has synced them | Node 0 is killed before the last writes, so their majority needs node 2 |
| `StreamsTest`, two tests | They assumed the order of transactions that only add, which [is not promised](../docs/history.md#ids-and-order) | A read between them fixes the order |
| `BootstrapTest.aFolderOfAnEarlierFoundingIsNeverMixedIn` | It connected after a line of the log that does not show that the node listens | It waits for the line that does |
| `CopiedClusterTest.aTrialRestore…` | It would have sent a `GETSET` again after a doubt, and then read its own write | A `GET` and a `SET` |
| `FullDisksTest` | The same with the count that a `DEL` returns. [And `status` at one instant](unsteady-tests.md#the-two-tests-that-failed-ci-checked-again) | It reads the key before and after |
| `BeyondRedisTest` | Three pipelines, of up to 98 MiB of replies, had one try | Each begins again on new keys, only after a withdrawal |
| `AbsurdPeerTest`, `DamageTest`, `DuplicateIdTest`, `HostileClientsTest` | A command was sent once, most often just after a fault, or its reply was ignored | `insist` |
| `BlockedKeysTest`, `CopiedClusterTest`, `FoundingTest`, `MonitoringToolsTest` | A status or a metric at one instant | They wait for it |

`SurvivorInMidCopyTest` waits for four throttled bursts of a copy, and a copy below 32 MiB/s is never throttled. [It passes with such a copy too](tests-read-for-races.md#set-ups-that-had-to-win-a-race).

Only the first in the table was made to fail. Reading also showed that `StreamsTest` compared no trim with Redis, since each `XTRIM` had a bound that both refuse.

## What keeps one try

A stall of 1.5 s can fail these, and they stay so.

- **They are about time:** `DefaultSettingsTest`, the bystander of `HostileClientsTest`, the appends of `BeyondRedisTest`, and the 25 s that `GateTest` gives an endless search.
- **They cannot be repeated:** stock clients' scripts and `INCR`s, `SameAsRedisTest`'s `DEL` and `INCRBYFLOAT`, and an `XTRIM` whose count is compared.

## What was read

| Where | Classes |
|---|---|
| The wire | `BeyondRedisTest`, `DefaultSettingsTest`, `GuardedResendsTest`, `HostileClientsTest`, `JavaClientTest`, `MonitoringToolsTest`, `SameAsRedisTest`, `StockClientsTest`, `StreamsTest` |
| The checker and `bench` | `CountedEntriesTest`, `DemoAndBenchTest`, `GateTest`, `IsrExampleTest` with its `OnDisksTest`, `OvertimeTest` |
| The operator's verbs | `AbsurdPeerTest`, `BlockedKeysTest`, `BootstrapTest`, `BrokenLinkTest`, `CopiedClusterTest`, `CpuAffinityTest`, `DamageTest`, `DuplicateIdTest`, `FencedIdsAfterRecoverTest`, `FormerFoldersTest`, `FoundingTest`, `FullDisksTest` |
| Only the changed parts | `CertificateLifeTest`, `ChangedMembersTest`, `ConformTest`, `CursorKeyTest`, `DistTest`, `FailClosedTest`, `FailedFoundingTest`, `FormerReplicasTest`, `LauncherTest` |
