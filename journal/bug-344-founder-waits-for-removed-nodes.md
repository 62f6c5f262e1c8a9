# B344: a founder on a new machine waits for nodes that were removed

**State: open.** It loses nothing.

**Found by** an independent test. [The fix of B207](earlier-founding.md#the-rest) has caused it. Two of three founders were replaced by joins. The third started on a machine that did not remember its founding, and waited for ever.

**Cause.** The wait counts the nodes of the description, which still listed the two.

**What helps.** Bring the description up to date, as the guide says, or run the command in the node's log.

**A fix to try.** Ask the members that the witness's record lists. Nothing has been tried.
