# Vouching for a disk

*Superseded: `recover` has replaced `--accept-risk`. See [forced-recovery.md](forced-recovery.md).*

**The problem.** `--accept-risk` lets the directory lose its last changes. If the nodes that knew of them were down, it went on from the
old chart, and an epoch came to mean two things. A node that returned could then be told to erase a shard that had moved to it. The old
replica on the vouched disk also came to life as a second copy of that shard.

The checker cannot reach this: the table's model never loses a commit. On six real nodes, with the shard's three new hosts down, the old
code pinned the shard to its old nodes and answered `done`. In that run the hosts' epoch was still ahead when they returned, and nothing was erased.

| Option | Judgement |
|---|---|
| Charts carry their lineage, and a host refuses a stranger | Nothing is erased, but the cluster stays divided for good, and the second shard still answers |
| A group counts its moves, and a host refuses a lower count | The second shard can be moved too, and so overtakes the first |
| Hold the directory still after a vouch | Its next leader does not know that there was one |
| **Call the roll first** | Built. Nothing diverges, so nothing has to be reconciled |

The vouching host brings every node to the latest chart that any has, on disk (`Muster`). Only then is anything vouched for, and only
the replicas that this chart gives it. Every leader of the directory, vouched or not, changes nothing until it knows as much as its own host.

**What remains.** One node may stay away, since that is what the flag is for. If it alone knew of a change and returns with its folder, it may
erase its own replicas: one for each shard. The roll call is tested on real processes only (`PlacementTest`).
