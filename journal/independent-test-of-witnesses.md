# An independent test of the witnesses

The tester wrote none of the witnesses' code. It read the protocol, the node's side and the verbs, and then ran scenes on real processes, each once.

## What it found

All three are in what an operator's verb takes for granted. None is in the lease or the marks, which the checks explore. The checks have one node and no copy of a whole cluster, so they could not see them.

| Bug | Scene | What happened | Cause | Cure |
|---|---|---|---|---|
| B680 | Folders are copied, and the original is later recovered. The copy starts at new addresses, and gets `recover` without `--witness` | The live cluster stopped, while the verb said that nothing had been given up | The copy's nodes were `superseded`, which hid that they were a copy. The witnesses heard only the survivors' ids, so the generation was raised | A witness must have heard the pending generation from each process, and a copy is known first |
| B681 | Two disks of a shard go back to snapshots. Its third node and all witnesses are lost. `recover --witness` | It said that nothing was lost. Half a transfer was `COMMITTED`, and a resend debited the payer again | New witnesses vouched for every disk that reported, as in a reset. But only a reset is the operator's word on the disks | They vouch only for a disk that witnesses have judged since its node started |
| B682 | A copy at new addresses gets `witness reset` with the witnesses of its description | The live nodes were taken for the copy and stopped, and the copy got the leases | A reset did not look at whom the witnesses hear | It is refused while they hear a reporting node at another address |

B681's cure has a price. After a restart of all nodes without their witnesses, `recover --witness` says that writes may be lost even if none is, since nothing can show otherwise. `witness reset` avoids that, on the operator's word.

## What held

Six clients sent pipelines of a read, six increments, a `TXN` and a read of both its keys. Each reply was judged for a stale read, a lost or repeated increment, a refused one that took effect, and half a transfer. Every id was looked up at the end.

| Scene | Seen |
|---|---|
| Two witnesses paused for 9.7, 10.4 and 14 s | The last writes were confirmed 9.6, 9.8 and 9.1 s into the pause. Writes went on within a second of its end |
| All nodes and witnesses killed, and one witness stays down; then all nodes restart, one on an old disk | No wrong answer in these two rows' 33,966 increments and 5,784 `TXN`s |
| Five replacements, with five runs killed, and a node killed before each rerun. Three resets killed, and a fourth run | Each rerun ended it. No wrong answer in 54,438 increments and 9,573 `TXN`s. The kills came at random times, and where they fell was not recorded |
| A cluster of release 0.2.0 is killed. Its import is killed just after it has named its successors, and run again. All disks are snapshots from before the last write | Nothing was served before the import had ended, nor from the snapshots. On the latest disks the cluster served the last write, with no operator |

The scenes of B680 and B681 passed once they were cured. B682's is now part of `CopiedClusterTest`.

## Not tried

A relayed connection from a node without a lease was only read: the node's own messages pass the same test, and the bytes that it relays are others'. Neither were TLS, clocks that stand still, or more than five nodes tried.

## What a second reader found in those cures

**B683.** "Judged since its node started" does not mean "the latest". Nodes 0 and 1 are judged current. One after the other they are cut off, without a restart, and replacements take their ids and catch up. A `TXN` commits.
Then the replacements, node 2 and the witnesses are lost, and the originals return, lapsed and still current. `recover --lost 2 --witness … --lost-are-off` vouched for both. Every word of the operator is true, so no assumption covers it.

No check called `Establishment.forRecovery`, and no promise spoke of a process that acquires again without a restart. With both added, `identity.new-witnesses` found it after 356 states, in four happenings.
`DuplicateIdTest.newWitnessesDoNotVouchForReplacedProcesses` is the scene on real processes. Without the cure it showed no wrong answer, but a `recover` that had not ended after five minutes.
The likely cause: node 1 had logged the first replacement, which fences the original 0, while the verb waits for two trusted replicas to elect by themselves. The wrong answer needs originals that have heard of no replacement, as when both are cloned at once. That was not run.

| Cure | Verdict |
|---|---|
| Vouch for a process that holds a lease when it reports | A lease lasts 10 s, so this helps only an operator who is quicker than that, or who still has the witnesses. And the word goes stale: an interrupted run leaves it in the new witnesses, and the rerun uses it however much later |
| Look for the replacements in the survivors' logs | The two survivors can both be originals, and have heard of none |
| **Vouch for no disk** | **Chosen.** One rule, and the report loses a field |

So every `recover --witness` says that writes may be lost. `witness reset` avoids that, on the operator's word. A running survivor now restarts within its process 12 s after the load, just when the verb goes on, so the verb asks again for 30 s. In a local cluster the restarted node then shunned its new witnesses, which its description lacks, and the first run of the test hung. The verb now names them again.

The new promise found one more case, after 6,115 sampled runs with a new seed. A reset vouched for one process, and a rival with a later epoch served on without the reported mark. The reporter had never had a lease under that mark, so nothing confirmed was missing.
A process that acquires again now compares its disk with the marks all the same, and restarts if it lacks one (`rival-serves-on-after-a-reset`).

**The rest of B682.** The refusal needed the originals to have been heard within 12 s, so a copy could take the witnesses of an original that was down. It now goes by the addresses in the witness's rows, which do not age.
The price: after a node has moved while the witnesses were out, a reset needs an empty witness in place of the survivor. It still reads the survivor.

**A foreign folder was written to.** `testing/promises` (`disks --faults foreign-folder`, P47) showed that a node opened its stores before the witnesses told it of their founding. It now asks them first, for up to a second.
