# B231. A topology that only the witness had stopped the directory

`store.tidy-resharding` found it, and an independent test then showed it on real processes.

**How it showed.** The witness's write of a change was held up, while one of the directory's nodes restarted and another lost its disk. The directory and the shard then elected nobody, though every node ran.

**Cause.** A topology is logged, witnessed, and only then told. The leader lost its quorum before the last step. The empty disk heard the previous topology from a peer, and from then on could not take the witness's:
only an original disk, or one with no topology, may. Without it the node counted in no election, and the directory needed its vote. The others had passed their checks, and never read the witness again.

**What failed.** [Two cures](local-restarts.md#an-empty-disk-that-had-heard-an-older-topology) changed what the empty disk may do, and each broke another promise.

**Fix.** A restart of any intact node ended the stall, since it takes the witness's topology and passes it on. Now a running node of the directory does that after 15 s without a leader.
It takes the topology only if a restart would: its disk is the original, and is not behind the record. Erased and old disks behave as before.

**Cost.** The stall still lasts 15 s. While the directory is out, each of its nodes reads the witness four times a minute.

**Test.** `UntoldTopologyTest` fails without the fix, and the script that showed the bug passes. The checker's run was not kept, so there is no trace.
