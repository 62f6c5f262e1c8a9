# B507: a node that is killed just after it has joined does not know its witness

**Found by** one failure of `ChangedMembersTest`. It is open, and no fix was tried. Nothing is lost.

**Cause.** A joiner notes the witness's location at its supervisor's first look, a second after its start. If it is killed sooner, and returns on a new machine, it cannot read which nodes have been removed. So it waits for more than half of those that it knew, and its log gives a way out.

**A way to fix it.** Store the location before the node serves.

**Test.** None shows it. `ChangedMembersTest` waits for that note.
