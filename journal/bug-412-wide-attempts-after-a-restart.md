# B412. After a restart of all nodes, wide transactions keep their keys

**State: open.** It is a limit of the fix of [B284](bug-284-wide-writes-stay-locked.md).

**How it shows.** Three nodes with 256 shards were killed under 24 clients, whose transactions had 900 keys each. In one run on four cores, other keys were read 6 s after the restart, and those keys after 22 s. All had the same value.

**Cause.** A new leader is no backup coordinator. Each asks every other shard, about one wide attempt at a time.

**What was tried.** A leader whose node had known no leader since its start left a wide attempt to its backup coordinators. On 96 simulated shards, five attempts then took 5 resolutions in place of 480.
But two runs on real processes did not end within 90 and 65 s, where the unchanged build had taken 43. In the second, the nodes took 40 s to answer after their restart. Whether the change or a busy machine caused that is not known, so it was not kept.

To do the same after every election would make a single new leader wait 6.4 s for backups that have long decided.

**Test.** [wide-attempts-after-a-restart.py](../testing/known-issues/scripts/replication/wide-attempts-after-a-restart.py) is expected to fail.
