# B147. After a restart of all, the questions about citations swamped the nodes

**How it showed.** Three nodes with 512 shards took one `MSET` with a key on each shard, and were all killed and started. No shard ever served, and two nodes died after about 190 s. With 256 shards the restart took 70 s instead of 6.
An independent test of [B23's fix](bug-23-copies-of-running-nodes.md), which caused it, found it before that fix had landed.

**Cause.** Every shard cited every other. Each replica asked three nodes about each of its citations at every poll, which is 2.4 million questions every 100 to 200 ms, and each answer made it go through its whole list.

**Fix.** A replica tells its host once what it waits for. The host asks each cited shard how far it has come since the cited origin, so that one answer serves all of the node's replicas (`Corroboration`). A round has three questions for each shard.
The next round begins 100 to 800 ms after the last has been sent. An answer counts only if it comes from a node that the topology lists for that shard, and that has not been removed.

**Tests.** `CitationsTest.aReplicaAsksOnceHoweverLongItWaits` and `HostTest.oneQuestionServesAllReplicasAndEachHearsOnlyOfWhatIsHeld`. They use the new messages, so they could not be run on the old code.
The script that showed the bug now ends with 512 healthy shards 13 s after the restart, on four busy cores.

**Cost.** The peers' messages changed. A restart of all waits for at least two rounds, which is 0.3 s, and up to 1.6 s after the last node that it needs.

**Review.** An independent test restarted 1,000 shards that all cited each other, which were healthy after 29 s, and made 24 rounds of restarts under transfers, moves and splits. It found no fault.
