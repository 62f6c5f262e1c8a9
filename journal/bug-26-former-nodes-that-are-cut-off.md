# B26. Former nodes on old disks that are cut off serve old data

**State: open.** An independent review found it at faa236d.

**How it shows.** Three founders are replaced by three nodes that join, and are drained and removed. They then start together on disks from before the joins, cut off from
the real nodes. They answer with an old value, and confirm a write that the cluster does not have.

**Cause.** Their disks, their description and the messages that they get are just what they would have after a power cut on the day of the copy. So they serve in both
cases or in neither. [former-replicas.md](former-replicas.md) has the argument.

**The test.** `known-issues/run B26` runs [former-nodes-that-are-cut-off.py](../known-issues/scripts/former-nodes-that-are-cut-off.py), which is expected to fail.

**The fix left to try.** We see no fix that keeps the unattended restart after a power cut, which must stay. Waiting for an operator's word after each restart of all
nodes would be sound. Short of that the case can only be narrowed: such nodes must stop as soon as they hear of a newer topology, and a folder whose files were copied,
which a marker file's inode shows, could wait for that word.
