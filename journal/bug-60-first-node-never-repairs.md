# The first node of a cluster that grew never repaired damage

**How it showed.** A cluster of one node grew to three. A flipped bit on the first node then got "no other node has a copy", and the node stayed `recovering`.

**Cause.** Whether other nodes have copies was decided from the description that the process started with.

**Fix.** Once a second, until it is so, the node looks whether its topology leaves no group on it alone. It then writes a file `replicated` into its folder. The topology itself will not do at a start,
since it is in the log that may be damaged.

**Test.** `DamageTest.theFirstNodeOfAClusterThatHasGrownRepairsItself` failed before the fix. Both scripts that showed the bug pass.

**Cost.** One more file in that node's folder.

**Review.** An independent review read the change and reran both scripts, which pass. It found no fault.
