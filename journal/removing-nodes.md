# Removing a node

No node could leave the topology. An independent review switched off a drained node, and found that the recovery procedure of the time then waited for it for ever.
It had to start a stand-in under that id to go on.

## A role, not a deletion

| Option | Why, or why not |
|---|---|
| Delete the node's entry | Hosts exchange only the entries above an epoch, so a deletion needs a tombstone anyway. Ids are also places in a list, in the topology and in every description file |
| Stop waiting for drained nodes | A drained node may be undrained, and may hold the latest topology. Its addresses would stay taken |
| **A last role, `REMOVED`** | One entry of the topology stays for each node that has ever left. The id cannot be used again, and a node that comes back learns of its removal as it learns of any change |

`remove` is refused until the node is drained and no group needs it, so it never reduces a shard's replicas. A process that sees itself removed in any committed
topology stops with exit code 0, so that a service manager which restarts failures leaves it stopped. It does not erase its folder.

## Removed nodes that groups still list

[`recover`](forced-recovery.md) gives lost nodes the same role while groups still list them. The directory takes such a node for dead at once, and leaves it out
when it asks whether a group has a majority. Repair used to be all or nothing: with too few spares for a full group, it did nothing. Now it adds as many members as there are
nodes, so a shard with one survivor goes to two replicas when one node joins, and to three with the next. With two, it needs both to serve; we chose the second copy of the data
over that. A move that is aimed at a removed node is not ordered, since the order would put a lost member back into the log.

## Checks

`placement.removal.after-a-drain` refines the model with removals before, during and after a drain, and a join at the old address. `placement.removal.after-a-loss`
starts from groups that list removed nodes. The monitor of topologies demands in every check that a removed node stays so and gets no replica. Both checks run on
models of the shards, and a removed host goes on running in them. That the process stops is tested only by `RemovalTest`.

**Why we had missed it.** The placement model had no way for a node to leave, so no promise was broken. The audit never drained a node or switched one off for good.
