# B287. A hung disk kept its vote

An independent test found it.

**How it showed.** One node's syncs had hung for 45 s, and `status` called it `down`. Another node restarted, and no write succeeded from then on. Had the first been dead, the shard would have served.

**Cause.** A leader demotes a member that is silent. This one answered every heartbeat, so it stayed a voter, and the election needed a vote that it could not sync.

**Fix.** A follower sends its leader nothing while the node's watchdog says that the disk hangs, just as its node sends the directory nothing. A leader whose own disk hangs had the same fault, since nobody demotes a leader.
It now hands over, if the others are a quorum without it. Both only take messages away or use a transfer that may happen at any time, so no quorum changes.

**What was not chosen.** The leader could count the beats for which a follower's acknowledged index stands still. But an idle log has no sync that could stall, and a follower that waits for its turn to copy would lose its vote too.

**Cost.** A hung follower no longer confirms reads. So a shard of which two members hang, or one hangs and one is dead, refuses reads as well as writes after about 5 s. It used to serve reads of keys that no write had locked. [B409](bug-409-slow-disks-refuse-reads.md) took that cost back.

**Test.** `HungDiskTest` hangs a follower or the leader, of a busy or an idle log. All four cases fail without the fix. `replication.progress.outages` and `store.outages` demand progress while any one disk hangs.
