# Each recovery begins a generation

**The problem.** `recover` forks a cluster's history, and the two sides had no name that peers checked. Nodes that it had given up woke and confirmed writes (B189), a late disk brought an abandoned
topology back (B16), and a trial restore at other addresses stopped shards of the live cluster (U9). Three rounds of rules inside placement had each left a hole: timelines that were ordered by clocks,
outsiders, and a topology that could be replaced while the node ran. Scripts showed all three at d98a959a.

**The design** is in [old-disks.md](../docs/old-disks.md#generations). This entry has the choices.

## Where the generation lives

| Option | For | Against |
|---|---|---|
| An entry of the topology | It is logged, witnessed and told as any change is | The directory is usually the first thing that is lost, so a node would have to mint a topology, in a race with a directory that may still lead. The handshake needs it before any store is open. Every placement check would carry it |
| **A file in the data folder, the hello, and the names of the witness's files** | No machine knows of generations, so no message of another history reaches one, and the rules for that could be deleted | A `log/` that is put back alone keeps the folder's new generation. Its marks then show it as old |

The directory does not log the generation, as the first design had it. Without a witness it takes effect on the first survivor, and the others enter it when they meet that one.

## What a node does when it learns of another generation

The first design had a member set its stores aside, and any other node exit, as soon as the witness showed another generation. **That would have made every backup from before the last recovery
useless:** each restored node would have emptied itself at its start. So the witness only stops a node. It gives up its stores, or exits, when it meets a running node of the new generation.

Without a witness, counts do not order histories: Tuesday may have had two recoveries, and the restore of Monday's backup only one. So a peer's word counts only for a generation that descends from
the node's own. Two unrelated generations without a witness refuse each other, and an operator empties one.

## Interruption

| Option | Outcome |
|---|---|
| One pending generation | A second run replaces it while the first run's write to the witness is on its way, and the survivor is then emptied. Planted as `pending-generation-replaces-the-last` |
| A list of them | The check found a hole at its first run, in 11 steps: a node that had yet to notice that the first had taken effect stored the second, and dropped it on entering the first. Planted as `prepared-behind-an-unnoticed-generation` |
| **A list, and the second run says what it saw in the witness** | Holds in all 146,901 states with a witness, and all 53,087 without |

The checks have three nodes, two recoveries that may overlap, and one folder that is erased or restored. They run the real `GenerationState`, but model the order of `recover`'s steps, and take its
look at the witness and its write there for one step. Two recoveries on different first survivors could pass each other in those milliseconds, until [the two became one step](two-recoveries-at-once.md).

One finding of the check was wrong. An empty node that a recovery had counted on copied a third generation, and was emptied again. It held nothing that the recovery had chosen, so the promise now says so.
One planted bug was not found, and is a unit test instead: a node that overlooks a rival with its own count. That needs a witness which goes back, and the model has none.

## Telling a copy from its original

A copy has the original's name, secret, generation and witness. It differs only in its addresses, and in that the original is still there.

| Option | Outcome |
|---|---|
| Only `recover` refuses | Not enough. In U9 the harm begins before it: the copy dials a live node that its description lacks, and takes the place of a live node that restarts |
| The live node refuses a peer whose claims contradict nodes that it hears | It depends on timing, and fails after a power cut of the original |
| The copy dials no node that its description lacks | It fails if the description lists a live node |
| **A hello carries a sample of the sender's description until its topology has it at its own address.** It is refused if most of those nodes are at addresses that the receiver has never heard of | Chosen. Subcommands apply the same rule to the nodes that answer them |

The cost: to move most nodes at once, those that stay need the new description too. And a recovery with most nodes at new addresses needs `--witness`, since nothing else tells a restore from a drill while the original is down.
A copy of a single node at a new address cannot be told from a node that has moved, and is treated as before.

## The 3 s

A thread reads the witness each second, so no request waits for it. Requests are held only while the last try began more than 3 s ago, which happens after a pause. A try gives up after 0.5 s.
A generation adds 3.5 s to `recover`. If the directory is down, the witness must also stand still for 4 s, which passes during the 5 s that each group is given to elect.

Survivors keep their connections, since a hello may be repeated and a peer with the generation pending is admitted. Closing them would have started elections in every healthy shard.

## What was deleted, and what stayed

The node agent's rules for nodes that a recovery had left behind are gone, with the exclusion of unknown ids and the comparison of timelines by their clocks.

`TopologyTimelines`, the replacement of a topology, and the directory's taking one back were to go too, and have stayed. A topology can still fork within one generation:
if the witness goes back with the disks, as it does in a snapshot of a local cluster's whole folder, if `resume` is run on old disks, and in folders that d98a959a has recovered, which are all of the first generation.
A folder of the history that was given up has the higher epoch there, and nothing else keeps it from spreading. That was B16's first form, in which live replicas erased themselves.
Two cases of `RestoreTest.aDiskFromTheHistoryBeforeARestoreCatchesUp` play it.

One of them failed at first, in a restart of all nodes. The node with Tuesday's folder waited because the witness had an older topology than its own, and the directory, which alone could replace that, waited for the node.
Before disk marks, two nodes could outvote it by their clocks. Now a node whose disk is old, and whose topology the record has not come from, takes part in the directory's election as a lost log, and in no other.

## B199

`recover` now declares a loss, which is what makes later children draw their ids, only if there is a lost node, a group without a quorum, an earlier recovery, or a split that the topology lacks.

## Review

An independent review found four holes by reading, and showed the first three on real processes. Its scripts for those now pass.

| Hole | Cure |
|---|---|
| An empty node of the original took the generation of a recovered copy that dialled it, and as a known peer then superseded the whole original | It takes a generation only from an address that it knows. The check had left empty nodes out of its meeting with a copy. Planted as `empty-node-follows-a-copy` |
| A backup from before `witness FOLDER` began its generation in the former witness, which no node that was given up reads | `recover` follows the former witness to the present one, and so does each node's reading. A node opens a record only if the witness has stood still, or after a pause |
| A copy with two of three nodes at new addresses took the witness of an original that was down | `--witness` is needed if most have moved, and not only if all have |
| An id whose outcome was guessed was marked as uncertain only at the end of the run | It is marked as soon as it is reported. A run that is killed between the guess and its next poll, 50 ms later, still left it only in the node's log, until [the mark came first](uncertain-outcomes.md#the-mark-comes-first) |

## What was run

| Script of d98a959a | Now |
|---|---|
| Given-up nodes are written to as they wake, cut off from the survivors (B189) | The write is refused |
| Their ids have gone to new nodes (B189) | They exit |
| A late node after snapshots (B16) | Its set-up stops, since the restored nodes refuse the write that used to be lost. `GenerationTest` plays the scene on, through `recover` |
| A trial restore beside the live cluster (U9) | The cluster heals, and the copy reads none of its later writes |
| `recover` on a healthy cluster (B199) | The next child is shard 2 |

Each ran once. With the reading of the witness, the refusal of a copy, the check of a local folder and B199's condition taken out together, the four tests of those failed, each in its own place.
