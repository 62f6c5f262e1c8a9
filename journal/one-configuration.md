# One configuration for nodes and checks

## The problem

No check ran what a node runs. Of 144 checks with a real participant, none had both `upkeep` and `keepsHistory` on, and 53 of 71 checks with a real `NodeAgent` ran at cluster version 1.
Each switch had the same origin: a new step made stored traces stale, and turning it off in the checks was cheaper than searching for them again.

## What was done

- `upkeep`, `keepsHistory`, the model's `thins` and the cluster version of placement are gone. The twins of checks that ran with and without staged moves are merged, which removes 14 checks.
- `MachineSettings` is what a node builds its machines with. `OneConfigurationTest` builds each real machine of each check, and compares. A number may differ, unless it becomes zero or endless.
- `store.as-a-node.promises` and `.progress` run the whole store with nothing off.

We had counted four switches. The test found 22 more differences:

| Kind | How many | Outcome |
|---|---|---|
| Limits of `MAX_VALUE` | 4 | Finite now |
| Waits and allowances of zero | 6 | Allowed by name, since the code behind them runs sooner, and not never |
| Zeros and empty options that turn code off, such as the retention of ids (126 checks), demotion (90) and shedding (97) | 12 | Listed in the test, which refuses any other. Not yet removed |

| Option for those 12 | Verdict |
|---|---|
| Give each a number so large that no search reaches it | Rejected. The test would pass, and the code would be as unchecked as before |
| Turn all on everywhere | Not yet tried. The retention timer never rests, so a refinement check needs a model that ages without bound, and holding entries back changes every trace and schedule that has a log |
| Keep them on a closed list, and add checks that have none | Chosen for now |

## What it found

- [B690](bug-690-recover-starves-a-decision.md), a `recover` that never ends. A thin search had found nothing behind the switches; the plan's own budgets did.
- `placement.old-disks` failed once its random runs had shifted. The run has no move in it, and fails on the earlier code too. A start is only in the witness, the disk goes back, and the directory passes the next start, whose mark then hides the first.
  That is the known window of B243, which the monitor excused for one start and not for the next. The witness processes replaced that mechanism and its monitor at the same time.

## The traces

| Stale traces | How they were remade |
|---|---|
| Most | Followed through the new code by `replay --update`, or else searched for again |
| 5, of 4.6 MB together | Written as schedules of 8 to 19 lines, on a new stage that plays any check of the plan |
| 1, `recover-starves-a-split` | Not found again in 13 minutes of search on a busy machine. A test in `ReconciliationTest` now fails with its patch |

A remade trace is stored without its effects, which halves it. A replay prints them, and can then tell only that a step has become impossible or has chosen differently. That is enough for a stored trace, since its planted bug must break it.
The other traces keep their effects until they go stale: rewriting them would add 4 MB to the history for nothing.

With staged moves, an old support can no longer elect a shard's sole member by itself, since the rollback check stops it too. Its schedule now uses the directory's log, which has no such check.

With staged moves, the schedule of `move-ordered-before-hosts-are-ready` no longer showed its bug: a newcomer that has caught up is running. The bug now needs a replica from an earlier stay, which its host is about to erase.
