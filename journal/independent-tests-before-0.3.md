# Independent tests of the code that follows 0.2.0

Three tests of about 55 minutes ran on 4043b8c1, and four of about 30 minutes on the fixes. Nobody who wrote the code took part. Each found bugs, so more remain.

| Part | Found | What held |
|---|---|---|
| The core | B2076, B2077, B2078, B2097 | The acts `main` and `clocks` of the promises, with 795,976 requests; ten power cuts; 21 of 23 faults of `disks`, and 9 of 10 of `known`. Two of the three others are within the stated limits, and one is B2176 |
| Clients and commands | B2090 to B2100 | About 225,000 commits and 87,000 holds under kills, splits, a wrong clock and eight power cuts lost no money |
| The operator's tools | B2105 to B2108 | About 95,000 transactions, with three upgrades from a crashed 0.2.0, matched backups, the feed and restores |
| The fixes to files and the feed | B2145, B2146 | 70 restores and 4 backups with a damaged file all failed and said why |
| The fixes to copies, clocks and `recover` | B2155 to B2158 | 10,208 captures under faults were none late. It only read the fixes to `recover`; their finder ran its scripts again |
| The fixes to commands and guards | B2180 to B2182 | 674 random sequences gave the same replies singly, pipelined and in `MULTI` |
| The fixes to the checker | B2190 to B2194 | About 20 small checks of records, constants and monitors |

The fixes caused B2146, B2156, B2191 and B2193. The second fixes (B2010, B2158, B2182 and B2190 to B2193) and those of conformance have had no independent test.

## Open, with no page of their own

| Bug | Cause | A cure to try |
|---|---|---|
| B2105 | A deletion keeps the key's row and adds a second with its name, for the retention time. `FullDiskScreen` lets all deletions pass | Pace them below half of the reserve, and forget tombstones at once while the disk is full |
| B2108 | `FullDiskScreen` judges a request as it is parsed, and a node's backlog can exceed the reserve | Judge again when a request leaves the backlog |
| B2107 | Room is judged only when a move begins | Aim a move anew while its newcomer is full or drained |
| B2176 | `recover --witness` restarts the survivors within their processes, which closes their clients' connections | |

## Leads that nobody has tried

- A transaction that is undecided at a split names one slot for each part. If the child is then lost whole while the parent still holds it, its keys there may go unlisted.
- A restore with a shorter retention time, a backup and a second restore may date a fence too early.
- Two slow witnesses that still answer may widen the window in which a snapshot passes for current.
- `vouchForManifest` may miss a failed sync. A bit that flips between the verifying and the ingesting of a repair's file is found only by a read.
- `GuardSurvey` does not check which node answers at an address.
- An interrupted local `witness replace` that is finished with another newcomer may stop that one.
- `NODES` on a node that has not moved may list the former address of a joined node that has moved and is down.
- In 1 of 12 restarts of a forked cluster with an erased node, no shard was healthy for 20 s. It did not repeat in 26 more.
