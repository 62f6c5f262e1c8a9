# B344: a founder on a new machine waits for nodes that were removed

**Found by** an independent test. [The fix of B207](earlier-founding.md#the-rest) has caused it. Two of three founders were replaced by joins. The third started on a machine that did not remember its founding, and waited for ever.

**Cause.** The wait counts the nodes of the description, which still listed the two.

An empty folder waited likewise, for nodes that `recover` or `remove` had taken out.

**Fix.** `FoundingMembers` corrects the description. A machine that remembers no founding takes joins and removals from the witness's record. An empty folder knows no witness, so if all nodes that answer are of one founding, it asks one of them who has been removed.

**What is left.** With no witness in reach, the description still counts, and the log gives the cure.

**Test.** `ChangedMembersTest`.
