# B74. One spare node that the shards cannot reach stops every repair

**State: fixed.** An independent review found it at faa236d.

**How it showed.** A new node reaches the directory's nodes but no others, as behind a wrong firewall rule, and `status` calls it `up`. Two balancing moves to it never
end. Then an unrelated node dies, and its shards are not repaired until the cut is mended, though each has sound spares.

**Cause.** `Loads` always offers the emptiest node, and `Planner` drops a repair whose newcomer already has two arrivals, instead of trying the next node. The stuck moves
never count as stalled, since `TaskMonitor` asks only whether the shard has a leader.

**Fix.** A repair chooses among the nodes that have room for another arrival. While a move lasts, the directory also sends an `Echo` each second through the shard's leader to each newcomer and back. If none returns for the
repair time, the move is aimed anew, as if the newcomer had died, and an operator's move is rolled back. For ten repair times, the planner then uses that node only for a repair that has no other spare.
A time limit on moves was rejected, since it cannot tell a large shard from a cut link.

**Tests.** Two cases of `UnreachableSpareTest` fail without the fix, and the third shows that a slow move is left alone. The script passes.

**Cost.** One new message, four hops a second for each newcomer. A repair may go to a fuller node, which the balancer evens out later. A new leader of the directory has to find the bad node again. If the leader
reaches the node and the other members do not, the move ends, and the shard is `degraded` while another member leads. The trace `former-replicas-elect-a-leader` no longer replayed with echoes in flight, and was
found anew with the same patch and violation.

**Review.** An independent review read the fix for a sound move that is called off, and for a repair that a shunned node blocks. It found neither. The script passed again on the merged code.
