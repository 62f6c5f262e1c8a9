# B2041: a sibling cannot create a machine by name

**Found by** an independent test. Two pieces bound one interface, each on its own node, and each created a machine called `child`. That was a violation: no piece owned the address.

**Cause.** Among several pieces that bind an interface, an address belonged only to one that had its node and name from the beginning.

**Fix.** If only one of them has addresses on that node, it owns all names there. Siblings on one node must still `reserve` their names, and the violation now says so.

**Not chosen.** To give the address to whoever creates it. Its owner would then depend on the run, and a message to it may be sent before it exists.

**Test.** `CompositionTest.aSiblingOwnsTheNamesOnANodeThatItHasToItself`.
