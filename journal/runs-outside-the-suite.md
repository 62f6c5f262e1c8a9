# Runs that the suite leaves out

CI gives each check few runs, and leaves out the tests tagged `long`. The checker's own faults (B301 to B314) could also have hidden bugs of the store. So these were run once each, on 32 cores that other work shared.

| Run | Commit | Result |
|---|---|---|
| `check --all`, with no clock and no remembered verdict | 8ad401e9 | 289 of 289 checks held |
| The finders' 119 scripts for the bugs of 305d4910 | 8ad401e9 | 110 pass. The others show B243, B253, B261, B197 and B296 |
| `bugs NAME --no-whole --threads 8 --time 30s --seeds 1` | 305d4910 and 8ad401e9, side by side | Each found the same 28 of 40 bugs, and every trace replayed. Neither raised an alarm for 5 harmless edits |
| `LargeClusterTest`, on 96 processes | 5de26a75 | Passed in 209 s. That is its first recorded pass |
| `BackupAuditTest`, `DelegatesTest`, `HotLeadersTest`, and the long cases of `RollingUpgradeTest`, `DistTest` and `HostileClientsTest` | 8ad401e9 | Passed |
| `PlantedBugsTest` | 8ad401e9 | Four of five passed. The other was [B418](bug-418-a-breakdown-hid-a-loss.md) |
| `OnRequestChecksTest` | 8ad401e9 | Two of ten passed. `participant.safety.two-conflicting-failover` ran out of memory after 121 million states, and the job ran out of time before the rest had ended |

The planted bugs were every third, by name, of the 166 that both commits have, up to the 45th. With one seed and idle time only, that would show a large loss of power, and no small one.
