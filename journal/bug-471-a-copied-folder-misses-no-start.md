# B471: a process on a copied folder never missed a start

**Found by** reading the fix of [B399](bug-399-a-restart-silences-a-report.md), and then by a test.

**How it showed.** While the share was away, a node was moved to a copy of its folder. A peer reported a start that the disk lacked. The node ignored that, though the directory had made the disk its own. A second start on that folder would have found it old.
Its replicas were refilled, so a wrong answer takes two such nodes, moved in turn and refilled by originals. The test has one, and of the clone only the peer's file.

**Cause.** A copied disk lacks no start, since its replicas count as lost anyway. That ends when the directory logs it. But `MissedStarts` read the disk's history again only while some start was missed, which by the first reading none could be.

**Fix.** The history is read until it is an original's. The peers' hellos are then judged again, since their reports were dropped. The witness's starts come again each second.

**Cost.** A copy that lacks a start of which the directory never heard restarts once, and is refilled again.

**What is left.** A disk that was erased or found old knows no starts before its own, so it cannot miss one. That is [B503](bug-503-an-original-forgets-its-clone.md).

**Test.** `MissedStartTest.aPeerShowsThatToAFolderWhichWasCopied`.
