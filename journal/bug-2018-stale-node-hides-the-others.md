# B2018: A node that was cut off made the Java client forget the new nodes

**Found by** an independent test. One node was cut off from its peers, and all three machines were then replaced. A running client's payment ended in `Unknown`, beside three healthy nodes.

**Cause.** The node went on answering `NODES` from its old topology, and the client believes the last list that is not empty.

**Fix.** A node that no other answers lists none.

**What is left.** Two stale nodes that still hear each other list what they knew.

**Cost.** A new client whose only address is such a node learns of no other.

**Test.** None in the suite yet. The independent test's script passes.
