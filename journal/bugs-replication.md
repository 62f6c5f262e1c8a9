# Bugs in replication

## Found by the checker

| Bug | Found by | Trace |
|---|---|---|
| A handover to a replica that knows no members blocks elections for ever | `replication.progress.deep` after 14,079 runs; `progress.moving` met it too | `store/replication/traces/handover-to-an-empty-disk.trace` |
| After each rejection the leader resent its whole window | `replication.progress.busy`, inconclusive: no end within 10,000 calm steps | none: slow, not stuck, so no replay fails |

**The handover.** A leader hands over to a replica that keeps up. That replica loses its disk, enters the term on a late
message, and then gets the handover. It stands, with nobody to ask. A candidate ignores polls, and a replica that is not a member
keeps no timer, so it stayed a candidate; and since it was a suspect, any election with another suspect needed it. The second
route needs no damage: the new member has not yet received the entry that makes it one. We had put the bug in ourselves, by
dropping the timer of replicas that cannot stand, to save idle work. A handover is now ignored by a replica that may not stand,
and `stand` asserts it. The check's 3,000 runs had passed; a longer search found it, so the default is now 20,000.

**The window.** On a link that reorders, one early message makes the follower reject those behind it, and all 40 were sent again.
The window now restarts at one and grows with each acknowledgement. The same search then ran 34,791 times without a slow run.

No bug in safety or refinement was found. [replication-checks.md](replication-checks.md) shows what those checks can find.

## Found by reading

A follower that was catching up could queue its whole backlog for the table. The checker has no notion of a queue that is too
long, and we did not make it find this one. `Log.Taken` now bounds it, and the deep checks run with a pace of 2 or 3 so that the
waiting is exercised.

## Mistakes in the checks

The progress checks first demanded too much, twice: service with two of three nodes gone for good, and the end of a change of
members that names a node which is gone. Both are outside the contract, and are now named as excuses. An independent review found the
excuses too wide: dead spares, a removed replica's old members, or a change that merely kept a dead member each switched the
check off. They were narrowed, and the checks still pass.

It also found a weakness, by reading, that is still there. A leader begins a change of members without asking whether the members
that it keeps can form a quorum, so a careless request can stop a serving group. Nothing asks for changes yet.
