# B413. A guest that was given up for dead returns, and gets a vote

**State: it loses no commit within the promises,** so nothing was changed. An independent review of [the two stages of a move](bug-197-a-restart-waits-for-a-dead-newcomer.md) found the lead by reading.

**The lead.** A leader keeps an order until it gets the next, and so throughout the copy of a new aim. If the guest that the directory gave up (`Moving.dead`) returns meanwhile, the earlier order makes it a voter.
It is still no [elector](../docs/replication.md#whom-a-restart-waits-for). All of that does happen.

**Why no commit is lost.**

1. The electors are asked *besides* a quorum of the candidate's log, and that quorum knows nothing of `Moving.dead`. Restarted replicas whose log has the guest as a voter wait for it.
2. The guest gets its vote by a joint mark, and nothing later commits before a quorum of the old members holds that mark. With one damaged disk, each of their later quorums has one that remembers, and refuses a log without it.
3. So the guest alone can know of a commit only if every old member of that quorum has forgotten the mark. The witness stops such disks, unless they went back to its last record or together with it, which is [the first limit](../docs/promises.md#what-no-system-could-notice).
   Even then the order's other newcomers are awaited: `MoveOrders` keeps them until the move ends, and only one guest is ever excused.

That is the [first argument for excusing one guest](local-restarts.md#the-dead-newcomer), which never assumed that it has no vote. A guest that joins, dies, is given up and returns is in the same state, at either version.

| Change that was weighed | Why not |
|---|---|
| The leader drops its order when a later aim begins to copy | The guest may have joined already, and the request to copy may be lost or late. No argument could rest on it |
| The directory clears `Moving.dead` when the guest returns | The guest can get its vote first, or while the directory is out |

**Test.** `ReturningGuestTest` drives real replicas through the lead, with one, two and three newcomers. A write is confirmed by the leader and the guest alone. The guest is cut off, and the others restart, each in turn on an old or an empty disk.
Nobody is elected, and the write is there once the guest is back.
