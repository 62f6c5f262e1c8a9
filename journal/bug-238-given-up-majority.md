# B238: a given-up majority served on, cut off from the witness

**Found by** an independent test. Two nodes lost the third and the share. After `recover --lost 1,2` they read an old value and confirmed a write that was then gone. The documents said that no fix was possible.

**Cause.** A failed read of the witness counted as a read, so that commits should never depend on the share.

**Fix.** `NodeLease`. A recovery leaves two traces: its generation is in the witness, and its survivors refuse the others. So a node may answer for 3 s after it has read the witness, or had a round trip with every node that could be a survivor. `recover` always waits for longer.

| Option for an outage of the share | Verdict |
|---|---|
| No lease | The share alone would stop every commit |
| A round trip with a majority | The given-up nodes may be one |
| With the nodes that the directory takes for alive | That set would have to be witnessed, and `recover` would need a survivor from it |
| Ask by `ClusterIdQuery` | It shows no generation, and costs a TLS handshake for each pair and second |
| Any frame that was heard lately | After a pause, old frames wait in the socket |
| **A ping on an admitted connection, matched by counting** | Chosen. It needs no new message, and 305d4910 answers it |

**Cost.** If the share and a node that may hold replicas are out together, no node answers until one returns, or `resume` is run. That includes a restart during the share's outage. While the share is out, each node pings every other once a second.

**Without a witness** there were no leases at first, so any given-up majority of a shard served on. Now a lease there takes a round trip with a majority of the nodes that may hold replicas, and after a pause with all. So given-up nodes stop if they were frozen, or are at most half of the cluster.
The cost: such a cluster waits for `resume` once half of those nodes are out, and so does a node that is paused for 3 s while another is out.

**What is left.** There are three pairs of runs. In run A of each, nodes 1 and 2 must go on serving. In run B they have been given up, and must stop. Their disks, their clocks and all that they are sent are the same in both, since all that the recovery writes or sends is out of their reach. So they act alike, and to stop B is to stop A.

| | Run A | Run B | What stopping both would cost |
|---|---|---|---|
| No witness | Node 0 dies | Node 0 is cut off, and runs `recover --lost 1,2` | No cluster without a witness would outlive the death of one node |
| Another witness | Node 0 dies | Node 0 is cut off from them and from the share, and runs `recover --lost 1,2 --witness OTHER` | No cluster at all would |
| Copies | All nodes lose the share | They lose it, and `recover` runs on copies of their folders, which have it | An outage of the share alone would stop every commit |

The other side could give way in their place: `recover` could refuse until it has proof that they have stopped. But node 0 has the same two runs. Nodes that have burnt and nodes behind a cut send it the same nothing. So it would refuse for good in the case that it exists for.

| What could be bought | Verdict |
|---|---|
| Without a witness, a round trip with all peers | It is the first row's cost, which breaks the store's first promise. And each death would need `resume`, after which the two that go on are again a majority that `recover` can give up unnoticed |
| No `--witness none` | It closes the first row, and the operator can have that today by naming a witness. But clusters of 305d4910 run without one, and a recovery that has lost its share is then the second row |
| `recover` refuses another witness unless it can write to the former | It closes the second row. A cluster that has lost its share and most nodes could never be recovered |
| A second share, or a service that switches machines off | Either is a new part of the set-up. With it out of the survivor's reach too, the same pair returns. Not built |

So the remaining evidence is the operator's word that the lost nodes are switched off, which `--lost` asks for.

A hypervisor that hides a freeze from the guest's uptime also stretches the lease, by at most 3 s of running time.

**Tests.** `LeaseTest`, and `WitnessPollerTest` and `NodeLeaseTest`, which have clocks of their own. `given-up-without-a-witness.py` is expected to fail. The check `lease.recovery` runs the real lease by a clock of its model's.
