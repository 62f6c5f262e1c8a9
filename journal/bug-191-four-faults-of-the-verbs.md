# B191. Four verbs told the operator something wrong

An independent test of the operator's tools found them. None lost data, and no fix has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `up` on a copy of a cluster's folder exited with 0 and started nothing, while the original ran | Any node of that founding on the port passed for the folder's own | It exits with 2, and names the other folder | `RestoreTest.aCopyIsNotTakenToRunWhileItsOriginalDoes` |
| After an interrupted `recover --lost`, `status` said only to wait for an election | Removed members were left out of the count | It says to run `recover` again | `DiagnosisTest.onlyAnotherRecoveryEndsOneThatWasInterrupted` |
| A node that its description marks as removed exited with 2, so a service manager kept restarting it | That was treated as a refused start | It exits with 0 | `RefusalsTest.aNodeThatIsDescribedAsRemovedEndsWithSuccess` |
| `node --join` with a new address on a founder's folder was refused, but only after it had added a node that would never run | The folder was looked at after the joining | It is looked at first | `JoinedTuningTest.aFoundersFolderIsRefusedBeforeAnyNodeHasJoined` |

Other verbs that were given the copy's folder still reached the original. They now make the same check, and `CopiedClusterTest`, which has replaced the first test above, tries each.
