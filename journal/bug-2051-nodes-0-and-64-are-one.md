# B2051: an exhaustive search never loses both the first and the 65th node

**Found by** an independent test. Of 65 nodes, two could be lost for good. An invariant failed if those were nodes 0 and 64, and the check was `exhausted`, one state short.

**Cause.** A packed state had a `long` with a bit for each lost node, and Java's shift wraps at 64.

**Fix.** The state holds the number of an interned set, as it does for machines and messages.

**Not chosen.** To refuse more than 64 nodes. Deep searches pack their states too, to test progress, and would have been refused with it.

**The same mistake elsewhere.** The other sets of bits are safe. More than 30 monitors are refused, sleep sets leave out the higher slots, and invariants that share a bit are only tested more often.

**Cost.** A look-up for each step that loses a node for good.

**Test.** `ManyNodesTest`.
