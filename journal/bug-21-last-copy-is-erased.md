# B21. The last copy of a shard erases itself

**State: open.** An independent review found it at faa236d. Its other half, that stores which were set aside were deleted, [is
fixed](bug-21-what-was-set-aside-is-kept.md).

**How it shows.** A node dies and is replaced. Later all three current replicas of its shard are lost, and the operator starts every node that can be started, as the
manual says. The former replica, now the only copy, erases itself, and `recover` starts the shard empty.

**Cause.** `Host` erases a replica as soon as the topology shows it as surplus, whether or not a current member is alive.

**The test.** `known-issues/run B21` runs [last-copy-is-erased.py](../known-issues/scripts/last-copy-is-erased.py), which is expected to fail.

**The fix left to try.** Erase a surplus replica only once a current member has answered, and let `recover` look at surplus replicas.
