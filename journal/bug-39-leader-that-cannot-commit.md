# A shard that led but could not commit stopped the healthy ones

**How it showed.** One replica of a shard was dead, and the disk of a second hung. The third went on leading. Ever more keys on healthy shards were locked, and
with large writes a healthy node ran out of heap.

**Cause.** A follower answers heartbeats without its disk, so the leader kept its place, and named itself to every probe. Coordinators went on beginning
attempts, each of which got a yes on its other shards and stayed there.

**Fix.** A leader that is probed while a write is open times that wait (`Stall`). After a second without any commit, it answers probes with "no leader",
until a write is committed. Coordinators treat that as any shard without a leader: they begin nothing that needs it, and soon refuse.

**Test.** `ParticipantTest.aLeaderThatCannotCommitSaysThatThereIsNoneUntilItCan` fails without the fix. The checks heal every fault before they ask for
progress, so they could not have found this.

**Cost.** Such a shard used to answer reads of keys that nobody was writing, and now its reads are refused too. A shard whose commits are more than a second
apart takes new work only in bursts.

**What remains.** The attempts of the first second or so are in doubt, and keep their keys until the shard can commit. Their memory counts against
[the node's budget](bug-41-node-memory.md) for leaders.

**Review.** An independent review ran both scripts again: 7 of 200 accounts stayed locked, and no node died. It saw the test fail without the fix. By reading, a follower's hint
cannot reopen the route, and the first commit ends the refusal. It tried no other fault on real processes.
