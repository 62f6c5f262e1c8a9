# An independent reading of the tests that changed after 0.2.0

Three mechanisms were replaced at once: the witness's folder, the cluster's versions, and the relay around a cut link. Well over 100 files of tests, checks, models and scripts changed with them.
A reader who had written none of these changes went through their diffs, from the renaming of the old terms up to 68e1282f1, and asked of each whether its replacement is as strict. The checker's and the simulator's own tests had another reader.

**This was reading. No test was run against a reverted fix.** Deleted tests were judged by their names and their authors' lists. New tests, and the changes to `testing/promises`, were not read.

## Weaker, and sent back

| Test | What had been lost | Outcome |
|---|---|---|
| `RecoveredUsersTest.aChangeDuringRecoverRevivesNobody` (B356) | The witness now goes out after the directory serves, not before. If `recover` has restored the users by then, the scene tests nothing. It was on no list | No pause can be timed to fall between the nodes' claims and the election. `UserRecallTest` now sets that order by hand, with the witnesses silent and not |
| `RevocationTest`, with the witness away | The only change of a password in that state | Restored |
| `BootstrapTest.aFolderOfAnEarlierFoundingDoesNotServeByItsOwnWitness` | Both assertions that the node never served | Restored |
| `DuplicateIdTest` | Any `IOException` counted as a restart, so a node that hangs passed | Restored |
| `store.electors.two-newcomers` | Its excuse for a lack of progress no longer asked that the move has orders. It was on no list | Restored |
| `WitnessTest.norAfterARecoveryThatNamesAnother` (B208) | Old disks beside the former witness, after `recover --witness`. It had no replacement | A new scene. It is weaker in one way: former witnesses are never told, so old disks with the old description would serve beside them. They must stay off |

## Weaker, and left so

| What | Why |
|---|---|
| The audit no longer looks for traces of a refused transfer | A refused `TXN` is now `-INDOUBT` on the wire, so no client can tell. Only the connection's and the coordinator's checks still show that it has no effect |
| Seven scripts of resent plain writes (B253, B261, B355, B372, B380, B486, B489) | They were expected to fail, and what they showed still happens to a key without a guard. `GuardedResendsTest` cuts connections, and plays no kill, stop, eviction or starvation |
| The cut links of `StoreOutageCheck`, `CutLinkTest`, and the goal "asked in a leader's place" | The runtime now relays, and no search runs it. `BrokenLinkTest` has two scenes on real processes |
| `PlacementModel` lets any split or move be refused for want of room | A needless refusal refines it. `DiskSpaceTest` has the expected ones |
| `ShardModel` may always collect votes one by one, and appeal | Real participants now always may. The coordinator's checks, where it stands in, became stricter |
| The trace of `recover-starves-a-split` | No search found the starved split again. A case of `ReconciliationTest` now has it, and the starved decision has its own patch |
| `NodeMessagesTest` excuses `GenerationFound` | Only a recovery leads to it |
| `placement.repairs.past-stuck-ones` has runs of 1,200 steps, not 600 | A repair now has two stages, and its goal needs the longer runs. The promises are the same |
| The script of B241, a `recover` that dies before its generation | Closed as true, with no replacement. `GenerationTest` and `NewWitnessRecoveryTest` have the later interruptions |
| A joined node on a new machine waited for most members (B207) | The witnesses alone now give it its lease, and the test asserts that |

## Gone with their mechanism

The tests of the witness's folder, the fallback lease, peers' reports of starts, `witness none` and the cluster's versions 1 and 2. The checks `identity.*`, with 20 planted bugs, stand in for five traces and four patches.
Whether those checks reach each case of the old `RestartCheckTest` (B369, B395, B398, B503) was not traced.

## As strict, or stricter

All other changes are to set-ups, flags and call sites, or assert more. `OldDiskMonitor` now holds every older disk to its rule, where it asked only about recorded marks. `IdentityModel` allows more, which tests placement harder.
Each pair of checks with and without staged moves became one, with the goals of both. `SchemaTest` frees peers' messages only while the last release's nodes are refused.

## A second reading

Another reader took the later commits, in which nothing was weaker, and found these that the first had not named:

- `identity.recover` lost the goal "recovery outwaits leases", which only `identity.one-witness` now has.
- `OneNodeCluster` tries every failed `Establishment` again as a reset, which could hide a needless refusal. Reported marks now count as rightful, which loosens the identity's third promise.
- `UnreachableSpareTest` lets 2 simulated seconds pass in place of 1, one for each stage of a move.
- `DuplicateIdTest` asserts "old disk found" in place of "fenced replica answered", which only checks now demand.
- A new case of `GoalTracesTest` tries 3, 10 and 30 s until one passes.

It judged the first set-up of `FullDisksTest.clientsCannotFill…` to have been wrong, going by the journal: its filler file took the room that is kept for flushes.
Repairs of the four open tests above were written and not run. They are in the history, in the merge "history: keep untested repairs of four tests".
