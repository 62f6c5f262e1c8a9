# B2012: A Java client of a cold copy paid in the original

**Found by** an independent test. A cold copy ran at new addresses, and a Java client was given one of them. After `recover`, 20 of its 30 payments were made in the original. Before `recover`, all 30 were.

**Cause.** The copy's `NODES` listed the original's addresses ([B2013](bug-2013-nodes-lists-old-addresses.md)), and the client knew a cluster by its founding, which a copy keeps.

**Fix.** Each half would have stopped the test's client. Other clients have only the first.

- `NodeList` lists nothing on a node that is among a majority at new addresses, until the directory has logged its own. After that it still lists no address from the topology that it started with.
- `recover` makes the generation of a copy a *fork*, and `PIECEWISE CONFIG` shows the last one. The client compares it as well as the founding.
- Before that, the node says `unknown`. The client hangs up on such a node and dials again, since a connection that was judged before the fork would outlast it. A client whose seeds all say so takes the first fork that one of them names.
- `recover` of a copy wants silent coordinators in `--lost`, or the topology would keep the original's.

**Other ways.**

| Way | Why not |
|---|---|
| A new id at every `recover`, or at every `recover --witness` | It shuts running clients out after an ordinary loss. A local copy needs no `--witness` |
| A new id whenever the folders are copies | Going back to a cold copy would shut them out, and a snapshot does not show as a copy |
| A new founding id | Every folder, description and witness has it, and they cannot all change in one step |
| A field in the topology | The directory serves before it could log one, and an interrupted `recover` would forget that it was due |
| One of the generation's random bits | Generations of release 0.2.0 have that bit set half of the time |
| Refusing `PIECEWISE CONFIG` until the fork | `recover --connect` needs it |

A count of forks above the count of recoveries needs no new field, and takes effect in the same step as the generation.

**Cost.** A cluster that really moves most nodes at once is taken for a copy, so its Java clients must connect again and its feed's cursors end. A client does not use a node on an empty folder until that has a topology.
The 4,096th recovery of one cluster would count as a fork, and there is room for 1,023 forks in a line.

**What is left.** A copy that is recovered at its original's peer addresses cannot be told from going back to it, and keeps the identity. So does a local cluster on a snapshot of its disk, which needs no `recover`. Both list only their own nodes, and [neither takes a cursor of the other's history](bug-2044-cursor-of-a-copy.md#the-copies-that-keep-their-identity). A client that dials those addresses reaches whichever of the two the network leads it to, as after any return to a cold copy.

**Tests.** `ForkedClusterTest`, `ForkTest`, `GenerationForkTest` and `NodeListTest`.
