# Zones

**The problem.** The directory was on the first three nodes, and repairs went to the lowest ids. The loss of the first eighth of 96 nodes took the directory, and left 23 of 32 shards short of a replica.

**Where a zone is kept.** Beside a node's addresses. Each heartbeat already has those, and the directory already logs a change, so joins and old folders needed no new message.

**The founding.** Every start works the founding topology out from the description, so zones that are added later must not change it.

| Option | Why not |
|---|---|
| Found without zones, and then move | A loaded cluster would begin by copying much of its data, and be exposed meanwhile |
| Put a hash of the zones in the identity | No founder could ever change its zone |
| **Put the layout itself in the identity** | Chosen. A hello has 1 KiB, so it is stored as repeating runs: 768 nodes dealt to three zones are `1.1.1`. A layout of over 400 characters is refused. Deflate would take any, but founders compare the text, and it depends on the JDK's zlib |

The greedy deal keeps nodes within one of each other, in replicas and leads, for the seven layouts of equal zones in `ZonedPlacementTest`.

**A lost zone of three.** Its replicas are made in the other two, as CockroachDB does. The shards then outlive any one more node, where with two replicas they would not. It takes room and two copies.

**What went wrong.** A node that a new leader of the directory had yet to hear was no candidate, so a drain took one in the wrong zone. `placement.zones.kept` found that in its fourth run. Such a node, like one that is busy receiving, is now waited for.

**Repairs at once.** Eight was the limit at any size, so a rack of 40 took five rounds. It is now half the number of nodes, up to 64. Planning is quadratic in that number, and was not timed at 768 nodes.
