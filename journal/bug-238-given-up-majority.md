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

**What cannot be fixed.** In each pair, the given-up nodes get the same bytes.

- They reach the share, and `recover --witness` names another that they never hear of. Or one node has died. To stop in the first, they must stop in the second.
- The cluster has no witness, and they are most of its nodes and were never paused. It is the same pair: the death of any one node would have to stop all shards until `resume`, or `recover` would have to refuse a minority, which is what it is for.
- All nodes lose the share, and `recover` runs on copies. Or only the share is out, which would then have to stop every commit.

The second has a price that could be paid, by demanding a round trip with all peers there too. It is not paid, since such a cluster would no longer outlive the death of one node, which is the store's first promise. And each death would need `resume`, after which the two that go on are again a majority that `recover` can give up unnoticed. Naming a witness closes the case at no such cost.

A hypervisor that hides a freeze from the guest's uptime also stretches the lease, by at most 3 s of running time.

**Tests.** `LeaseTest`, and `WitnessPollerTest` and `NodeLeaseTest`, which have clocks of their own. `given-up-without-a-witness.py` is expected to fail. The check `lease.recovery` runs the real lease by a clock of its model's.
