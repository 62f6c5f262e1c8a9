# Removed nodes served from old disks

**How it showed.** Three founders were replaced, drained and removed, and later booted from old images. They knew only each other, took the silence for a power cut, and served stale reads and commits
beside a cluster that could reach them.

**Cause.** The directory contacted silent nodes, but not removed ones.

**Fix.** Every second, every host sends the whole topology to each removed node whose peer address no present node has taken. It needs no leader of the
directory, since the old machines may boot in the same power cut as the rest. A restarted node waits three seconds before it relies on its own topology, so it hears first, and stops. It also stops if it
has served alone and its topology no longer fits. A host that is asked by a node with a later topology now asks back.

**Test.** `FormerReplicasTest.removedNodesThatBootFromOldDisksAreToldSoBeforeTheyServe`, with the directory up and down. The first case fails without the fix; the second
passes either way, since hosts without a directory ask around. Both scripts pass.

**Cost.** Every node encodes the topology for each removed node, and dials its address, once a second, for good.

**What remains.** Removed nodes that nobody can reach for three seconds are [another bug](bug-26-former-nodes-that-are-cut-off.md).

**Review.** At first only the directory's hosts sent this while it had a leader. An independent review let the removed nodes reach just one other node, and they served stale reads. `HostTest` shows that case.
