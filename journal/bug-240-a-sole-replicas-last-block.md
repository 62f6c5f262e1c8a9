# B240. Damage to a sole replica's last block was taken for a torn write

**How it showed.** An independent test killed a single node just after a confirmed write, and damaged the log's last block. The node started without that write.

**Cause.** Only a later block showed that a block had been synced, and one followed after 200 ms. A newest file that was cut short or missing passed too.

**Fix.** A replica whose group has one member says so before it syncs (`Disk.markSoleCopy`). The log then syncs its block, writes its end to the file `log/synced-end`, syncs that, and only then confirms.
Anything that is missing before that end is damage, so the node does what it does about any other damage. A cluster's only node refuses to start.

| Other option | Why not |
|---|---|
| Wait for the empty block that vouches for the last | The same second sync, but a file that is cut short or missing still passes |
| One sync for both | A crash could keep the record and tear the block, which would pass for damage |

**Tests.** `SoleCopyTest`, and `SoleReplicaDamageTest` on a real node.

**Cost.** Two syncs in a row for each commit of a sole replica, and for whatever shares its block. Other nodes have no such file. The earlier release ignores it.
The damaged write is reported, not restored, since it had no other copy. If `synced-end` is damaged as well, it says nothing.
