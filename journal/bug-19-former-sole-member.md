# The old disk of a former sole member took over

**State: fixed, but for a disk that goes back in place and knows no other node, where no fix is possible.**

**How it showed.** A shard grew from one replica to more, and its first node went back to a disk that named only itself. During the move it elected itself, and the old value won for good. After the move it
did the same if it started first after a power cut, and went on once the others were back.

**Cause.** A sole member is a quorum by itself. It was stopped only by a topology that already showed other members, and only before its first election.

**Fix.** A restarted sole member is elected only once every node of a move in progress has voted for it. Those nodes refuse if their logs or tables show a later commit. [The epoch of the last move](bug-02-shard-moved-back.md)
also applies to a leader, which steps down when it learns a later one. A host that is asked by a node with a later topology asks back, and so learns it.

**Tests.** `store.former-sole-member.mid-move`, with the traces `sole-member-ignores-its-guests` and `sole-member-counts-an-old-support`. The script of the move in progress passes.

**Cost.** If a node that a move is bringing in has died, a restarted sole member waits for it, or for `recover`.

**An old disk that knows no other node.** If it is a copy, [the node knows](bug-24-replaced-processes.md), and waits for the others. If it went back in place and starts first, it serves until one of them reaches it, and what it
acknowledges meanwhile is lost. That [cannot be told from a power cut](bug-26-former-nodes-that-are-cut-off.md), and its script is among the known issues. Its replicas then lose their trust, and are [emptied and refilled](bug-16-abandoned-history.md).

**Review.** The first fix asked those nodes only in the poll. An independent review broke it with a new seed of the same check: a support that answered a poll from before the crash still counted.
A vote names the candidate's incarnation, so they now vote too. Such a node also votes for a shorter log, if its own log names the candidate as the only member and it knows of no commit beyond
the candidate's. Otherwise a tail that the member had sent but not synced would stop it for good. The review also found that `status` did not name the node that the member waits for (`DiagnosisTest`).

A second review found that this change could stop an election for good. Only a restarted candidate asked the guests, so a guest with the longest log won each poll and no vote.
Every candidate now asks them (`GuestElectionTest`, which failed before).

A third review read the changes that came with histories. `store.former-sole-member` ran in [a build that allows no refusal](bug-16-abandoned-history.md), and found nothing.

**The cure.** The argument above assumed that all memory is on the nodes' own disks. [The witness](witness-files.md) is not, and `GrownClusterTest.aFounderThatKnowsNoOtherNodeDoesNotServeAlone` has taken the place of the script.
